package wire

import (
	"time"

	"photostore/internal/cluster/rpc"
)

// MethodRaftPing measures the round trip between two members. Release 0.4.0 does not serve it.
var MethodRaftPing = rpc.Method[rpc.Empty, MemberLatencies]{Name: "raft.ping", Lane: rpc.LaneControl}

// MemberLatencies is what a member has measured in its last window. See package slowness.
type MemberLatencies struct {
	// Storage is the time to sync entries and to apply them. IsStorageIdle means that it is from an earlier window.
	Storage       time.Duration `cbor:"1,keyasint,omitempty"`
	IsStorageIdle bool          `cbor:"2,keyasint,omitempty"`
	// RoundTrips has the members that answered a ping, by address.
	RoundTrips map[string]time.Duration `cbor:"3,keyasint,omitempty"`
	// WithheldShare is the share of the time in which the host withheld the CPU. Release 0.5.0 does not measure it.
	WithheldShare *float64 `cbor:"4,keyasint,omitempty"`
}
