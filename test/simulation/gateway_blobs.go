package simulation

import (
	"bytes"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/data/blobstore"
	"photostore/internal/gateway/dataclient"
)

// Blobs are small to keep a seed cheap, and large enough to be found by their content.
const minBlobBytes, maxBlobBytes = 16, 200

// refreshMap replaces the gateway's map by a current one.
func (g *gateway) refreshMap() error {
	for cached := g.cachedMap; ; {
		response, err := g.readIndex([]indexquery.Query{cached.BuildQuery()})
		if err != nil {
			return err
		}
		if response.IsUnstored {
			g.countPath(pathUnstoredMap)
		}
		cached, err = cached.ApplyResponse(response.ReadResponse)
		requireSuccess(err, "update the map")
		if cached.Map != nil {
			g.cachedMap = cached
			return nil
		}
	}
}

// blobWrite runs the production write plan, as dataclient.Client.WriteBlob does.
type blobWrite struct {
	*gateway
	plan            dataclient.WritePlan
	bucketName, key string
	data            []byte
	// first is the first attempt, with the acknowledgements that it has so far.
	first dataclient.StoredBlob
	// wake ends the task's wait.
	wake func(struct{})
}

// writeBlob stores random bytes.
func (g *gateway) writeBlob(key string) (model.BlobRef, *indexcmd.PlacementProof, error) {
	if g.hasStripes && g.drawChance(0.7) {
		return g.storeBytes(bucketName, key, g.drawLargeBlob())
	}
	data := make([]byte, minBlobBytes+g.random.IntN(maxBlobBytes-minBlobBytes))
	g.drawBytes(data)
	return g.storeBytes(bucketName, key, data)
}

// storeBytes returns, with probability partialWriteRate, an attempt that the plan has given up or hedged, which the
// index must refuse.
func (g *gateway) storeBytes(bucketName, key string, data []byte) (model.BlobRef, *indexcmd.PlacementProof, error) {
	blob := model.BlobRef{Size: uint32(len(data)), CRC: model.ComputeCRC(data)}
	w := &blobWrite{
		gateway: g, bucketName: bucketName, key: key, data: data,
		plan: g.selector.PlanWrite(g.now, blob), wake: func(struct{}) {},
	}
	for {
		step := w.plan.Advance(g.now, g.cachedMap.Map, g.GetState().Generation)
		isRepeated := len(step.Calls) > 0 && w.first.Ref.Size != 0
		for _, call := range step.Calls {
			w.sendCall(call)
		}
		switch {
		case step.Winner != nil:
			if step.Winner.Ref != w.first.Ref {
				g.countPath(pathLaterAttemptWon)
			}
			return step.Winner.Ref, &step.Winner.Placement, nil
		case step.Err != nil:
			return model.BlobRef{}, nil, step.Err
		case isRepeated && g.drawChance(g.partialWriteRate):
			return w.first.Ref, new(w.first.Placement), nil
		case step.NeedsMap:
			g.sleep(retryDelay)
			if err := g.refreshMap(); err != nil {
				return model.BlobRef{}, nil, model.Errorf(model.CodeUnavailable, "refresh the map: %v", err)
			}
		default:
			w.awaitOutcome(w.plan.GetWakeTime() - g.now)
		}
	}
}

func (w *blobWrite) awaitOutcome(timeout time.Duration) {
	await(w.process, func(complete func(struct{})) {
		w.wake = complete
		w.runAfter(max(timeout, 0), func() { complete(struct{}{}) })
	})
}

func (w *blobWrite) sendCall(call dataclient.WriteCall) {
	blob := blobstore.Blob{Ref: call.GetBlob(), Bucket: w.bucketName, Key: w.key, Data: w.data}
	if w.first.Ref.Size == 0 {
		w.first = dataclient.StoredBlob{
			Ref: blob.Ref, Placement: indexcmd.PlacementProof{Epoch: w.cachedMap.Map.GetEpoch()},
		}
	}
	w.oracle.contents[blob.Ref.ID] = w.data
	target := w.findDataNode(call.GetNode().Address)
	startCall(w.process, target.host, attemptTimeout,
		func(respond func(model.Ack, error)) { target.running.handlePut(call.GetNode().Disk, blob, respond) },
		func(received reply[model.Ack]) {
			if received.err == nil && blob.Ref == w.first.Ref {
				w.first.Placement.Acks = append(w.first.Placement.Acks, received.response)
			}
			if w.plan.RecordOutcome(w.now, call, received.response, received.err) {
				w.wake(struct{}{})
			}
		})
}

func (g *gateway) readObject(object *model.Object) (err error) {
	placementMap := g.cachedMap.Map
	for _, member := range object.Blobs {
		var blob model.BlobRef
		if blob, err = g.locateContent(member); err != nil {
			return err
		} else if blob != member {
			placementMap = g.cachedMap.Map
		}
		holders, _ := placementMap.AppendReadOrder(nil, placementMap.LocateBlob(blob.ID))
		var data []byte
		err = model.Errorf(model.CodeUnavailable, "the partition has no holder")
		for index := 0; index < len(holders) && err != nil; index++ {
			target := g.findDataNode(holders[index].Address)
			data, err = callHost(g.process, target.host, attemptTimeout, func(respond func([]byte, error)) {
				target.running.handleGet(blob, respond)
			})
		}
		if err != nil {
			return err
		}
		if !bytes.Equal(data, g.oracle.contents[member.ID]) {
			reportViolation("P3: a read of blob %s returned other bytes than were written", member.ID)
		}
	}
	return nil
}
