package dataclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/hedge"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/requesttrace"
)

// Label identifies the object to which a blob belongs.
type Label struct {
	Bucket, Key string
	// Descriptor is empty unless the blob is sealed.
	Descriptor []byte
	// CRC, unless nil, is that of the blob. It saves a pass over the bytes.
	CRC *uint32
}

// blobWrite is the hedge.Plan that runs a WritePlan on the network. An outcome is the winner, or nil
// if the plan must advance or rerouted has a call.
type blobWrite struct {
	ctx     context.Context
	client  *Client
	request wire.PutBlobRequest
	data    *buffer.Buffer
	// payloadTag is set if data bypasses TLS.
	payloadTag *rpc.PayloadTag
	// sentCalls and linkPermit are used only by the caller of WriteBlob.
	sentCalls  []*nodeCall
	linkPermit admission.Permit

	// mutex guards the fields below, which the calls' completions change.
	mutex sync.Mutex
	plan  WritePlan
	// rerouted has the calls that must be sent again, through a relay. A put is idempotent.
	rerouted   []WriteCall
	isFinished bool
}

// WriteBlob stores data, which is not empty, on all owners of a writable partition (promise P1).
// WritePlan explains how. label is stored with the blob (invariant I10). The caller keeps
// its reference to data and must not modify it.
func (c *Client) WriteBlob(ctx context.Context, label Label, data *buffer.Buffer) (StoredBlob, error) {
	if _, err := c.getMap(ctx); err != nil {
		return StoredBlob{}, err
	}
	slot := admission.GetSlot(ctx)
	slot.BeginWait()
	defer slot.EndWait()
	permit, err := c.link.writes.acquireForTransfer(ctx, data.Len())
	if err != nil {
		return StoredBlob{}, err
	}
	blob := model.BlobRef{Size: uint32(data.Len())}
	if label.CRC != nil {
		blob.CRC = *label.CRC
	} else {
		blob.CRC = model.ComputeCRC(data.Bytes)
	}
	write := &blobWrite{
		ctx:     ctx,
		client:  c,
		request: wire.PutBlobRequest{CRC: blob.CRC, Bucket: label.Bucket, Key: label.Key, Descriptor: label.Descriptor},
		data:    data,
		plan:    c.PlanWrite(c.getTime(), blob),

		linkPermit: permit,
	}
	defer write.linkPermit.Release()
	write.plan.clockOrigin = time.Duration(time.Now().UnixNano()) - write.plan.startedAt
	write.plan.isForRecoveryLog = label.Bucket == recoverylog.BlobBucket
	// A small payload shares its TLS record and its system call with others, which saves more.
	if isSealed := len(label.Descriptor) > 0; isSealed && data.Len() >= wire.BulkPayloadSize {
		write.payloadTag = rpc.GeneratePayloadTag(data.Bytes)
	}
	defer write.finish()
	winner, err := c.writeRunner.Run(ctx, write)
	if err != nil {
		return StoredBlob{}, describeRunError(ctx, err)
	}
	c.link.recordWrite(ctx, data.Len())
	return *winner, nil
}

func (w *blobWrite) StartAttempts(reporter hedge.Reporter[*StoredBlob], _ bool) (time.Duration, error) {
	for {
		wakeCount, placementMap := w.client.heldWrites.wakeCount.Load(), w.client.maps.GetMap()
		step, unsent, delay := w.advancePlan(placementMap)
		for _, pending := range unsent {
			w.sendCall(reporter, pending)
		}
		if step.Winner != nil {
			reporter.Report(step.Winner) // Its last call may not have reported it yet.
		}
		if !step.NeedsMap {
			return delay, step.Err
		}
		var err error
		if step.IsHeld {
			err = w.holdWithoutPermit(wakeCount, placementMap)
		} else {
			_, err = w.client.refreshMapAfterDelay(w.ctx)
		}
		if err != nil {
			return 0, err
		}
	}
}

