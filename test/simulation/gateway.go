package simulation

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/dataclient"
)

const (
	bucketName        = "photos"
	workersPerGateway = 2
	// A worker sends burstSize further requests at once with probability burstRate, so that they share batches.
	burstRate, burstSize = 0.1, 2
	// overtakeRate delays a PUT of several blobs until a later PUT of its key has ended.
	overtakeRate = 0.15
)

// gateway issues random requests with the protocol of package objects. Its lookups, blob writes and
// commits are decided by the production code. Unlike package objects, it also proposes placements that
// it knows to be incomplete or old, which the index must refuse.
type gateway struct {
	*metaClient
	selector  *dataclient.NodeSelector
	cachedMap *metaclient.CachedMap
	bucket    model.BucketID
}

func newGateway(owner *process) *gateway {
	random := dataclient.Randomness{DrawIndex: owner.random.IntN, FillBytes: owner.drawBytes}
	return &gateway{
		metaClient: newMetaClient(owner), selector: dataclient.NewNodeSelector(random, func(string) {}, nil),
		cachedMap: &metaclient.CachedMap{},
	}
}

func formatKey(number int) string { return fmt.Sprintf("key-%03d", number) }

func (s *simulation) startGateway(owner *host) {
	g := newGateway(s.startProcess(owner))
	for range workersPerGateway {
		g.startTask(func() {
			for ; s.isLoadRunning; g.sleep(g.drawDuration(0, s.maxRequestGap)) {
				if g.drawChance(burstRate) {
					for range burstSize {
						g.startTask(g.runRequest)
					}
				}
				g.runRequest()
			}
		})
	}
	// A lookup that waits for an election does not hold up the next one.
	g.startTask(func() {
		for ; s.isLoadRunning; g.sleep(g.drawDuration(0, maxLookupGap)) {
			g.startTask(g.runLookup)
		}
	})
}

func (g *gateway) drawKey() string { return formatKey(g.random.IntN(1 + g.random.IntN(g.keyCount))) }

func (g *gateway) runRequest() {
	key := g.drawKey()
	object, err := g.resolveKey(key)
	if err != nil {
		return
	}
	switch draw := g.random.IntN(100); {
	case draw < 37:
		_ = g.putObject(key, 1) // The oracle records the outcome.
	case draw < 47:
		_ = g.putObject(key, 2+g.random.IntN(2))
	case draw < 57:
		_ = g.uploadParts(key)
	case draw < 61:
		g.startTask(func() { g.deleteBehindProxy(key) })
	case draw < 70:
		g.deleteObject(key, model.LatestVersion)
	case draw < 82:
		listed := g.listObjects(g.isVersioned && g.drawChance(0.8))
		if len(listed) > 0 && g.isVersioned {
			entry := drawElement(&g.scheduler, listed...)
			g.deleteObject(entry.Key, entry.Version)
		}
	case draw < 88:
		g.changeConfig()
	case draw < 92 && object != nil:
		g.expireObject(object)
	case object != nil:
		_ = g.readObject(object) // A fault may keep every replica out of reach.
	}
}

func (g *gateway) listObjects(hasAllVersions bool) []indexquery.ListedObject {
	query := &indexquery.ListObjectsQuery{
		Range: indexquery.ListRange{Bucket: g.bucket, Limit: model.MaxListCount}, AllVersions: hasAllVersions,
	}
	startIndex := g.oracle.lastIndex
	results, state, err := g.QueryAll(context.Background(), []indexquery.Query{{ListObjects: query}})
	if err != nil || results[0].Error != nil {
		return nil
	}
	g.oracle.checkListing(startIndex, state.Index, hasAllVersions, results[0].Objects.Objects)
	for _, upload := range results[0].Objects.OvertakenUploads {
		if _, err := g.commitCommand(indexcmd.Command{ForbidBackdating: &upload}, nil); err != nil {
			return nil
		}
	}
	if hasAllVersions {
		g.oracle.observeDeliveredListing(state.Index)
	}
	return results[0].Objects.Objects
}

func (g *gateway) deleteObject(key string, version model.VersionID) {
	_ = g.commitDeletion(g.beginMutation(key), version) // The oracle records the outcome.
}

func (g *gateway) commitDeletion(request *mutation, version model.VersionID) error {
	command := &indexcmd.DeleteObject{Target: indexcmd.ObjectKey{Bucket: g.bucket, Key: request.key}, Version: version}
	_, err := g.commitCommand(indexcmd.Command{DeleteObject: command}, request)
	g.oracle.observeOutcome(request, err)
	return err
}

func (g *gateway) beginMutation(key string) *mutation {
	g.oracle.mutationCount++
	timeout := drawElement(&g.scheduler, 100*time.Millisecond,
		300*time.Millisecond, time.Second, time.Minute, time.Minute)
	request := &mutation{key: key, invokedAt: g.now, arrivedAt: g.now, abandonedAt: g.now + timeout}
	request.isBehindProxy = timeout > metaclient.MaxUndetectedDelay && g.drawChance(0.5)
	binary.BigEndian.PutUint64(request.tag[:], g.oracle.mutationCount)
	return request
}

func (g *gateway) putObject(key string, blobCount int) error {
	request := g.beginMutation(key)
	command := &indexcmd.PutObject{Bucket: g.bucket, Object: model.Object{Key: key, MD5: request.tag}}
	if blobCount > 1 {
		result, err := g.commitCommand(indexcmd.Command{
			CreateUpload: &indexcmd.CreateUpload{Bucket: g.bucket, Upload: model.Upload{Key: key, IsInternal: true}},
		}, nil)
		if err != nil {
			return err
		}
		command.Upload = result.Upload
	}
	upload := indexcmd.UploadRef{Target: indexcmd.ObjectKey{Bucket: g.bucket, Key: key}, ID: command.Upload}
	for {
		blob, placement, err := g.writeBlob(key)
		if err != nil {
			return err
		}
		command.Object.Blobs, command.Object.Size = append(command.Object.Blobs, blob), command.Object.Size+
			int64(blob.Size)
		if g.drawChance(g.stallRate) {
			g.sleep(g.drawDuration(g.settings.GCGrace, 2*g.settings.GCGrace))
			// With a current state the batch passes, and only the blob's generation is too old.
			_, _ = g.resolveKey(key)
			if isClientSlow := g.drawChance(0.5); isClientSlow {
				// The request is complete only now, so invariant I6 does not refuse it first.
				request = g.beginMutation(key)
				command.Object.MD5 = request.tag
			}
		}
		if len(command.Object.Blobs) == blobCount {
			if blobCount > 1 && g.drawChance(overtakeRate) {
				g.sleep(2 * metaclient.MaxUndetectedDelay)
				_ = g.putObject(key, 1) // The oracle records the outcome.
			}
			command.Placement = placement
			_, err = g.commitCommand(indexcmd.Command{PutObject: command}, request)
			g.oracle.observeOutcome(request, err)
			return err
		}
		if _, err := g.commitCommand(indexcmd.Command{
			StageBlob: &indexcmd.StageBlob{Upload: upload, Blob: blob, Placement: placement},
		}, nil); err != nil {
			return err
		}
	}
}
