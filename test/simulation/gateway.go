package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/data/blobstore"
)

const (
	bucketName = "photos"
	// Blobs are small to keep a seed cheap, and large enough to be found by their content.
	minBlobBytes, maxBlobBytes = 16, 200
	maxWriteAttempts           = 3
	workersPerGateway          = 2
)

// gateway issues random requests with the protocol of package objects. Unlike that package, it also
// proposes placements that it knows to be incomplete or old, which the index must refuse.
type gateway struct {
	*metaClient
	placement *ring.Map
	bucket    model.BucketID
}

func formatKey(number int) string { return fmt.Sprintf("key-%03d", number) }

func (s *simulation) startGateway(owner *host) {
	g := &gateway{metaClient: newMetaClient(s.startProcess(owner))}
	for range workersPerGateway {
		g.startTask(func() {
			for ; s.isLoadRunning; g.sleep(g.drawDuration(0, s.maxRequestGap)) {
				g.runRequest()
			}
		})
	}
}

func (g *gateway) runRequest() {
	key := formatKey(g.random.IntN(1 + g.random.IntN(g.keyCount)))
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
	case draw < 70:
		g.deleteObject(key, model.LatestVersion)
	case draw < 82:
		listed := g.listObjects(g.isVersioned && g.drawChance(0.8))
		if len(listed) > 0 && g.isVersioned {
			entry := drawElement(&g.scheduler, listed...)
			g.deleteObject(entry.Key, entry.Version)
		}
	case object != nil:
		_ = g.readObject(object) // A fault may keep every replica out of reach.
	}
}

// resolveKey looks key up, and usually refreshes the map.
func (g *gateway) resolveKey(key string) (*model.Object, error) {
	base, epoch := g.placement, model.Epoch(0)
	if base != nil {
		epoch = base.Epoch()
	}
	results, state, err := g.QueryAll(context.Background(), []indexquery.Query{
		{Resolve: &indexquery.ResolveQuery{Bucket: bucketName, Key: key, IncludeConfig: true}}, {MapSince: &epoch},
	})
	if err != nil {
		return nil, err
	}
	object := results[0].Object
	if object != nil && object.IsDeleteMarker {
		object = nil
	}
	g.oracle.checkLookup(key, state.Index, object)
	g.bucket = results[0].Bucket.ID
	if base == nil {
		g.placement, err = ring.LoadMap(results[1].Map)
	} else if state.Epoch > epoch && !g.drawChance(g.oldMapRate) {
		g.placement, err = base.ApplyDelta(results[1].Map)
	}
	requireSuccess(err, "update the map")
	return object, nil
}

func (g *gateway) listObjects(hasAllVersions bool) []indexquery.ListedObject {
	query := &indexquery.ListObjectsQuery{Range: indexquery.ListRange{Bucket: g.bucket, Limit: model.MaxListCount}, AllVersions: hasAllVersions}
	results, state, err := g.QueryAll(context.Background(), []indexquery.Query{{ListObjects: query}})
	if err != nil || results[0].Error != nil {
		return nil
	}
	g.oracle.checkListing(state.Index, hasAllVersions, results[0].Objects.Objects)
	return results[0].Objects.Objects
}

func (g *gateway) deleteObject(key string, version model.VersionID) {
	request := g.beginMutation(key)
	command := &indexcmd.DeleteObject{Target: indexcmd.ObjectKey{Bucket: g.bucket, Key: key}, Version: version}
	_, err := g.commitCommand(indexcmd.Command{DeleteObject: command}, request)
	g.oracle.observeOutcome(request, err)
}

func (g *gateway) beginMutation(key string) *mutation {
	g.oracle.mutationCount++
	request := &mutation{key: key, invokedAt: g.now, abandonedAt: g.now + drawElement(&g.scheduler, 100*time.Millisecond, time.Second, time.Minute, time.Minute)}
	binary.BigEndian.PutUint64(request.tag[:], g.oracle.mutationCount)
	return request
}

