package indexcmd

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// RecoveryLogStep changes the recoverylog.Chain. Exactly one of its first five fields is set.
// It needs model.Format5. A step that a later one has overtaken fails with model.CodeConflict.
type RecoveryLogStep struct {
	AddBlob    *AddRecoveryBlob `cbor:"1,keyasint,omitempty"`
	AddSegment *AddSegment      `cbor:"2,keyasint,omitempty"`
	// BeginCheckpoint abandons the pending checkpoint, if there is one.
	BeginCheckpoint    recoverylog.CheckpointID   `cbor:"3,keyasint,omitempty"`
	CompleteCheckpoint *recoverylog.CheckpointRef `cbor:"4,keyasint,omitempty"`
	// ReleaseGarbage schedules the deletion of some blobs to which the newest segment does not lead. It is Last.Index
	// of that segment. The recovery log must have stored its AddSegment, so that the frame of this step names it.
	ReleaseGarbage uint64 `cbor:"5,keyasint,omitempty"`
	// LostBlobs accompanies ReleaseGarbage from model.Format6 on. Those that the step releases get no grace period, as
	// with PurgeLostBlobs.
	LostBlobs []model.BlobID `cbor:"1790,keyasint,omitempty"`
}

// AddRecoveryBlob enters a blob into the index, for the pending checkpoint or else for a segment.
type AddRecoveryBlob struct {
	Checkpoint recoverylog.CheckpointID `cbor:"1,keyasint,omitempty"`
	// SegmentEnd is Last.Index of the segment.
	SegmentEnd uint64          `cbor:"2,keyasint,omitempty"`
	Blob       model.BlobRef   `cbor:"3,keyasint"`
	Seal       model.Seal      `cbor:"4,keyasint"`
	Placement  *PlacementProof `cbor:"5,keyasint"`
}

// AddSegment makes Segment the newest one. The other fields repeat its recoverylog.SegmentHeader.
type AddSegment struct {
	Segment        recoverylog.SegmentRef   `cbor:"1,keyasint"`
	Start          model.EntryID            `cbor:"2,keyasint"`
	PredecessorEnd uint64                   `cbor:"3,keyasint,omitempty"`
	Checkpoint     recoverylog.CheckpointID `cbor:"4,keyasint,omitempty"`
}
