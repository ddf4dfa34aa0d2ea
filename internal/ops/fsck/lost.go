package fsck

import (
	"context"
	"maps"
	"slices"
	"sync"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// findLostBlobs returns the blobs of which none of nodes has a valid copy. Every node reads and verifies the copies
// that it has, so pass only blobs that their holders lack.
func (c *nodeClient) findLostBlobs(
	ctx context.Context, nodes []*ring.Node, refs []model.BlobRef,
) map[model.BlobID]struct{} {
	lost := map[model.BlobID]struct{}{}
	for _, ref := range refs {
		lost[ref.ID] = struct{}{}
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			c.checkCopiesOnNode(ctx, node, refs, true, func(index int, state wire.CopyState) {
				if state == wire.CopyPresent {
					mutex.Lock()
					defer mutex.Unlock()
					delete(lost, refs[index].ID)
				}
			})
		})
	}
	calls.Wait()
	return lost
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
	Versions []LostVersion
	// Uploads are the unfinished uploads that have a lost blob.
	Uploads []model.UploadID
	Blobs   []model.BlobID
	// UnreachableNodes is as in Report. Those nodes may still hold the blobs.
	UnreachableNodes map[string]string
	// UnansweredNodes are those nodes, and the replaced disks that did not answer.
	UnansweredNodes []*ring.Node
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
	return a.walkManifests(ctx, func(ctx context.Context, manifests []indexquery.Manifest) error {
		losses, err := a.findLostVersions(ctx, manifests)
		a.report.Objects += int64(len(manifests))
		onProgress(a.report.Objects)
		if err != nil || len(losses.Versions) == 0 {
			return err
		}
		return visit(losses)
	})
}

func (a *audit) findLostVersions(ctx context.Context, manifests []indexquery.Manifest) (Losses, error) {
	objects, blobs := prepareObjects(manifests)
	lost, err := a.searchAllNodes(ctx, blobs)
	if err != nil {
		return Losses{}, err
	}
	losses := Losses{
		Blobs:            slices.Collect(maps.Keys(lost)),
		UnreachableNodes: a.nodes.describeFailures(), UnansweredNodes: a.nodes.listFailedNodes(),
	}
	objects = slices.DeleteFunc(objects, func(object checkedObject) bool {
		return !slices.ContainsFunc(object.manifest.Blobs, func(ref model.BlobRef) bool {
			_, isLost := lost[ref.ID]
			return isLost
		})
	})
	err = a.visitExistingObjects(ctx, objects, func(object checkedObject) {
		losses.Versions = append(losses.Versions,
			LostVersion{Bucket: object.manifest.Bucket, Object: object.version, VersionID: object.versionID})
	})
	return losses, err
}

func (a *audit) findLostUploads(ctx context.Context, cursor []byte) (losses Losses, next []byte, err error) {
	result, _, err := a.runQuery(ctx, indexquery.Query{UnlinkedBlobs: &indexquery.UnlinkedBlobsQuery{Cursor: cursor}})
	if err != nil {
		return losses, nil, err
	}
	page, uploads := result.UnlinkedBlobs, map[model.BlobID]model.UploadID{}
	var blobs []*blobCopies
	for index, upload := range page.Uploads {
		if ref := page.Blobs[index]; upload != 0 {
			blobs, uploads[ref.ID] = append(blobs, &blobCopies{ref: ref}), upload
		}
	}
	lost, err := a.searchAllNodes(ctx, blobs)
	for id := range lost {
		losses.Blobs, losses.Uploads = append(losses.Blobs, id), append(losses.Uploads, uploads[id])
	}
	losses.UnreachableNodes, losses.UnansweredNodes = a.nodes.describeFailures(), a.nodes.listFailedNodes()
	return losses, page.Next, err
}

// searchAllNodes returns the blobs that neither their holders nor any other node has.
func (a *audit) searchAllNodes(ctx context.Context, blobs []*blobCopies) (map[model.BlobID]struct{}, error) {
	placementMap, err := a.checkHolders(ctx, blobs)
	if err != nil {
		return nil, err
	}
	var refs []model.BlobRef
	for _, blob := range blobs {
		if blob.countState(wire.CopyPresent) == 0 {
			refs = append(refs, blob.ref)
		}
	}
	lost := a.nodes.findLostBlobs(ctx, slices.Collect(placementMap.Nodes()), refs)
	// A cancelled call looks like an unreachable node.
	return lost, ctx.Err()
}
