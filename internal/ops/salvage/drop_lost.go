package salvage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/fsck"
)

// commandsPerCommit keeps one call within the metadata client's queue and timeout.
const commandsPerCommit = 2000

// DropOptions configure DropLostObjects.
type DropOptions struct {
	IsDryRun bool
	// IgnoresUnreachableNodes declares the disks of the nodes that do not answer lost.
	IgnoresUnreachableNodes bool
	// RequiresReversibility limits that to the versions that a salvage would export if such a disk returned.
	RequiresReversibility bool
	// ReplaceBlobs stores the content of an existing version again.
	ReplaceBlobs WriteFunc
	// WorkDirectory is as in Options.
	WorkDirectory string
	// OnVersion receives each version before its removal, so an interrupted run omits none. Its error ends the run.
	// OnProgress receives the number of checked versions. They are not called concurrently.
	OnVersion  func(fsck.LostVersion) error
	OnProgress func(objectCount int64)
	// OnLockedVersion, unless nil, receives each version of DropReport.LockedCount.
	OnLockedVersion func(fsck.LostVersion)
}

// DropReport is the outcome of DropLostObjects.
type DropReport struct {
	VersionCount int64 `json:"versions"`
	// UploadCount counts the unfinished multipart uploads.
	UploadCount int64 `json:"uploads"`
	// RewrittenCount counts the versions that were kept, with new replicas.
	RewrittenCount int64 `json:"rewritten"`
	// LockedCount counts the versions without bytes that stay, because Object Lock protects them.
	LockedCount int64 `json:"locked_versions,omitempty"`
}

// DropLostObjects removes exactly the versions, and aborts the multipart uploads, that have a blob of
// which no disk has a valid copy. Their partitions cannot be confirmed before that. It gives new replicas to the
// versions whose bytes are only in stripes that the index lacks, or in blobs that replaced theirs after the backup.
func DropLostObjects(ctx context.Context, index *metaclient.Client, options DropOptions) (_ *DropReport, err error) {
	result, state, err := index.Query(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return nil, err
	}
	placementMap, err := index.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	isRestoring := result.Settings.NeedsSalvage(state.Lineage)
	restores, _, err := index.Query(ctx, indexquery.Query{Restores: true})
	if err != nil {
		return nil, err
	}
	report, buckets, lostUploads := &DropReport{}, newBucketCache(index), map[model.UploadID]bool{}
	replacements := &ReplacementSearch{Cluster: index, Former: index, WorkDirectory: options.WorkDirectory}
	defer func() { err = errors.Join(err, replacements.Close()) }()
	err = fsck.WalkLosses(ctx, index, options.OnProgress, func(losses fsck.Losses) error {
		if report.RewrittenCount += int64(len(losses.Displaced)); !options.IsDryRun {
			if err := rewriteVersions(ctx, buckets, losses.Displaced, options.ReplaceBlobs); err != nil {
				return err
			}
		}
		if isRestoring {
			lost, err := replacements.recoverVersions(ctx, losses.Versions, options)
			if err != nil {
				return err
			}
			report.RewrittenCount += int64(len(losses.Versions) - len(lost))
			losses.Versions = lost
		}
		if len(losses.Versions)+len(losses.Uploads) == 0 {
			return nil
		}
		isReversible := isRestoring && !slices.ContainsFunc(losses.Versions,
			func(version fsck.LostVersion) bool { return followsRestore(version.Object, restores.Restores.Points) })
		silence := checkUnsearchedNodes(losses.UnsearchedNodes, placementMap.GetReplicaCount(), isReversible)
		switch {
		// A dry run lists what the replaced disks leave lost, so that the operator can decide on --force.
		case silence == nil, options.IsDryRun && len(losses.UnreachableNodes) == 0:
		case options.RequiresReversibility && !isReversible:
			return fmt.Errorf("%w that were written after the restore; start them with their disks and SSDs, "+
				"or run `photostore object drop-lost --force` if those disks are lost", silence)
		case !options.IgnoresUnreachableNodes:
			return fmt.Errorf("%w; start them with their disks and SSDs, or give --force if those are lost", silence)
		}
		if losses.Versions, err = excludeLockedVersions(ctx, index, losses.Versions, options, report); err != nil {
			return err
		}
		var emptyVersions []fsck.LostVersion
		isKept := func(version fsck.LostVersion) bool {
			return isRestoring && mayHaveReleasedCompletion(version.Object, result.Settings)
		}
		for _, version := range losses.Versions {
			if isKept(version) {
				emptyVersions = append(emptyVersions, version)
				continue
			}
			report.VersionCount++
			if err := options.OnVersion(version); err != nil {
				return err
			}
		}
		losses.Versions = slices.DeleteFunc(losses.Versions, isKept)
		for _, upload := range losses.Uploads {
			lostUploads[upload] = true
		}
		if options.IsDryRun {
			return nil
		}
		if err := unlinkCompletions(ctx, buckets, emptyVersions); err != nil {
			return err
		}
		return dropVersions(ctx, buckets, losses)
	})
	var aborts []indexcmd.Command
	if err == nil && len(lostUploads) > 0 {
		aborts, err = buildAborts(ctx, index, lostUploads)
	}
	if report.UploadCount = int64(len(aborts)); err != nil || options.IsDryRun {
		return report, err
	}
	if err := commitCommands(ctx, index, aborts); err != nil || state.Format < model.Format6 {
		return report, err
	}
	// The index has the copy of each of these records, so a restore need not wait for a node that may hold one.
	records := indexquery.UnlinkedBlobsQuery{CopyRecordsOnly: true}
	err = purgeLostBlobs(ctx, index, records, options.IgnoresUnreachableNodes || isRestoring)
	if err != nil || isRestoring { // During a restore, the index purges the released blobs of the backup at once.
		return report, err
	}
	deletions := indexquery.UnlinkedBlobsQuery{PendingOnly: true}
	return report, purgeLostBlobs(ctx, index, deletions, options.IgnoresUnreachableNodes)
}