// holdWithoutPermit leaves the link to other requests, because a held write has no bytes in flight.
func (w *blobWrite) holdWithoutPermit(wakeCount uint64, placementMap *ring.Map) (err error) {
	w.linkPermit.Release()
	if err = w.client.holdWrite(w.ctx, wakeCount, placementMap); err == nil {
		w.linkPermit, err = w.client.link.writes.acquireForTransfer(w.ctx, w.data.Len())
	}
	return err
}

func (*blobWrite) AcceptOutcome(winner *StoredBlob) bool { return winner != nil }

// advancePlan returns the plan's next step, the calls to send, and the longest wait after them.
func (w *blobWrite) advancePlan(placementMap *ring.Map) (step WriteStep, unsent []WriteCall, delay time.Duration) {
	generation := w.client.maps.GetState().Generation
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.client.getTime()
	step = w.plan.Advance(now, placementMap, generation)
	unsent, w.rerouted = append(step.Calls, w.rerouted...), nil
	if len(w.plan.active) > 0 {
		delay = w.plan.GetWakeTime() - now
	}
	return step, unsent, delay
}

func (w *blobWrite) sendCall(reporter hedge.Reporter[*StoredBlob], pending WriteCall) {
	node := pending.GetNode()
	w.request.ID, w.request.DiskID = pending.GetBlob().ID, node.Disk
	w.request.IsPreferredReader = node.ID == pending.attempt.preferredReader
	w.request.CommitDelay = pending.attempt.commitDelay
	w.request.MayUseUploadLog = w.client.maps.GetState().Format >= model.Format5 &&
		mayUseUploadLog(pending.attempt.placementMap, w.request.ID, node.ID)
	if w.client.zone.IsRemote(node) {
		w.client.crossZoneWrites.Add(float64(w.data.Len()))
	}
	method := adaptMethod(wire.MethodPutBlob, w.data.Len()).WithTLSBypass(w.payloadTag).
		WithDeadline(w.client.origin.Add(w.plan.startedAt + transferTimeout)).
		WithQueueTimeResult(&pending.call.queueTime)
	pending.call.sent = method.Start(context.Background(), w.client.transport, node.Address, &w.request, w.data,
		func(response *wire.PutBlobResponse, _ *buffer.Buffer, err error) {
			if winner, mustAdvance := w.completeCall(pending, response, err); mustAdvance {
				reporter.Report(winner)
			}
		})
	w.sentCalls = append(w.sentCalls, pending.call)
}

func (w *blobWrite) completeCall(
	completed WriteCall, response *wire.PutBlobResponse, err error,
) (winner *StoredBlob, mustAdvance bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if errors.Is(err, rpc.ErrRerouted) && !w.isFinished {
		w.rerouted = append(w.rerouted, completed)
		return nil, true
	}
	if !w.isFinished {
		w.traceCall(completed.call)
	}
	var ack model.Ack
	if err == nil {
		ack = response.Ack
		w.client.RecordSlotRequest(response.NeedsWriteSlots)
		if response.HasFullLog {
			completed.RecordFullLog(w.client.getTime())
		}
	}
	mustAdvance = w.plan.RecordOutcome(w.client.getTime(), completed, ack, err)
	if w.plan.winner != nil {
		winner = &w.plan.winner.stored
	}
	return winner, mustAdvance
}

// finish cancels the pending calls, so that no disk writes them and no send queue keeps the blob's
// buffer after its transfer has ended (I9).
func (w *blobWrite) finish() {
	w.mutex.Lock()
	w.isFinished = true
	rerouted := w.rerouted
	isComplete := w.plan.winner != nil && len(w.sentCalls) == len(w.plan.winner.calls)
	w.mutex.Unlock()
	if isComplete {
		return
	}
	for _, pending := range rerouted {
		w.completeCall(pending, nil, rpc.ErrRerouted)
	}
	for _, call := range w.sentCalls {
		if !call.isFinished() {
			w.traceCall(call)
		}
		call.cancelIfPending()
	}
}

func (w *blobWrite) traceCall(call *nodeCall) {
	requesttrace.GetTrace(w.ctx).RecordDataNode(call.node.Name, w.client.getTime()-call.startedAt)
}
