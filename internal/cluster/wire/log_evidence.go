package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
)

// MethodReadLogEvidence takes the ID of a data disk. It does not touch the node's log directory, which may have been
// lost or rolled back together with the index.
var MethodReadLogEvidence = rpc.Method[model.DiskID, LogEvidence]{Name: "disk.log_evidence", Lane: rpc.LaneControl}

// LogEvidence is what a data disk knows of the recovery log, apart from the tail file.
type LogEvidence struct {
	// The recovery log of Lineage has stored the entry at Index, and the entry Witness unless that is zero.
	Lineage model.Lineage  `cbor:"1,keyasint,omitempty"`
	Index   model.LogIndex `cbor:"2,keyasint,omitempty"`
	Witness model.EntryID  `cbor:"4,keyasint,omitzero"`
	// Group is the Raft group that has named Witness.
	Group uint64 `cbor:"730,keyasint,omitempty"`
	// Anchor, unless nil, is the header of an empty frame at the end of the newest segment that the node has heard of.
	Anchor *recoverylog.FrameHeader `cbor:"3,keyasint,omitempty"`
	// Segments is empty before model.Format6.
	Segments recoverylog.SegmentList `cbor:"1741,keyasint,omitzero"`
	// HasLostLogDirectory means that a log directory of the disk is gone or unusable, with any frames that it held.
	HasLostLogDirectory bool `cbor:"1740,keyasint,omitempty"`
}
