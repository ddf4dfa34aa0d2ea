package model

import "time"

// DefaultUploadExpiry is how long a multipart upload may stay idle unless Settings says otherwise.
const DefaultUploadExpiry = 7 * 24 * time.Hour

// Settings are the cluster-wide parameters that the index stores. Operators set the first six, and the leader the next
// two. The embedded records are what the index has noted by itself, and share the encoding of the settings.
type Settings struct {
	// RepairDelay is how long a data node stays down before it is replaced.
	RepairDelay time.Duration `cbor:"1,keyasint,omitempty"`
	// GCGrace is how far the floor trails the write generation, and how long the blobs of a
	// deleted object stay readable.
	GCGrace time.Duration `cbor:"2,keyasint,omitempty"`
	// UploadExpiry is how long a multipart upload may stay idle before it is aborted.
	UploadExpiry time.Duration `cbor:"3,keyasint,omitempty"`
	// BackgroundBytesPerSecond caps each data node's background traffic. Zero means no cap.
	BackgroundBytesPerSecond int64 `cbor:"4,keyasint,omitempty"`
	BackgroundPaused         bool  `cbor:"5,keyasint,omitempty"`
	// CollectionEnabled permits data nodes to delete blobs. A restore clears it (invariant I10).
	CollectionEnabled bool `cbor:"6,keyasint,omitempty"`
	// IndexFull is set by the leader while a metadata disk is nearly full. The index then refuses
	// new objects, parts and uploads, and still takes deletes.
	IndexFull bool `cbor:"7,keyasint,omitempty"`
	// MovementVnodes is statusapi.Movement.TotalVnodes, which the leader stores for its successor.
	MovementVnodes int `cbor:"22,keyasint,omitempty"`

	RecoveryState
	ErasureState
}

// RecoveryState is the index's record of backups, restores and losses. Its times are in milliseconds since the Unix
// epoch. The fields with numbers from 90 on are stored from Format4 at the earliest.
type RecoveryState struct {
	// SalvagedLineage is the last lineage in which collection was seen enabled.
	SalvagedLineage Lineage `cbor:"20,keyasint,omitempty"`
	// LastBackupAt is when the newest complete backup began.
	LastBackupAt int64 `cbor:"21,keyasint,omitempty"`
	// LastArchiveAt is the last time up to which an archive could restore.
	LastArchiveAt int64 `cbor:"137,keyasint,omitempty"`
	// LostVersionCount counts the versions that were removed because no disk had their bytes, from Format4 on.
	LostVersionCount int64 `cbor:"91,keyasint,omitempty"`
	// IsClosed is set by a restore, whose index may have revoked access keys and outdated ACLs. S3
	// requests are refused until an operator clears it, except those of AdmittedAccessKey.
	IsClosed          bool        `cbor:"55,keyasint,omitempty"`
	AdmittedAccessKey string      `cbor:"56,keyasint,omitempty"`
	RestoreKind       RestoreKind `cbor:"57,keyasint,omitempty"`
	// InterruptedRestoreCount is the number of consecutive earlier restores that the backup of the last one has as
	// unfinished. The last restore continues them.
	InterruptedRestoreCount int `cbor:"180,keyasint,omitempty"`
	// WasOpenBetweenRestores means that clients were admitted during one of those.
	WasOpenBetweenRestores bool `cbor:"181,keyasint,omitempty"`
	// RestoreEndedAt is a time by which the last restore was both finished and opened, or zero.
	RestoreEndedAt int64 `cbor:"182,keyasint,omitempty"`
	// CollectionResumedAt is when CollectionEnabled last became true, or zero.
	CollectionResumedAt int64 `cbor:"183,keyasint,omitempty"`
	// MaxRestoredNodeID is the highest node ID with which the current lineage began, or zero if that is unknown.
	MaxRestoredNodeID NodeID `cbor:"412,keyasint,omitempty"`
	// PossibleLossAt, unless zero, is when an operator started the group although a rollback was not ruled out.
	// Turning collection on clears it. It is stored from Format5.
	PossibleLossAt int64 `cbor:"500,keyasint,omitempty"`
	// MayLackDisks is set with PossibleLossAt, and never cleared. A disk may have joined in the lost entries.
	MayLackDisks bool `cbor:"501,keyasint,omitempty"`
}

