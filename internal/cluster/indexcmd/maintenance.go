package indexcmd

import (
	"time"

	"photostore/internal/cluster/model"
)

// Maintenance is one bounded step of the index's own maintenance. The leader proposes it, or else an admin command.
// Exactly one step is set. Every step is checked again when it is applied, so a late or repeated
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
	SetIDSecret *[16]byte        `cbor:"7,keyasint,omitempty"`
	RecoveryLog *RecoveryLogStep `cbor:"540,keyasint,omitempty"`
	// LatestWallTime accompanies AdvanceClock, and needs model.Format4. The clocks of a majority have not passed it.
	LatestWallTime int64 `cbor:"110,keyasint,omitempty"`
	// PolledTime accompanies AdvanceClock, and is ignored before model.Format6. Unless it is zero, the timestamps from
	// it on may have been assigned after the members' clocks were read.
	PolledTime int64 `cbor:"1870,keyasint,omitempty"`
	// ExpireAttributes needs model.Format4.
	ExpireAttributes *ExpireAttributes `cbor:"160,keyasint,omitempty"`
	TrimChanges      *TrimChanges      `cbor:"580,keyasint,omitempty"`
	// QueueBlobs puts blobs into the coding queue, or has their stripes rewritten. It needs model.Format6.
	QueueBlobs []model.BlobRef `cbor:"815,keyasint,omitempty"`
	// TransitionVersion needs model.Format6.
	TransitionVersion *TransitionVersion `cbor:"875,keyasint,omitempty"`
	// SetLifecycleProgress needs model.Format6.
	SetLifecycleProgress *LifecycleProgress `cbor:"1122,keyasint,omitempty"`
	// PurgeLostBlobs needs model.Format6.
	PurgeLostBlobs *PurgeLostBlobs `cbor:"1210,keyasint,omitempty"`
	// HasSingleClock accompanies AdvanceClock in a group of one voter, and needs model.Format4.
	HasSingleClock bool `cbor:"150,keyasint,omitempty"`
	// MayHaveForked accompanies AdvanceClock only in logs of release 0.4.0. It is true if the term began after
	// a restart of the group and a data node has not reported its witness since, and false if all have.
	MayHaveForked *bool `cbor:"151,keyasint,omitempty"`
}

// PurgeLostBlobs ends the grace period of blobs that are pending deletion, and of which no disk has a copy. They serve
// no reader, and would keep their partitions unverified. It ignores an ID that the row of the queue does not name.
type PurgeLostBlobs struct {
	_   struct{} `cbor:",toarray"`
	Row uint64
	IDs []model.BlobID
	// CopyRows, unless empty, replaces Row. It has the key of the linked copy whose CopyRecord each of IDs is.
	CopyRows [][]byte
}

// WholeLifecycleProgress is the share of a finished shard.
const WholeLifecycleProgress = 1_000_000

// LifecycleProgress lets the next leader continue a lifecycle scan. It names no key, because that would outlive the
// erasure of a deleted object.
type LifecycleProgress struct {
	// Shares has the finished share of each shard of the running scan. It is empty if none is running.
	Shares []uint32 `cbor:"1,keyasint,omitempty"`
}

// AdvanceClock moves the replicated clocks, and with them the generation (invariant I4).
type AdvanceClock struct {
	_ struct{} `cbor:",toarray"`
	// Uptime is the monotonic time for which the cluster has had a leader.
	Uptime time.Duration
	// WallTime is a time that the clocks of a majority of the members have reached, in milliseconds since
	// the Unix epoch. Before release 0.4.0 it was the leader's clock.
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

// ExpireAttributes removes the model.FormerAttributes of a version that were replaced at ReplacedUntil or earlier.
type ExpireAttributes struct {
	_             struct{} `cbor:",toarray"`
	Target        ObjectKey
	Version       model.VersionID
	ReplacedUntil int64
}

// TransitionVersion raises the storage class of a version, because a lifecycle rule selects it.
type TransitionVersion struct {
	_       struct{} `cbor:",toarray"`
	Target  ObjectKey
	Version model.VersionID
	Class   model.StorageClass
	// KnownIndex is as in ExpireVersion.
	KnownIndex model.LogIndex
}