// purgeLostBlobs takes the lost blobs of query out of the index. They serve no client, but their partitions would
// count as unavailable.
func purgeLostBlobs(
	ctx context.Context, index *metaclient.Client, query indexquery.UnlinkedBlobsQuery, ignoresUnreachableNodes bool,
) error {
	purgePage := func(lost []*indexcmd.PurgeLostBlobs, nodes []fsck.UnsearchedNode) error {
		if len(nodes) > 0 && !ignoresUnreachableNodes {
			if query.CopyRecordsOnly && len(lost) > 0 { // Unlike a pending deletion, a record never expires.
				return fmt.Errorf("no disk has the salvage records of some copied objects, but %w; start them with "+
					"their disks and SSDs, or give --force if those are lost", checkUnsearchedNodes(nodes, 0, false))
			}
			return nil
		}
		var commands []indexcmd.Command
		for _, purge := range lost {
			commands = append(commands, indexcmd.Command{Maintenance: &indexcmd.Maintenance{PurgeLostBlobs: purge}})
		}
		return commitCommands(ctx, index, commands)
	}
	return fsck.WalkLostUnlinkedBlobs(ctx, index, query, purgePage)
}

// excludeLockedVersions reports the versions that the index would refuse to remove, and returns the others.
func excludeLockedVersions(
	ctx context.Context, index *metaclient.Client, versions []fsck.LostVersion, options DropOptions, report *DropReport,
) ([]fsck.LostVersion, error) {
	hasLock := func(version fsck.LostVersion) bool { return version.Object.Lock != model.ObjectLock{} }
	if !slices.ContainsFunc(versions, hasLock) {
		return versions, nil
	}
	result, _, err := index.Query(ctx, indexquery.Query{Clock: true})
	if err != nil {
		return nil, err
	}
	var unlocked []fsck.LostVersion
	for _, version := range versions {
		if !result.RetentionClock.IsLocked(version.Object.Lock) {
			unlocked = append(unlocked, version)
		} else if report.LockedCount++; options.OnLockedVersion != nil {
			options.OnLockedVersion(version)
		}
	}
	return unlocked, nil
}

