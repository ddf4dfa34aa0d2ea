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
	blobs    []blobCopies
	// visitExistingObjects sets version, and versionID to the ID that S3 clients see.
	version   *model.Object
	versionID string
}

// walkManifests reads the next batch of manifests while visit handles the previous one.
func (a *audit) walkManifests(ctx context.Context, visit func(context.Context, []indexquery.Manifest) error) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan []indexquery.Manifest)
	group.Go(func() error {
		defer close(batches)
		return a.readManifests(ctx, batches)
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

func (a *audit) readManifests(ctx context.Context, batches chan<- []indexquery.Manifest) error {
	var batch []indexquery.Manifest
	var cursor []byte
	for batchSize := 0; ; {
		result, _, err := a.runQuery(ctx, indexquery.Query{
			Manifests: &indexquery.ManifestsQuery{Cursor: cursor, Limit: wire.MaxAuditCount},
		})
		if err != nil {
			return err
		}
		cursor = result.Manifests.Next
		for _, manifest := range result.Manifests.Manifests {
			batch, batchSize = append(batch, manifest), batchSize+max(1, len(manifest.Blobs))
		}
		if batchSize >= manifestBatchSize || len(cursor) == 0 {
			select {
			case batches <- batch:
			case <-ctx.Done():
				return ctx.Err()
			}
			batch, batchSize = nil, 0
		}
		if len(cursor) == 0 {
			return nil
		}
	}
}

// prepareObjects returns an unchecked object for each manifest, and pointers to all their blobs.
func prepareObjects(manifests []indexquery.Manifest) (objects []checkedObject, blobs []*blobCopies) {
	objects = make([]checkedObject, len(manifests))
	for index := range manifests {
		object := checkedObject{manifest: &manifests[index], blobs: make([]blobCopies, len(manifests[index].Blobs))}
		for blobIndex, ref := range object.manifest.Blobs {
			object.blobs[blobIndex].ref = ref
			blobs = append(blobs, &object.blobs[blobIndex])
		}
		objects[index] = object
	}
	return objects, blobs
}

func (a *audit) checkManifestBatch(ctx context.Context, manifests []indexquery.Manifest) error {
	defer a.reportProgress()
	objects, blobs := prepareObjects(manifests)
	placementMap, err := a.checkHolders(ctx, blobs)
	if err != nil {
		return err
	}
	a.report.Objects += int64(len(objects))
	a.blobCount += int64(len(blobs))
	for _, blob := range blobs {
		a.referencedCopies += int64(blob.countState(wire.CopyPresent) + blob.countState(wire.CopyCorrupt))
	}
	suspects := slices.DeleteFunc(objects, func(object checkedObject) bool {
		return !slices.ContainsFunc(object.blobs, func(blob blobCopies) bool {
			return blob.countState(wire.CopyPresent) < placementMap.GetReplicaCount() ||
				blob.countState(wire.CopyCorrupt) > 0
		})
	})
	return a.visitExistingObjects(ctx, suspects, func(object checkedObject) { a.recordObject(placementMap, object) })
}

// checkHolders sets the holders of each blob and the states of their copies.
//
// A holder never deletes a copy of an indexed blob (invariant I5), so a shortage of copies is real
// if the holders were the same before and after they were asked. Otherwise the blob is checked again.
func (a *audit) checkHolders(ctx context.Context, blobs []*blobCopies) (*ring.Map, error) {
	placementMap, err := a.index.RefreshMap(ctx)
	for err == nil && len(blobs) > 0 {
		for _, blob := range blobs {
			blob.nodes = placementMap.LocateBlob(blob.ref.ID).ListHolders()
		}
		a.nodes.checkCopies(ctx, placementMap, blobs, a.options.Deep)
		previous := placementMap
		placementMap, err = a.index.RefreshMap(ctx)
		if err != nil {
			break
		}
		var moved []*blobCopies
		for _, blob := range blobs {
			before, after := previous.LocateBlob(blob.ref.ID), placementMap.LocateBlob(blob.ref.ID)
			if blob.countState(wire.CopyPresent) < placementMap.GetReplicaCount() &&
				!slices.Equal(before.ListHolders(), after.ListHolders()) {
				moved = append(moved, blob)
			}
		}
		blobs = moved
	}
	return placementMap, err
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
	addFinding := func(kind Kind, blob *blobCopies, nodes []model.NodeID) {
		kinds[kind] = true
		if a.reserveFinding(kind) {
			a.report.Findings = append(a.report.Findings, Finding{
				Kind: kind, Bucket: object.manifest.Bucket, Key: object.manifest.Key,
				VersionID: object.versionID, ETag: object.version.FormatETag(),
				Blob: blob.ref.ID.String(), Nodes: getNodeNames(placementMap, nodes),
			})
		}
	}
	for index := range object.blobs {
		blob := &object.blobs[index]
		if nodes := blob.selectNodes(func(state wire.CopyState) bool {
			return state == wire.CopyCorrupt
		}); len(nodes) > 0 {
			a.report.Corrupt += int64(len(nodes))
			addFinding(KindCorrupt, blob, nodes)
		}
		if blob.countState(wire.CopyPresent) < placementMap.GetReplicaCount() {
			addFinding(classifyShortage(placementMap, blob), blob,
				blob.selectNodes(func(state wire.CopyState) bool { return state != wire.CopyPresent }))
		}
	}
	if kinds[KindDangling] {
		a.report.Dangling++
	} else if kinds[KindUnderReplicated] {
		a.report.UnderReplicated++
	}
}

// classifyShortage classifies a blob with fewer than N valid copies. A node that did not answer may
// still hold one, unless its disk has been replaced.
func classifyShortage(placementMap *ring.Map, blob *blobCopies) Kind {
	for index, state := range blob.states {
		node := placementMap.GetNode(blob.nodes[index])
		if state == wire.CopyPresent || (state == copyUnknown && node != nil && node.State != ring.NodeReplaced) {
			return KindUnderReplicated
		}
	}
	return KindDangling
}
