package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
)

// MethodDescribeRelease is the leader's question to each member. model.OldestServedRelease does not serve it.
var MethodDescribeRelease = rpc.Method[rpc.Empty, MemberRelease]{Name: "upgrade.describe"}

// MemberRelease is what a member runs and where, and which format its operator allows.
type MemberRelease struct {
	Release string `cbor:"1,keyasint"`
	// HeldFormat, unless zero, is the format that the leader does not exceed by itself.
	HeldFormat model.Format `cbor:"2,keyasint,omitempty"`
	Labels     ring.Labels  `cbor:"644,keyasint,omitzero"`
	// MonitorAddress serves /metrics.
	MonitorAddress string `cbor:"1150,keyasint,omitempty"`
	// RefusedProcesses have called the member recently.
	RefusedProcesses []RefusedProcess `cbor:"1400,keyasint,omitempty"`
}

// RefusedProcess implements only Format, which is below the cluster's, and calls from PeerHost.
type RefusedProcess struct {
	PeerHost string       `cbor:"1,keyasint"`
	Format   model.Format `cbor:"2,keyasint"`
	// GatewayName is empty for a data node. Both fields are empty if its calls do not identify it.
	GatewayName string `cbor:"3,keyasint,omitempty"`
	Address     string `cbor:"4,keyasint,omitempty"`
}
