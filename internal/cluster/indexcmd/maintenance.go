package indexcmd

import (
	"time"

	"photostore/internal/cluster/model"
)

// Maintenance is one bounded step of the index's own maintenance. Only the leader proposes it.
// Exactly one field is set. Every step is checked again when it is applied, so a late or repeated
// one does no harm.
type Maintenance struct {
	AdvanceClock *AdvanceClock `cbor:"1,keyasint,omitempty"`
	// PurgeBlobs moves released blobs whose grace period has ended into the deletion log.
	PurgeBlobs bool `cbor:"2,keyasint,omitempty"`
	// DropSession removes the session if its batches are all below the floor.
	DropSession uint64 `cbor:"3,keyasint,omitempty"`
	// ExpireUpload ends the upload if it has expired.
	ExpireUpload  *UploadRef     `cbor:"4,keyasint,omitempty"`
	ExpireVersion *ExpireVersion `cbor:"5,keyasint,omitempty"`
	// CountUsage adds some more of the versions from model.Format1 to their buckets' counts.
	CountUsage bool `cbor:"6,keyasint,omitempty"`
	// SetIDSecret creates the cluster's model.IDKey, unless it has one. It changes the ConfigVersion.
	SetIDSecret *[16]byte `cbor:"7,keyasint,omitempty"`
}

// AdvanceClock moves the replicated clocks, and with them the generation (invariant I4).
type AdvanceClock struct {
	_ struct{} `cbor:",toarray"`
	// Uptime is the monotonic time for which the cluster has had a leader.
	Uptime time.Duration
	// WallTime is the leader's clock in milliseconds since the Unix epoch.
	WallTime int64
}

// ExpireVersion deletes a version, as DeleteObject does, because a lifecycle rule selects it.
type ExpireVersion struct {
	_       struct{} `cbor:",toarray"`
	Target  ObjectKey
	Version model.VersionID
	// KnownIndex is the view in which the rule was evaluated. It replaces Batch.KnownIndex.
	KnownIndex model.LogIndex
}
