package fsck

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/indexread"
)

const (
	// manifestBatchSize is the number of manifests and blobs that are checked together. It gives each
	// of 330 nodes a few hundred blobs in one call.
	manifestBatchSize = 50_000
	// lookupGroupSize bounds the single-row queries in one call to the index.
	lookupGroupSize = 500
)

// checkedObject is a manifest and what the nodes hold of it.
type checkedObject struct {
	manifest *indexquery.Manifest
	blobs    []*storedBlob
	// visitExistingObjects sets version, and versionID to the ID that S3 clients see.
	version   *model.Object
	versionID string
}

// manifestRange is the part of the walk from Cursor to Until. Empty values are its start and its end.
type manifestRange struct{ Cursor, Until []byte }

// manifestBatch has the cursor that follows its manifests, which is empty at the end of the range.
type manifestBatch struct {
	manifests []indexquery.Manifest
	next      []byte
}

// walkManifests reads the next batch of manifests while visit handles the previous one.
func (a *audit) walkManifests(
	ctx context.Context, walked manifestRange, visit func(context.Context, manifestBatch) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan manifestBatch)
	group.Go(func() error {
		defer close(batches)
		return a.readManifests(ctx, walked, batches)
	})
	group.Go(func() error {
		for batch := range batches {
			if err := visit(ctx, batch); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (a *audit) readManifests(ctx context.Context, walked manifestRange, batches chan<- manifestBatch) error {
	batch := manifestBatch{next: walked.Cursor}
	var pages [][]indexquery.Manifest
	for batchSize := 0; ; {
		result, _, err := a.runQuery(ctx, indexquery.Query{
			Manifests: &indexquery.ManifestsQuery{Cursor: batch.next, Until: walked.Until, Limit: wire.MaxAuditCount},
		})
		if err != nil {
			return err
		}
		pages, batch.next = append(pages, result.Manifests.Manifests), result.Manifests.Next
		for _, manifest := range result.Manifests.Manifests {
			batchSize += max(1, len(manifest.Blobs))
		}
		if batchSize >= manifestBatchSize || len(batch.next) == 0 {
			batch.manifests = slices.Concat(pages...)
			select {
			case batches <- batch:
			case <-ctx.Done():
				return ctx.Err()
			}
			pages, batchSize = nil, 0
		}
		if len(batch.next) == 0 {
			return nil
		}
	}
}

// prepareObjects returns an unchecked object for each manifest, and all their blobs.
func prepareObjects(manifests []indexquery.Manifest) (objects []checkedObject, blobs []*storedBlob) {
	refs := make([]model.BlobRef, 0, len(manifests))
	for index := range manifests {
		refs = append(refs, manifests[index].Blobs...)
	}
	objects, blobs = make([]checkedObject, len(manifests)), newStoredBlobs(refs)
	// The caller may reorder blobs.
	remaining := slices.Clone(blobs)
	for index := range manifests {
		blobCount := len(manifests[index].Blobs)
		objects[index] = checkedObject{manifest: &manifests[index], blobs: remaining[:blobCount:blobCount]}
		remaining = remaining[blobCount:]
	}
	return objects, blobs
}

func (a *audit) checkManifestBatch(ctx context.Context, manifests []indexquery.Manifest) error {
	objects, blobs := prepareObjects(manifests)
	placementMap, err := a.checkHolders(ctx, blobs)
	if err != nil {
		return err
	}
	a.report.Objects += int64(len(objects))
	a.blobCount += int64(len(blobs))
	for _, blob := range blobs {
		for _, part := range blob.parts[:blob.ownedCount] {
			a.referencedCopies += int64(part.countState(wire.CopyPresent) + part.countState(wire.CopyCorrupt))
		}
	}
	suspects := slices.DeleteFunc(objects, func(object checkedObject) bool {
		return !slices.ContainsFunc(object.blobs, func(blob *storedBlob) bool {
			return !blob.isComplete(placementMap) || len(selectNodes(blob.parts, isCorrupt)) > 0
		})
	})
	return a.visitExistingObjects(ctx, suspects, func(object checkedObject) { a.recordObject(placementMap, object) })
}

// visitExistingObjects visits the suspects that are still in the index with the same blobs. The others
// were deleted or re-encrypted during the check, and their blobs may have been collected.
func (a *audit) visitExistingObjects(ctx context.Context, suspects []checkedObject, visit func(checkedObject)) error {
	lookups := make([]indexquery.ResolveQuery, len(suspects))
	for index, suspect := range suspects {
		lookups[index] = indexquery.ResolveQuery{
			Bucket: suspect.manifest.Bucket, Key: suspect.manifest.Key, Version: suspect.manifest.Version,
		}
	}
	versions, err := indexread.ResolveVersions(ctx, a.index, lookups)
	if err != nil {
		return err
	}
	_, state, err := a.runQuery(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return err
	}
	ids := model.NewIDCodec(state.IDKey)
	for index, suspect := range suspects {
		if version := versions[index]; version != nil && slices.Equal(version.Blobs, suspect.manifest.Blobs) {
			suspect.version, suspect.versionID = version, formatVersionID(ids, version)
			visit(suspect)
		}
	}
	return nil
}

// nullVersionID is S3's name for model.NullVersion.
const nullVersionID = "null"

func formatVersionID(ids *model.IDCodec, version *model.Object) string {
	if version.IsNullVersion {
		return nullVersionID
	}
	return ids.FormatID(uint64(version.Version))
}

func (a *audit) recordObject(placementMap *ring.Map, object checkedObject) {
	kinds := map[Kind]bool{}
	addFinding := func(kind Kind, blob *storedBlob, nodes []model.NodeID) {
		kinds[kind] = true
		if a.reserveFinding(kind) {
			a.report.Findings = append(a.report.Findings, Finding{
				Kind: kind, Bucket: object.manifest.Bucket, Key: object.manifest.Key,
				VersionID: object.versionID, ETag: object.version.FormatETag(),
				Blob: blob.ref.ID.String(), Nodes: getNodeNames(placementMap, nodes),
			})
		}
	}
	for _, blob := range object.blobs {
		if nodes := selectNodes(blob.parts[:blob.ownedCount], isCorrupt); len(nodes) > 0 {
			a.report.Corrupt += int64(len(nodes))
			addFinding(KindCorrupt, blob, nodes)
		}
		if !blob.isComplete(placementMap) {
			shortParts := slices.DeleteFunc(slices.Clone(blob.parts),
				func(part *blobCopies) bool { return !lacksCopies(placementMap, part) })
			addFinding(classifyShortage(placementMap, blob), blob,
				selectNodes(shortParts, func(state wire.CopyState) bool { return state != wire.CopyPresent }))
		}
	}
	if kinds[KindDangling] {
		a.report.Dangling++
	} else if kinds[KindUnderReplicated] {
		a.report.UnderReplicated++
	}
}

// classifyShortage classifies a blob that lacks a replica or a fragment. A node that did not answer, or
// cannot read its devices, may still hold one, unless its disk has been replaced.
func classifyShortage(placementMap *ring.Map, blob *storedBlob) Kind {
	mayExist := func(part *blobCopies) bool {
		for index, state := range part.states {
			node := placementMap.GetNode(part.nodes[index])
			if state == wire.CopyPresent || (isUnknown(state) && node != nil && node.State != ring.NodeReplaced) {
				return true
			}
		}
		return false
	}
	if blob.isReadableFrom(mayExist) {
		return KindUnderReplicated
	}
	return KindDangling
}
