package mirror

import (
	"maps"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// state is what a mirror stores besides its tasks.
type state struct {
	Format   model.Format  `cbor:"1,keyasint"`
	Lineage  model.Lineage `cbor:"2,keyasint,omitempty"`
	Position model.Witness `cbor:"3,keyasint,omitzero"`
	// FollowedAt, in milliseconds since the Unix epoch, precedes every change after Position.
	FollowedAt int64 `cbor:"4,keyasint,omitempty"`
	// HoldReason is empty unless changes to existing objects wait for an operator.
	HoldReason string `cbor:"5,keyasint,omitempty"`
	// Buckets is keyed by the name at the source. A state that the queue has returned is immutable.
	Buckets map[string]bucketState `cbor:"6,keyasint,omitempty"`
	// ErasedUntil is model.MirrorReport.ErasedUntil.
	ErasedUntil int64 `cbor:"7,keyasint,omitempty"`
	// ScanCoversAfter precedes every change that a running scan has yet to send.
	ScanCoversAfter int64 `cbor:"8,keyasint,omitempty"`
	// GapEndedAt, a result of readSteadyTime, follows every change that the mirror has missed in the log.
	GapEndedAt int64 `cbor:"9,keyasint,omitempty"`
	// LostVersionCount is the highest indexquery.State.LostVersionCount that needs no further hold.
	LostVersionCount int64 `cbor:"10,keyasint,omitempty"`
	// ScanOverwrittenAfter is task.OverwrittenAfter for a running scan.
	ScanOverwrittenAfter int64 `cbor:"11,keyasint,omitempty"`
	// TargetRestoredAt is the time at which the current hold last detected a restore of the destination, or zero.
	TargetRestoredAt int64 `cbor:"12,keyasint,omitempty"`
	// LostIndex follows every log entry that LostVersionCount counts. Once Position has reached it, the tasks of
	// those entries have sequence numbers up to LostSequence.
	LostIndex    model.LogIndex `cbor:"13,keyasint,omitempty"`
	LostSequence uint64         `cbor:"14,keyasint,omitempty"`
	// HasCopiedKeys is false in a queue of release 0.3.0, which lacks the rows of kind rowCopied.
	HasCopiedKeys bool       `cbor:"15,keyasint,omitempty"`
	Clock         clockState `cbor:"16,keyasint,omitzero"`
	// ScanACLChangedAfter precedes every change of an ACL that a running scan, or the one after a hold, must find.
	ScanACLChangedAfter int64 `cbor:"17,keyasint,omitempty"`
	// FirstNewVersion is the first version ID that the source has assigned after TargetRestoredAt. Release 0.4.0
	// does not store it.
	FirstNewVersion model.VersionID `cbor:"620,keyasint,omitempty"`
}

type bucketState struct {
	// Target is the URL of the destination bucket.
	Target string `cbor:"1,keyasint"`
	// IDs has every creation of the source bucket that the mirror has seen, oldest first.
	IDs         []model.BucketID `cbor:"2,keyasint,omitempty"`
	IgnoresACLs bool             `cbor:"3,keyasint,omitempty"`
	Scan        scanCursor       `cbor:"4,keyasint,omitzero"`
	// NeedsCreation means that the destination bucket was lost, and may not yet exist with its versioning.
	NeedsCreation bool `cbor:"5,keyasint,omitempty"`
	// TargetLineage is the last model.LineageHeader of the destination, or empty if it has sent none.
	TargetLineage string `cbor:"6,keyasint,omitempty"`
}

// scanPhase says whose keys a scan lists. The values are stored.
type scanPhase uint8

const (
	phaseDone scanPhase = iota
	phaseSource
	phaseDestination
	// phaseCopiedKeys lists the rows of kind rowCopied.
	phaseCopiedKeys
	// phaseDeletedKeys lists the destination's delete markers.
	phaseDeletedKeys
)

// scanCursor is the position of a scan. Every key up to After has a task or is done.
type scanCursor struct {
	Phase scanPhase `cbor:"1,keyasint,omitempty"`
	After string    `cbor:"2,keyasint,omitempty"`
	// ListedCount counts the keys of phaseSource.
	ListedCount int64 `cbor:"3,keyasint,omitempty"`
	// Number increases with each scan, so that a page of an earlier one is not taken for the next page.
	Number int `cbor:"4,keyasint,omitempty"`
	// IsFirstCopy means that the destination bucket was empty when the scan began.
	IsFirstCopy bool `cbor:"5,keyasint,omitempty"`
	// Token is the destination's continuation token, which replaces After in phaseDestination.
	Token string `cbor:"661,keyasint,omitempty"`
}

// restartScan begins the scan of a bucket whose changes after a time may be missing at the destination.
func (s *state) restartScan(u *update, name string, changedAfter int64) {
	overwrittenAfter := changedAfter - maxClockSkew.Milliseconds()
	if s.hasUnfinishedScan(u.counters) {
		changedAfter = min(changedAfter, s.ScanCoversAfter)
		overwrittenAfter = min(overwrittenAfter, s.ScanOverwrittenAfter)
	}
	s.ScanCoversAfter, s.ScanOverwrittenAfter = changedAfter, overwrittenAfter
	s.coverACLChanges(u, overwrittenAfter)
	s.editBucket(name, func(bucket *bucketState) {
		bucket.Scan = scanCursor{Phase: phaseSource, Number: bucket.Scan.Number + 1}
	})
}

// coverACLChanges sets ScanACLChangedAfter, but keeps an earlier time that a scan or a hold still needs.
func (s *state) coverACLChanges(u *update, changedAfter int64) {
	if s.HoldReason != "" || s.hasUnfinishedScan(u.counters) {
		changedAfter = min(changedAfter, s.ScanACLChangedAfter)
	}
	s.ScanACLChangedAfter = changedAfter
}

// recordACLSetting restarts the scan of a bucket if ignoresACLs differs from the stored value. A worker stores
// the value that it uses before it writes, so a scan follows every copy that was made with another one.
func (s *state) recordACLSetting(u *update, name string, ignoresACLs bool) {
	if ignoresACLs != s.Buckets[name].IgnoresACLs {
		s.restartScan(u, name, s.FollowedAt)
		s.editBucket(name, func(bucket *bucketState) { bucket.IgnoresACLs = ignoresACLs })
	}
}

// hasUnfinishedScan reports whether a scan has keys left to list or to compare.
func (s *state) hasUnfinishedScan(counts counters) bool {
	return counts.TaskCounts[laneScan] > 0 || s.isScanning()
}

func (s *state) isScanning() bool {
	return slices.ContainsFunc(s.listBucketNames(),
		func(name string) bool { return s.Buckets[name].Scan.Phase != phaseDone })
}

// precedesTargetRestore reports whether a client of the restored destination can have deleted the copy of object.
func (s *state) precedesTargetRestore(object *model.Object) bool {
	return s.TargetRestoredAt != 0 && (s.FirstNewVersion == 0 || object.GetFirstVersion() < s.FirstNewVersion)
}

// followsHistory reports whether source belongs to the log that the mirror follows.
func (s *state) followsHistory(source *indexquery.State) bool {
	return source.Lineage == s.Lineage && source.Witness.Group == s.Position.Group
}

func (s *state) listBucketNames() []string { return slices.Sorted(maps.Keys(s.Buckets)) }

func (s *state) editBucket(name string, edit func(*bucketState)) {
	bucket := s.Buckets[name]
	edit(&bucket)
	s.Buckets[name] = bucket
}
