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
}
