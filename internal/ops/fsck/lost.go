package fsck

import (
	"context"
	"maps"
	"slices"
	"sync"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// searchNodes adds the intact copies on nodes to parts. Every node reads and verifies the copies that it has, so pass
// only parts that their holders lack.
func (c *nodeClient) searchNodes(ctx context.Context, nodes []*ring.Node, parts []*blobCopies) {
	partsByRef := map[model.BlobRef][]*blobCopies{}
	for _, part := range parts {
		partsByRef[part.ref] = append(partsByRef[part.ref], part)
	}
	refs := slices.Collect(maps.Keys(partsByRef))
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			c.checkCopiesOnNode(ctx, node, refs, true, func(index int, state wire.CopyState) {
				if state != wire.CopyPresent {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				for _, part := range partsByRef[refs[index]] {
					part.nodes, part.states = append(slices.Clip(part.nodes), node.ID), append(part.states, state)
				}
			})
		})
	}
	calls.Wait()
}

// BlobSource says where the intact copies of a blob were found.
type BlobSource struct {
	Ref model.BlobRef
	// Nodes have replicas. It is empty if Stripe is set.
	Nodes  []model.NodeID
	Stripe *FoundStripe
}

func (b *storedBlob) describeSource() BlobSource {
	isIntact := func(state wire.CopyState) bool { return state == wire.CopyPresent }
	if b.stripe == nil {
		return BlobSource{Ref: b.ref, Nodes: b.parts[0].selectNodes(isIntact)}
	}
	found := &FoundStripe{Stripe: b.stripe, Nodes: make([][]model.NodeID, b.stripe.Code.GetSlotCount())}
	for _, part := range b.parts {
		found.Nodes[b.stripe.FindShard(part.ref.ID)] = part.selectNodes(isIntact)
	}
	return BlobSource{Ref: b.ref, Stripe: found}
}

// DisplacedVersion is a version whose bytes all exist, but some of them only in stripes that the index lacks.
type DisplacedVersion struct {
	LostVersion
	// Sources has an element for each blob.
	Sources []BlobSource
}

// LostVersion is a version with a blob that no data node has shown.
type LostVersion struct {
	Bucket string
	Object *model.Object
	// VersionID is the ID that S3 clients see.
	VersionID string
}

// Losses is one batch of the results of WalkLosses.
type Losses struct {
	Versions  []LostVersion
	Displaced []DisplacedVersion
	// Uploads are the unfinished uploads that have a lost blob.
	Uploads []model.UploadID
	// UnreachableNodes is as in Report. Those nodes may still hold the blobs.
	UnreachableNodes map[string]string
	// UnsearchedNodes are those nodes, and the replaced disks and log directories.
	UnsearchedNodes []UnsearchedNode
}

// WalkLosses passes to visit the versions and uploads that have a blob without any valid copy. Unlike
// Run it asks every node, because a restored map does not know where blobs have moved since the backup.
func WalkLosses(ctx context.Context, index Index, onProgress func(objectCount int64), visit func(Losses) error) error {
	a := &audit{index: index, nodes: newNodeClient(index.GetTransport())}
	// The uploads come first, because a completion turns one into a version.
	var err error
	for cursor, hasMore := []byte(nil), true; hasMore && err == nil; hasMore = len(cursor) > 0 {
		var losses Losses
		if losses, cursor, err = a.findLostUploads(ctx, cursor); err == nil && len(losses.Uploads) > 0 {
			err = visit(losses)
		}
	}
	if err != nil {
		return err
	}
	return a.walkManifests(ctx, manifestRange{}, func(ctx context.Context, batch manifestBatch) error {
		losses, err := a.findLostVersions(ctx, batch.manifests)
		a.report.Objects += int64(len(batch.manifests))
		onProgress(a.report.Objects)
		if err != nil || len(losses.Versions)+len(losses.Displaced) == 0 {
			return err
		}
		return visit(losses)
	})
}

