// Package deletionproof checks whether everything that was deleted before a given time has left every
// disk, and otherwise names what may still hold it. It follows a deleted object through its stages:
//
//  1. A bucket with versioning, or a bucket of salvage, may keep it as a version (versions.go).
//     An undo may have brought it back (revivals.go).
//  2. Its blobs stay in the index for the grace period, and then on the data nodes until those have
//     overwritten them (blobs.go). The parity of a stripe keeps them until it is rewritten (stripes.go).
//     If a copy shares them, they keep its key and attributes until that copy is rewritten (copies.go).
//  3. Its key and attributes stay in the metadata nodes' files until their next passes, and in every
//     backup that was taken before those passes (metadata.go). The same holds for the recovery log (recovery_log.go).
//     A backlog of events delays those passes (events.go).
//  4. A mirror has its key until it has sent the delete, and the destination may keep it longer (mirrors.go).
//
// Only evidence counts: a node that does not answer is a holder.
package deletionproof

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// Options configure a check.
type Options struct {
	Before time.Time
	// VersionsGoneAt is a time by which the buckets had removed the versions that were hidden before Before, or
	// zero if that is unknown. The index keeps no record of it.
	VersionsGoneAt time.Time
	// Bucket and Prefix, unless empty, limit the search for old versions. All disks are checked in any case.
	Bucket, Prefix string
	// BackupDirectories hold every backup that still exists. HasNoBackups states that none does.
	BackupDirectories []string
	HasNoBackups      bool
	// FindOldestBackupFile returns the file whose content left the metadata nodes first, or an empty path.
	FindOldestBackupFile func(directory string) (path string, copiedAt time.Time, err error)
	// FindLowestBackupIndex does so by the position in the log.
	FindLowestBackupIndex func(directory string) (path string, index model.LogIndex, err error)
	// HasArchive reports whether directory holds an archive, at any depth.
	HasArchive func(directory string) (bool, error)
	// HasCheckedDestinations states that the mirrors' destinations have erased what they were told to delete.
	HasCheckedDestinations bool
	// HasWipedReplacedDisks states that the replaced disks that have left the cluster are wiped or destroyed.
	HasWipedReplacedDisks bool
	// HasWipedUnknownDisks states the same of the disks that a restored index lacks.
	HasWipedUnknownDisks bool
	// KeepsRestoredObjects states that the objects that an undo or a rewind has brought back are meant to stay.
	KeepsRestoredObjects bool
	// NodeTimeout is how long a data node may take to compare its disk and to erase.
	NodeTimeout time.Duration
	// OnProgress may be called concurrently.
	OnProgress func(format string, arguments ...any)
}

// HolderKind classifies a Holder.
type HolderKind string

// The kinds of holder.
const (
	KindRestore      HolderKind = "restore"
	KindReplacedDisk HolderKind = "replaced_disk"
	KindBucket       HolderKind = "bucket"
	KindUpload       HolderKind = "upload"
	KindCopy         HolderKind = "copy"
	KindGracePeriod  HolderKind = "grace_period"
	KindStripe       HolderKind = "stripe"
	KindDataNode     HolderKind = "data_node"
	KindMetadataNode HolderKind = "metadata_node"
	KindEventBacklog HolderKind = "event_backlog"
	KindRecoveryLog  HolderKind = "recovery_log"
	KindBackup       HolderKind = "backup"
	KindMirror       HolderKind = "mirror"
	KindDestination  HolderKind = "destination"
)

// Holder is something that may still have deleted content, keys or attributes.
type Holder struct {
	Kind   HolderKind `json:"kind"`
	Name   string     `json:"name"`
	Reason string     `json:"reason"`
}

// Report is the outcome of a check.
type Report struct {
	Before   time.Time `json:"before"`
	IsErased bool      `json:"erased"`
	Holders  []Holder  `json:"holders"`
}

type checker struct {
	Options
	index *metaclient.Client
	// removedBefore is the time from which the stages after the first count.
	removedBefore time.Time
	// hasLostDeletes means that a restore has taken back the deletes before the given time. Any later delete may be
	// the repetition of one.
	hasLostDeletes bool
	// hasEarlierUndoTarget means that an undo or a rewind has returned to a time before the given one.
	hasEarlierUndoTarget bool
}

// Run fails only if the index or a backup directory cannot be read.
func Run(ctx context.Context, index *metaclient.Client, options Options) (*Report, error) {
	c := &checker{Options: options, index: index}
	restores, err := c.applyRestores(ctx)
	if err != nil {
		return nil, err
	}
	revivals, err := c.applyRevivals(ctx)
	if err != nil {
		return nil, err
	}
	if c.removedBefore = c.Before; c.VersionsGoneAt.After(c.Before) {
		c.removedBefore = c.VersionsGoneAt
	}
	uploads, err := c.applyUnfinishedPuts(ctx)
	if err != nil {
		return nil, err
	}
	stages := []func(context.Context) ([]Holder, error){c.checkVersions, c.checkBlobs, c.checkMetadata, c.checkMirrors}
	holders := make([][]Holder, len(stages))
	group, groupCtx := errgroup.WithContext(ctx)
	for position, checkStage := range stages {
		group.Go(func() (err error) {
			holders[position], err = checkStage(groupCtx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// This follows the check of the data nodes, so that a replaced disk is in one of the two.
	replacedDisks, err := c.checkReplacedDisks(ctx)
	if err != nil {
		return nil, err
	}
	holders = append(holders, uploads, replacedDisks, restores, revivals)
	all := append([]Holder{}, slices.Concat(holders...)...) // JSON shows an empty array, not null.
	return &Report{Before: options.Before.UTC(), IsErased: len(all) == 0, Holders: all}, ctx.Err()
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}

// formatPresent keeps the fraction of the second, because the result must follow everything that the check has seen.
func formatPresent() string { return time.Now().UTC().Format(time.RFC3339Nano) }
