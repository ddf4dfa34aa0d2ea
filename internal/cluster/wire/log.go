package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// MethodReadLog returns the committed entries after the given one. Any member answers it.
var MethodReadLog = rpc.Method[model.Witness, LogPage]{Name: "raft.log.read", Lane: rpc.LaneBackground}

// LogPage is a run of consecutive committed entries.
type LogPage struct {
	Entries []model.LogEntry `cbor:"1,keyasint,omitempty"`
	// IsCurrent is set if no entry after the page was acknowledged before the request was sent.
	IsCurrent bool `cbor:"2,keyasint,omitempty"`
	// IsTruncated is set if the member no longer stores the next entry.
	IsTruncated bool `cbor:"3,keyasint,omitempty"`
	// IsOtherHistory is set if the group's log does not contain the requested entry, as after a restore.
	IsOtherHistory bool `cbor:"4,keyasint,omitempty"`
	// ContinuingGroup, unless zero, is the member's group, whose log has that entry after an exact restore.
	ContinuingGroup uint64 `cbor:"730,keyasint,omitempty"`
}