func (a *audit) findLostVersions(ctx context.Context, manifests []indexquery.Manifest) (losses Losses, _ error) {
	objects, blobs := prepareObjects(manifests)
	placementMap, err := a.searchAllNodes(ctx, blobs)
	if err != nil {
		return losses, err
	}
	isUnreadable := func(blob *storedBlob) bool { return !blob.isReadable() }
	objects = slices.DeleteFunc(objects,
		func(object checkedObject) bool { return !slices.ContainsFunc(object.blobs, isUnreadable) })
	if err := a.useUnindexedStripes(ctx, placementMap, blobs); err != nil {
		return losses, err
	}
	losses.UnreachableNodes, losses.UnsearchedNodes = a.nodes.describeFailures(), a.nodes.listUnsearchedNodes()
	err = a.visitExistingObjects(ctx, objects, func(object checkedObject) {
		version := LostVersion{Bucket: object.manifest.Bucket, Object: object.version, VersionID: object.versionID}
		if slices.ContainsFunc(object.blobs, isUnreadable) {
			losses.Versions = append(losses.Versions, version)
			return
		}
		displaced := DisplacedVersion{LostVersion: version}
		for _, blob := range object.blobs {
			displaced.Sources = append(displaced.Sources, blob.describeSource())
		}
		losses.Displaced = append(losses.Displaced, displaced)
	})
	return losses, err
}

// findLostUploads ignores the stripes that the index lacks. An upload in those was completed, and salvage exports it.
func (a *audit) findLostUploads(ctx context.Context, cursor []byte) (losses Losses, next []byte, err error) {
	result, _, err := a.runQuery(ctx, indexquery.Query{UnlinkedBlobs: &indexquery.UnlinkedBlobsQuery{Cursor: cursor}})
	if err != nil {
		return losses, nil, err
	}
	page, uploads := result.UnlinkedBlobs, map[model.BlobID]model.UploadID{}
	var blobs []*storedBlob
	for index, upload := range page.Uploads {
		if ref := page.Blobs[index]; upload != 0 {
			blobs, uploads[ref.ID] = append(blobs, &storedBlob{ref: ref}), upload
		}
	}
	if _, err := a.searchAllNodes(ctx, blobs); err != nil {
		return losses, nil, err
	}
	for _, blob := range blobs {
		if !blob.isReadable() {
			losses.Uploads = append(losses.Uploads, uploads[blob.ref.ID])
		}
	}
	losses.UnreachableNodes, losses.UnsearchedNodes = a.nodes.describeFailures(), a.nodes.listUnsearchedNodes()
	return losses, page.Next, nil
}

// WalkLostUnlinkedBlobs passes to visit the blobs of query that have no valid copy, together with the nodes that
// may still hold them. query selects the pending deletions or the records of copies. It needs model.Format6.
func WalkLostUnlinkedBlobs(
	ctx context.Context, index Index, query indexquery.UnlinkedBlobsQuery,
	visit func(lost []*indexcmd.PurgeLostBlobs, nodes []UnsearchedNode) error,
) error {
	a := &audit{index: index, nodes: newNodeClient(index.GetTransport())}
	for hasMore := true; hasMore; hasMore = len(query.Cursor) > 0 {
		result, _, err := a.runQuery(ctx, indexquery.Query{UnlinkedBlobs: &query})
		if err != nil {
			return err
		}
		page := result.UnlinkedBlobs
		blobs := make([]*storedBlob, len(page.PendingRows)+len(page.CopyRows))
		for position := range blobs {
			blobs[position] = &storedBlob{ref: page.Blobs[position]}
		}
		if _, err := a.searchAllNodes(ctx, blobs); err != nil {
			return err
		}
		var lost []*indexcmd.PurgeLostBlobs
		for position, blob := range blobs {
			if blob.isReadable() {
				continue
			}
			if query.CopyRecordsOnly {
				lost = append(lost, &indexcmd.PurgeLostBlobs{CopyRows: page.CopyRows[position : position+1]})
			} else if row := page.PendingRows[position]; len(lost) == 0 || lost[len(lost)-1].Row != row {
				lost = append(lost, &indexcmd.PurgeLostBlobs{Row: row})
			}
			lost[len(lost)-1].IDs = append(lost[len(lost)-1].IDs, blob.ref.ID)
		}
		if err := visit(lost, a.nodes.listUnsearchedNodes()); err != nil {
			return err
		}
		query.Cursor = page.Next
	}
	return nil
}

// searchAllNodes is checkHolders, and then asks every node for what the holders lack of the unreadable blobs.
func (a *audit) searchAllNodes(ctx context.Context, blobs []*storedBlob) (*ring.Map, error) {
	placementMap, err := a.checkHolders(ctx, blobs)
	if err != nil {
		return nil, err
	}
	var missing []*blobCopies
	for _, blob := range blobs {
		if !blob.isReadable() {
			missing = append(missing, slices.DeleteFunc(slices.Clone(blob.parts), hasIntactCopy)...)
		}
	}
	a.nodes.searchNodes(ctx, slices.Collect(placementMap.Nodes()), missing)
	// A cancelled call looks like an unreachable node.
	return placementMap, ctx.Err()
}
