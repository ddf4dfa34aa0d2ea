package salvage

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/fsck"
)

// replacementSearch finds the blobs that a version of the backup got after it, by a re-encryption or by the rewrite of
// a copy. The restored index names only the former ones, which have been collected.
type replacementSearch struct {
	index   *metaclient.Client
	options DropOptions
	// scan and records are nil until a version is lost.
	scan    *salvager
	records *recordTable
}

func (r *replacementSearch) close() error {
	if r.records == nil {
		return nil
	}
	return r.records.remove()
}

// recoverVersions stores each of versions again whose later blobs exist, and returns the others.
func (r *replacementSearch) recoverVersions(
	ctx context.Context, versions []fsck.LostVersion,
) (lost []fsck.LostVersion, err error) {
	if r.records == nil && len(versions) > 0 {
		r.scan = newSalvager(r.index, Options{WorkDirectory: r.options.WorkDirectory})
		if r.records, err = r.scan.findRecords(ctx); err != nil {
			return nil, err
		}
	}
	var mutex sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(rewriteConcurrency)
	isRecovered := map[*model.Object]bool{}
	for _, version := range versions {
		workers.Go(func() error {
			isFound, err := r.recoverVersion(ctx, version)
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
func (r *replacementSearch) recoverVersion(ctx context.Context, version fsck.LostVersion) (isFound bool, _ error) {
	object := version.Object
	records, err := r.records.readKey(version.Bucket, object.Key)
	if err != nil {
		return false, err
	}
	bucket, err := r.scan.buckets.findBucket(ctx, version.Bucket)
	if err != nil || bucket == nil {
		return false, err
	}
	pieces, _ := collectPieces(records, nil, r.scan.keys) // The salvage reports the failures.
	transfers, _ := groupPieces(pieces)
	var failure error
	for _, written := range transfers {
		if !written.isWhole() || !newObject(written.getDescriptor(), written).isReplacementOf(object) {
			continue
		}
		if r.options.IsDryRun {
			return true, nil
		}
		content := &contentReader{ctx: ctx, disks: &r.scan.diskReader, pieces: written}
		switch err := r.options.ReplaceBlobs(ctx, bucket, object, content); {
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