func (g *gateway) putObject(key string, blobCount int) error {
	request := g.beginMutation(key)
	command := &indexcmd.PutObject{Bucket: g.bucket, Object: model.Object{Key: key, MD5: request.tag}}
	if blobCount > 1 {
		result, err := g.commitCommand(indexcmd.Command{CreateUpload: &indexcmd.CreateUpload{Bucket: g.bucket, Upload: model.Upload{Key: key, IsInternal: true}}}, nil)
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
		command.Object.Blobs, command.Object.Size = append(command.Object.Blobs, blob), command.Object.Size+int64(blob.Size)
		if g.drawChance(g.stallRate) {
			g.sleep(g.drawDuration(g.settings.GCGrace, 2*g.settings.GCGrace))
			// With a current state the batch passes, and only the blob's generation is too old.
			_, _ = g.resolveKey(key)
		}
		if len(command.Object.Blobs) == blobCount {
			command.Placement = placement
			_, err = g.commitCommand(indexcmd.Command{PutObject: command}, request)
			g.oracle.observeOutcome(request, err)
			return err
		}
		if _, err := g.commitCommand(indexcmd.Command{StageBlob: &indexcmd.StageBlob{Upload: upload, Blob: blob, Placement: placement}}, nil); err != nil {
			return err
		}
	}
}

// writeBlob sends random bytes to the owners of a writable partition.
func (g *gateway) writeBlob(key string) (model.BlobRef, *indexcmd.Placement, error) {
	data := make([]byte, minBlobBytes+g.random.IntN(maxBlobBytes-minBlobBytes))
	g.drawBytes(data)
	placement := g.placement
	writable := placement.ListWritablePartitions()
	for attempt := 0; attempt < maxWriteAttempts && len(writable) > 0; attempt++ {
		partition := placement.GetPartition(drawElement(&g.scheduler, writable...))
		var entropy [12]byte
		g.drawBytes(entropy[:])
		id := model.NewBlobID(g.state.Generation, partition.ID, placement.PartitionCount(), entropy)
		blob := blobstore.Blob{Ref: model.BlobRef{ID: id, Size: uint32(len(data)), CRC: model.ComputeCRC(data)}, Bucket: bucketName, Key: key, Data: data}
		g.oracle.contents[id] = data
		acks := g.writeReplicas(placement, partition, blob)
		if len(acks) == len(partition.Owners) || g.drawChance(g.partialWriteRate) {
			return blob.Ref, &indexcmd.Placement{Epoch: placement.Epoch(), Acks: acks}, nil
		}
	}
	return model.BlobRef{}, nil, model.Errorf(model.CodeUnavailable, "no partition took the write")
}

func (g *gateway) writeReplicas(placement *ring.Map, partition *ring.Partition, blob blobstore.Blob) []model.Ack {
	return await(g.process, func(complete func([]model.Ack)) {
		var acks []model.Ack
		pendingCount := len(partition.Owners)
		for _, owner := range partition.Owners {
			record := placement.GetNode(owner.Node)
			target := g.findDataNode(record.Address)
			startCall(g.process, target.host, attemptTimeout,
				func(respond func(model.Ack, error)) { target.running.handlePut(record.Disk, blob, respond) },
				func(received reply[model.Ack]) {
					if received.err == nil {
						acks = append(acks, received.response)
					}
					if pendingCount--; pendingCount == 0 {
						complete(acks)
					}
				})
		}
	})
}

func (g *gateway) readObject(object *model.Object) (err error) {
	placement := g.placement
	for _, blob := range object.Blobs {
		holders, _ := placement.AppendReadOrder(nil, placement.LocateBlob(blob.ID))
		var data []byte
		err = model.Errorf(model.CodeUnavailable, "the partition has no holder")
		for index := 0; index < len(holders) && err != nil; index++ {
			target := g.findDataNode(holders[index].Address)
			data, err = callHost(g.process, target.host, attemptTimeout, func(respond func([]byte, error)) {
				destination := make([]byte, blob.Size)
				respond(destination, target.running.store.Get(blob.ID, 0, destination))
			})
		}
		if err != nil {
			return err
		}
		if !bytes.Equal(data, g.oracle.contents[blob.ID]) {
			reportViolation("P3: a read of blob %s returned other bytes than were written", blob.ID)
		}
	}
	return nil
}
