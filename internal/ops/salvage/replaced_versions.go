package salvage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/fsck"
)

// ReplacementSearch finds the blobs that a version of a backup got after it, by a re-encryption or by the rewrite of
// a copy. The backup names only the former ones, which have been collected. The first search lists every disk.
type ReplacementSearch struct {
	// Cluster has the data nodes and the data keys, and Former the index of the backup with the present map.
	Cluster *metaclient.Client
	Former  fsck.Index
	// WorkDirectory is that of Options.
	WorkDirectory string

	// scan and records are nil before the first search.
	scan    *salvager
	records *recordTable
}

// Close removes the temporary database.
func (r *ReplacementSearch) Close() error {
	if r.records == nil {
		return nil
	}
	return r.records.remove()
}

func (r *ReplacementSearch) scanOnce(ctx context.Context) (err error) {
	if r.records == nil {
		r.scan = newSalvager(r.Cluster, Options{WorkDirectory: r.WorkDirectory})
		r.records, err = r.scan.findRecords(ctx, r.Former)
	}
	return err
}

// findTransfers follows scanOnce.
func (r *ReplacementSearch) findTransfers(bucket string, version *model.Object) ([]transfer, error) {
	records, err := r.records.readKey(bucket, version.Key)
	pieces, _ := collectPieces(records, nil, r.scan.keys) // The salvage reports the failures.
	transfers, _ := groupPieces(pieces)
	return slices.DeleteFunc(slices.Collect(maps.Values(transfers)), func(written transfer) bool {
		return !written.isWhole() || !newObject(written.getDescriptor(), written).isReplacementOf(version)
	}), err
}

// ListReplacements returns a copy of version for each list of later blobs that the disks hold. It is not safe for
// concurrent use.
func (r *ReplacementSearch) ListReplacements(
	ctx context.Context, bucket string, version *model.Object,
) (replacements []*model.Object, _ error) {
	if err := r.scanOnce(ctx); err != nil {
		return nil, err
	}
	transfers, err := r.findTransfers(bucket, version)
	for _, written := range transfers {
		replacement := *version
		replacement.Blobs, replacement.Seals = nil, nil
		for index, found := range written {
			replacement.Seals = replacement.Seals.AppendSeal(index, found.seal)
			replacement.Blobs = append(replacement.Blobs, found.records[0].Ref)
		}
		replacements = append(replacements, &replacement)
	}
	return replacements, err
}

// recoverVersions stores each of versions again whose later blobs exist, and returns the others.
func (r *ReplacementSearch) recoverVersions(
	ctx context.Context, versions []fsck.LostVersion, options DropOptions,
) (lost []fsck.LostVersion, err error) {
	if len(versions) == 0 {
		return nil, nil
	} else if err := r.scanOnce(ctx); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(rewriteConcurrency)
	isRecovered := map[*model.Object]bool{}
	for _, version := range versions {
		workers.Go(func() error {
			isFound, err := r.recoverVersion(ctx, version, options)
			mutex.Lock()
			defer mutex.Unlock()
			isRecovered[version.Object] = isFound
			return err
		})
	}
	err = workers.Wait()
	for _, version := range versions {
		if !isRecovered[version.Object] {
			lost = append(lost, version)
		}
	}
	return lost, err
}

// recoverVersion reports whether version must not be dropped. It is lost if no replacement can be read.
func (r *ReplacementSearch) recoverVersion(
	ctx context.Context, version fsck.LostVersion, options DropOptions,
) (isFound bool, _ error) {
	object := version.Object
	transfers, err := r.findTransfers(version.Bucket, object)
	if err != nil {
		return false, err
	}
	bucket, err := r.scan.buckets.findBucket(ctx, version.Bucket)
	if err != nil || bucket == nil {
		return false, err
	}
	var failure error
	for _, written := range transfers {
		if options.IsDryRun {
			return true, nil
		}
		content := &contentReader{ctx: ctx, disks: &r.scan.diskReader, pieces: written}
		switch err := options.ReplaceBlobs(ctx, bucket, object, content); {
		case err == nil, model.CodeOf(err) == model.CodePreconditionFailed: // A client has changed the version.
			return true, nil
		case content.err == nil:
			failure = fmt.Errorf("store %q again from its later blobs: %w", version.Bucket+"/"+object.Key, err)
		}
	}
	return false, failure
}

// wasRecovered reports whether u is the later blobs of one of versions, which recoverVersion has stored again.
func (u *upload) wasRecovered(versions []*model.Object, backupGeneration model.Generation) bool {
	return u.summary != nil && slices.ContainsFunc(versions, func(version *model.Object) bool {
		return u.isReplacementOf(version) && len(version.Blobs) > 0 &&
			version.Blobs[0].ID.GetGeneration() > backupGeneration
	})
}

// isReplacementOf takes a whole upload.
func (u *upload) isReplacementOf(version *model.Object) bool {
	return u.getLastDescriptor().ResealedVersion == version.Version && u.summary.MD5 == version.MD5 &&
		u.getSize() == version.Size
}