// ErasureState is what the proof of deletion needs to know about things that have left the index. It is stored from
// Format4, and its times are in milliseconds since the Unix epoch.
type ErasureState struct {
	// VersionedBucketDeletedAt is when the last bucket with versioning was deleted.
	VersionedBucketDeletedAt int64 `cbor:"90,keyasint,omitempty"`
	// LastReplacedDisk is the name of the last replaced data node that has left the placement map, or "unknown".
	LastReplacedDisk string `cbor:"184,keyasint,omitempty"`
	// PutDiscardedAt is when the last internal upload was aborted or expired. MaxDiscardedPutAge is the highest age of
	// one at that point, in milliseconds.
	PutDiscardedAt     int64 `cbor:"247,keyasint,omitempty"`
	MaxDiscardedPutAge int64 `cbor:"248,keyasint,omitempty"`
	// Format4UpgradedAt is when a cluster that had been in use got Format4, or zero. The blobs of the earlier formats
	// have a generation below Format4Generation.
	Format4UpgradedAt int64      `cbor:"230,keyasint,omitempty"`
	Format4Generation Generation `cbor:"231,keyasint,omitempty"`
	// RevivalChangedAt is when a version last got a VersionOrigin.UndoTarget, or released its blobs with one.
	// EarliestUndoTarget is the lowest of those targets. They are stored from Format6.
	RevivalChangedAt   int64 `cbor:"1400,keyasint,omitempty"`
	EarliestUndoTarget int64 `cbor:"1401,keyasint,omitempty"`
}

// RestoreKind says how the current lineage began. The values are stored.
type RestoreKind uint8

// The kinds of restore.
const (
	// RestoreUnknown includes the resolution of a fork, after which the index may lack writes of any age.
	RestoreUnknown RestoreKind = iota
	// RestoreBackup means that the index has every write up to the time of a backup.
	RestoreBackup
	// RestoreRollback is RestoreBackup at a time that the operator chose, so the later writes may be mistakes.
	RestoreRollback
)

// NeedsSalvage reports whether the data disks may hold uploads that a restore took from the index.
func (s Settings) NeedsSalvage(lineage Lineage) bool {
	return !s.CollectionEnabled && s.SalvagedLineage != lineage
}

// IsRestoreInProgress reports whether a restore is unfinished, or the cluster is still closed after it.
func (s Settings) IsRestoreInProgress(lineage Lineage) bool {
	return s.IsClosed || s.NeedsSalvage(lineage)
}

// GetRestoreFinishedAt returns a time by which the last restore was finished, or zero if that preceded Format4.
// It is not valid while NeedsSalvage is true.
func (s Settings) GetRestoreFinishedAt() int64 {
	finishedAt := s.CollectionResumedAt
	if s.RestoreEndedAt != 0 && !s.IsClosed {
		finishedAt = min(finishedAt, s.RestoreEndedAt)
	}
	if finishedAt <= s.Format4UpgradedAt {
		return 0 // The upgrade sets RestoreEndedAt to its own time, however old the restore is.
	}
	return finishedAt
}

// HasUntrackedDescriptor reports whether the last blob of version was sealed before Format4. Only its descriptor then
// shows whether it holds attributes that the version has lost.
func (s Settings) HasUntrackedDescriptor(version *Object) bool {
	lastIndex := len(version.Blobs) - 1
	return lastIndex >= 0 && version.Blobs[lastIndex].ID.GetGeneration() < s.Format4Generation &&
		!version.Seals.GetSeal(lastIndex).IsZero()
}

// NewSettings returns the settings of a new cluster.
func NewSettings(repairDelay, gcGrace time.Duration) Settings {
	return Settings{
		RepairDelay: repairDelay, GCGrace: gcGrace, UploadExpiry: DefaultUploadExpiry, CollectionEnabled: true,
	}
}

// Validate returns the reason why the settings cannot be stored, or nil.
func (s Settings) Validate() error {
	if s.GCGrace <= 0 {
		return Errorf(CodeInvalidArgument, "the collection grace period is %v, expected a positive duration", s.GCGrace)
	}
	if s.RepairDelay < 0 || s.UploadExpiry < 0 || s.BackgroundBytesPerSecond < 0 {
		return Errorf(CodeInvalidArgument,
			"the repair delay is %v, the upload expiry %v and the background rate %d, expected none to be negative",
			s.RepairDelay, s.UploadExpiry, s.BackgroundBytesPerSecond)
	}
	return nil
}
