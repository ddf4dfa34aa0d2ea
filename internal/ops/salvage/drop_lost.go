package salvage

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/ops/fsck"
)

// DropOptions configure DropLostObjects.
type DropOptions struct {
	IsDryRun bool
	// IgnoresUnreachableNodes declares the disks of the nodes that do not answer lost.
	IgnoresUnreachableNodes bool
	// OnVersion receives each version before its removal, so an interrupted run omits none. Its error ends the run.
	// OnProgress receives the number of checked versions. They are not called concurrently.
	OnVersion  func(fsck.LostVersion) error
	OnProgress func(objectCount int64)
}

// DropReport is the outcome of DropLostObjects.
type DropReport struct {
	VersionCount int64 `json:"versions"`
	// UploadCount counts the unfinished multipart uploads.
	UploadCount int64 `json:"uploads"`
	// RemainingBlobCount counts the blobs of those versions and uploads that a disk still has.
	RemainingBlobCount int64 `json:"-"`
	// UnansweredNodes may hold dropped blobs.
	UnansweredNodes []*ring.Node `json:"-"`
}

// DropLostObjects removes exactly the versions, and aborts the multipart uploads, that have a blob of
// which no disk has a valid copy. Their partitions cannot be confirmed before that.
func DropLostObjects(ctx context.Context, index *metaclient.Client, options DropOptions) (*DropReport, error) {
	result, state, err := index.Query(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return nil, err
	}
	placementMap, err := index.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	isRestoring := result.Settings.NeedsSalvage(state.Lineage)
	report, buckets, lostUploads := &DropReport{}, newBucketCache(index), map[model.UploadID]bool{}
	err = fsck.WalkLosses(ctx, index, options.OnProgress, func(losses fsck.Losses) error {
		report.UnansweredNodes = losses.UnansweredNodes
		// A dry run lists what the replaced disks leave lost, so that the operator can decide on --force.
		if !options.IgnoresUnreachableNodes && (!options.IsDryRun || len(losses.UnreachableNodes) > 0) {
			err := checkUnansweredNodes(losses.UnansweredNodes, placementMap.GetReplicaCount(), isRestoring)
			if err != nil {
				return err
			}
		}
		var emptyVersions []fsck.LostVersion
		isKept := func(version fsck.LostVersion) bool {
			return isRestoring && mayHaveReleasedCompletion(version.Object, result.Settings, state.Format)
		}
		for _, version := range losses.Versions {
			report.RemainingBlobCount += int64(len(version.Object.Blobs))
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
		report.RemainingBlobCount -= int64(len(losses.Blobs))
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
	if err != nil || len(lostUploads) == 0 {
		return report, err
	}
	aborts, err := buildAborts(ctx, index, lostUploads)
	report.UploadCount = int64(len(aborts))
	if err != nil || options.IsDryRun {
		return report, err
	}
	var receipts []string
	err = walkUnlinkedBlobs(ctx, index, func(id model.BlobID, upload model.UploadID) {
		if lostUploads[upload] {
			receipts = append(receipts, droppedPrefix+id.String())
		}
	})
	report.RemainingBlobCount += int64(len(receipts))
	if err == nil {
		err = writeReceipts(ctx, buckets, receipts)
	}
	if err != nil {
		return report, err
	}
	return report, commitCommands(ctx, index, aborts)
}

// checkUnansweredNodes fails if nodes, which did not answer a search, may hold the blobs that it did not find.
//
// During a restore, a disk that was not searched deletes nothing, and a later salvage returns what was dropped. It
// then suffices that nodes cannot hold all copies of an object. At any other time, a returning disk deletes them.
func checkUnansweredNodes(nodes []*ring.Node, replicaCount int, isReversible bool) error {
	var unreachableNames, replacedNames, causes []string
	for _, node := range nodes {
		if node.State == ring.NodeReplaced {
			replacedNames = append(replacedNames, node.Name)
		} else {
			unreachableNames = append(unreachableNames, node.Name)
		}
	}
	if len(nodes) == 0 || (isReversible && !mayHoldEveryCopy(len(unreachableNames), len(replacedNames), replicaCount)) {
		return nil
	}
	for prefix, names := range map[string][]string{
		"the data nodes ": unreachableNames, "the replaced disks of ": replacedNames,
	} {
		if slices.Sort(names); len(names) > 0 {
			causes = append(causes, prefix+strings.Join(names, ", "))
		}
	}
	slices.Sort(causes)
	return fmt.Errorf("%s do not answer, and may hold the only copies of some objects; "+
		"start them, or give --force if those disks are lost", strings.Join(causes, " and "))
}

func dropVersions(ctx context.Context, buckets *bucketCache, losses fsck.Losses) error {
	var receipts []string
	for _, version := range losses.Versions {
		for _, ref := range version.Object.Blobs {
			receipts = append(receipts, droppedPrefix+ref.ID.String())
		}
	}
	if err := writeReceipts(ctx, buckets, receipts); err != nil {
		return err
	}
	var commands []indexcmd.Command
	for _, version := range losses.Versions {
		bucket, err := buckets.findBucket(ctx, version.Bucket)
		if err != nil {
			return err
		}
		if bucket != nil {
			deletion := buildVersionDeletion(bucket, version.Object)
			deletion.DeleteObject.IsLost = true
			commands = append(commands, deletion)
		}
	}
	return commitCommands(ctx, buckets.index, commands)
}

func buildVersionDeletion(bucket *model.Bucket, version *model.Object) indexcmd.Command {
	return indexcmd.Command{DeleteObject: &indexcmd.DeleteObject{
		Target: indexcmd.ObjectKey{Bucket: bucket.ID, Key: version.Key}, Version: version.Version,
	}}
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