// checkUnsearchedNodes fails if nodes, which a search has not covered, may hold the blobs that it did not find.
//
// During a restore, a disk that was not searched deletes nothing, and a later salvage exports what was dropped. It
// then suffices that nodes cannot hold all copies of an object. At any other time, a returning disk deletes them.
func checkUnsearchedNodes(nodes []fsck.UnsearchedNode, replicaCount int, isReversible bool) error {
	var unreachableNames, replacedNames, uncertainties, causes []string
	replacedCount := 0
	for _, node := range nodes {
		if node.IsReplaced() {
			replacedCount++
		}
		switch {
		case node.Uncertainty.Kind != 0:
			uncertainties = append(uncertainties, fmt.Sprintf("%s (%s)", node.Name, node.Uncertainty.Reason))
		case node.IsReplaced():
			replacedNames = append(replacedNames, node.Name)
		default:
			unreachableNames = append(unreachableNames, node.Name)
		}
	}
	if len(nodes) == 0 || (isReversible && !mayHoldEveryCopy(len(nodes)-replacedCount, replacedCount, replicaCount)) {
		return nil
	}
	for prefix, names := range map[string][]string{
		"the data nodes ": unreachableNames, "the replaced disks of ": replacedNames,
	} {
		if slices.Sort(names); len(names) > 0 {
			causes = append(causes, prefix+strings.Join(names, ", "))
		}
	}
	if slices.Sort(causes); len(causes) > 0 {
		causes[len(causes)-1] += " do not answer"
	}
	if slices.Sort(uncertainties); len(uncertainties) > 0 {
		causes = append(causes, "the data nodes "+strings.Join(uncertainties, ", ")+" cannot read all their storage")
	}
	return fmt.Errorf("%s, and may hold the only copies of some objects", strings.Join(causes, " and "))
}

// followsRestore reports whether version has a blob of the current lineage, which salvage never exports.
func followsRestore(version *model.Object, points []indexquery.RestorePoint) bool {
	return len(points) == 0 || slices.ContainsFunc(version.Blobs,
		func(blob model.BlobRef) bool { return blob.ID.GetGeneration() > points[len(points)-1].Generation })
}

func dropVersions(ctx context.Context, buckets *bucketCache, losses fsck.Losses) error {
	var commands []indexcmd.Command
	for _, version := range losses.Versions {
		bucket, err := buckets.findBucket(ctx, version.Bucket)
		if err != nil {
			return err
		}
		if bucket != nil {
			commands = append(commands, indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{
				Target:  indexcmd.ObjectKey{Bucket: bucket.ID, Key: version.Object.Key},
				Version: version.Object.Version, IsLost: true,
			}})
		}
	}
	return commitCommands(ctx, buckets.index, commands)
}

// commitCommands returns the first error of any command.
func commitCommands(ctx context.Context, index *metaclient.Client, commands []indexcmd.Command) error {
	for group := range slices.Chunk(commands, commandsPerCommit) {
		results, err := index.CommitAll(ctx, group)
		if err != nil {
			return err
		}
		for _, result := range results {
			if result.Error != nil {
				return result.Error
			}
		}
	}
	return nil
}

// buildAborts finds the keys of the selected uploads. An internal upload is not listed, and expires by
// itself after the grace period.
func buildAborts(
	ctx context.Context, index *metaclient.Client, selected map[model.UploadID]bool,
) (aborts []indexcmd.Command, err error) {
	listing, _, err := index.Query(ctx, indexquery.Query{ListBuckets: true})
	if err != nil {
		return nil, err
	}
	for _, bucket := range listing.Buckets {
		query := indexquery.ListUploadsQuery{Range: indexquery.ListRange{Bucket: bucket.ID, Limit: model.MaxListCount}}
		for hasMore := true; hasMore; {
			result, _, err := index.Query(ctx, indexquery.Query{ListUploads: new(query)})
			if err != nil {
				return nil, err
			}
			page := result.Uploads
			for _, upload := range page.Uploads {
				if selected[upload.ID] {
					aborts = append(aborts, indexcmd.Command{AbortUpload: &indexcmd.UploadRef{
						Target: indexcmd.ObjectKey{Bucket: bucket.ID, Key: upload.Key}, ID: upload.ID,
					}})
				}
			}
			hasMore, query.Range.After, query.AfterUpload = page.IsTruncated, page.NextKey, page.NextUpload
		}
	}
	return aborts, nil
}
