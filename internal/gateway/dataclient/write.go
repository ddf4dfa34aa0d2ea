package dataclient

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

const (
	// placementTimeout bounds the wait for a writable partition. It exceeds the time that the
	// controller takes to detect a failure and change owners.
	placementTimeout = 4 * time.Second
	// writeTimeout bounds the wait for acknowledgements.
	writeTimeout = 10 * time.Second

	// An owner is late after stragglerFactor times the latency of the fastest owner, and at least
	// minStragglerDelay. A saturated disk slows every owner, and so makes none of them late.
	stragglerFactor   = 3
	minStragglerDelay = 40 * time.Millisecond
	// If no owner answers, all are late after stragglerFactor times the typical latency, and at
	// least minUnansweredDelay.
	minUnansweredDelay = 120 * time.Millisecond
	// lateCheckInterval is how often a late attempt is considered for a hedge.
	lateCheckInterval = 20 * time.Millisecond

	// maxActiveAttempts bounds the copies of one blob in flight. Attempts that wait only for frozen
	// nodes may exceed it, because each can reveal just one of them. hasRoomFor bounds their calls.
	maxActiveAttempts = 3
	// maxOverloadedAttempts is how often data nodes may refuse a blob before the client is told to slow down.
	maxOverloadedAttempts = 2
)

// StoredBlob is a blob that is durable on all owners of its partition.
type StoredBlob struct {
	Ref       model.BlobRef
	Placement indexcmd.Placement
}

// writeAttempt sends a blob, under one ID, to the owners of one partition.
type writeAttempt struct {
	stored StoredBlob
	calls  []nodeCall
	// lateAt is when the attempt is next considered for a hedge.
	lateAt    time.Duration
	hasFailed bool
}

type writeOutcome struct {
	attempt *writeAttempt
	call    *nodeCall
	ack     model.Ack
	err     error
}

// blobWrite is the state of one WriteBlob call.
type blobWrite struct {
	client  *Client
	request wire.PutBlobRequest
	data    *buffer.Buffer
	// outcomes has room for every pending call, so that no callback blocks.
	outcomes        chan writeOutcome
	pendingCount    int
	active          []*writeAttempt
	failedNodes     []model.NodeID
	overloadedCount int
	lastErr         error
}

// WriteBlob stores data, which is not empty, on all owners of a writable partition (promise P1).
// When an owner fails or is late, it writes data again under a new ID, and the first attempt to
// complete wins. The other copies are orphans, which data nodes collect. bucket and key are stored
// with the blob (invariant I10). The caller keeps its reference to data and must not modify it.
func (c *Client) WriteBlob(ctx context.Context, bucket, key string, data *buffer.Buffer) (StoredBlob, error) {
	placement, err := c.getMap(ctx)
	if err != nil {
		return StoredBlob{}, err
	}
	write := &blobWrite{
		client: c, data: data,
		request:  wire.PutBlobRequest{CRC: model.ComputeCRC(data.Bytes), Bucket: bucket, Key: key},
		outcomes: make(chan writeOutcome, (maxActiveAttempts+1)*placement.ReplicaCount()),
	}
	startedAt := c.writes.getTime()
	timer := time.NewTimer(writeTimeout)
	defer timer.Stop()
	for {
		now := c.writes.getTime()
		if now-startedAt >= writeTimeout {
			return StoredBlob{}, model.Errorf(model.CodeUnavailable, "the data nodes did not store the blob within %s", writeTimeout)
		}
		if len(write.active) > 0 {
			write.hedgeIfLate(now)
		} else if err := write.startReplacement(ctx, startedAt+placementTimeout); err != nil {
			return StoredBlob{}, err
		}
		timer.Reset(write.active[len(write.active)-1].lateAt - c.writes.getTime())
		select {
		case outcome := <-write.outcomes:
			if write.recordOutcome(outcome) {
				return outcome.attempt.stored, nil
			}
		case <-timer.C:
		case <-ctx.Done():
			return StoredBlob{}, describeCancellation(ctx)
		}
	}
}

// startReplacement starts the first attempt, or the next one after all have failed.
func (w *blobWrite) startReplacement(ctx context.Context, deadline time.Duration) error {
	if w.overloadedCount >= maxOverloadedAttempts {
		return w.lastErr
	}
	placement := w.client.maps.GetMap()
	// Every node would refuse a stale generation, so that error requires a refresh.
	needsRefresh := model.CodeOf(w.lastErr) == model.CodeStalePlacement
	for excludedAt := w.client.writes.getTime(); ; needsRefresh = true {
		now := w.client.writes.getTime()
		if now >= deadline {
			return w.describeUnwritable(placement)
		}
		if needsRefresh {
			var err error
			if placement, err = w.client.refreshMapAfterDelay(ctx); err != nil {
				return err
			}
		}
		if now-excludedAt >= failurePenalty {
			w.failedNodes = nil // They may have restarted.
		}
		for len(w.outcomes) > 0 {
			w.recordOutcome(<-w.outcomes)
		}
		if partition, _ := w.client.choosePartition(placement, w.failedNodes); partition != nil && w.hasRoomFor(partition) {
			w.startAttempt(placement, partition)
			return nil
		}
		if needsRefresh && isOutOfSpace(placement) {
			return w.describeUnwritable(placement)
		}
	}
}

// isOutOfSpace reports whether full disks leave fewer than N nodes, which no change of owners can remedy.
func isOutOfSpace(placement *ring.Map) bool {
	var fullCount, otherCount int
	for node := range placement.Nodes() {
		if node.Health.IsFull {
			fullCount++
		} else if node.IsMember() || node.State == ring.NodeRetiring {
			otherCount++
		}
	}
	return fullCount > 0 && otherCount < placement.ReplicaCount()
}

func (w *blobWrite) describeUnwritable(placement *ring.Map) error {
	if w.lastErr != nil && !isOutOfSpace(placement) {
		return model.Errorf(model.CodeUnavailable, "no %d data nodes could store the blob: %v", placement.ReplicaCount(), w.lastErr)
	}
	var liveCount, fullCount int
	for node := range placement.Nodes() {
		if node.State == ring.NodeRetired {
			continue
		}
		if node.CanStore() {
			liveCount++
		} else if node.Health.IsFull && !node.Health.IsDown {
			fullCount++
		}
	}
	return model.Errorf(model.CodeUnavailable, "no partition is writable: a write needs %d data nodes, %d can store data and %d have a full disk",
		placement.ReplicaCount(), liveCount, fullCount)
}

// hedgeIfLate starts another attempt if the newest is late and other owners are healthy.
func (w *blobWrite) hedgeIfLate(now time.Duration) {
	newest := w.active[len(w.active)-1]
	if now < newest.lateAt {
		return
	}
	newest.lateAt = now + lateCheckInterval
	var lateNodes []model.NodeID
	isNodeFrozen := false
	for _, attempt := range w.active {
		for index := range attempt.calls {
			if call := &attempt.calls[index]; call.markLate() {
				lateNodes = append(lateNodes, call.node.ID)
				isNodeFrozen = isNodeFrozen || attempt == newest && len(attempt.stored.Placement.Acks) > 0 && call.isNodeSilent(now)
			}
		}
	}
	if len(lateNodes) == 0 || len(w.active) >= maxActiveAttempts && !isNodeFrozen {
		return
	}
	placement := w.client.maps.GetMap()
	partition, suspectCount := w.client.choosePartition(placement, lateNodes)
	if partition != nil && (suspectCount == 0 || isNodeFrozen) && w.hasRoomFor(partition) && w.client.writes.allowHedge(w.data.Len(), isNodeFrozen) {
		w.startAttempt(placement, partition)
	}
}

func (w *blobWrite) hasRoomFor(partition *ring.Partition) bool {
	return w.pendingCount+len(partition.Owners) <= cap(w.outcomes)
}

func (w *blobWrite) startAttempt(placement *ring.Map, partition *ring.Partition) {
	var entropy [12]byte
	rand.Read(entropy[:])
	tracker, size := w.client.writes, w.data.Len()
	now := tracker.getTime()
	w.request.ID = model.NewBlobID(w.client.maps.GetState().Generation, partition.ID, placement.PartitionCount(), entropy)
	attempt := &writeAttempt{
		stored: StoredBlob{
			Ref:       model.BlobRef{ID: w.request.ID, Size: uint32(size), CRC: w.request.CRC},
			Placement: indexcmd.Placement{Epoch: placement.Epoch(), Acks: make([]model.Ack, 0, len(partition.Owners))},
		},
		calls:  make([]nodeCall, len(partition.Owners)),
		lateAt: now + max(stragglerFactor*tracker.getTypicalLatency(size), minUnansweredDelay),
	}
	w.active = append(w.active, attempt)
	w.pendingCount += len(partition.Owners)
	outcomes := w.outcomes
	for index, owner := range partition.Owners {
		call, node := &attempt.calls[index], placement.GetNode(owner.Node)
		tracker.beginCall(call, node, now)
		w.request.DiskID = node.Disk
		wire.MethodPutBlob.WithLane(chooseLane(size)).Start(context.Background(), w.client.transport, node.Address, &w.request, w.data,
			func(response *wire.PutBlobResponse, _ *buffer.Buffer, err error) {
				tracker.endCall(call, err)
				outcome := writeOutcome{attempt: attempt, call: call, err: err}
				if err == nil {
					outcome.ack = response.Ack
				}
				outcomes <- outcome
			})
	}
}

// recordOutcome reports whether the outcome completes its attempt.
func (w *blobWrite) recordOutcome(outcome writeOutcome) bool {
	attempt := outcome.attempt
	w.pendingCount--
	if outcome.err != nil {
		w.recordFailure(outcome)
	}
	if attempt.hasFailed {
		return false
	}
	acks := &attempt.stored.Placement.Acks
	if len(*acks) == 0 {
		latency := w.client.writes.getTime() - outcome.call.startedAt
		w.client.writes.recordSuccess(w.data.Len(), latency)
		attempt.lateAt = outcome.call.startedAt + max(stragglerFactor*latency, minStragglerDelay)
	}
	*acks = append(*acks, outcome.ack)
	return len(*acks) == len(attempt.calls)
}

func (w *blobWrite) recordFailure(outcome writeOutcome) {
	if !concernsOnlyBlob(outcome.err) {
		w.failedNodes = append(w.failedNodes, outcome.call.node.ID)
	}
	if outcome.attempt.hasFailed {
		return
	}
	outcome.attempt.hasFailed = true
	w.active = slices.DeleteFunc(w.active, func(attempt *writeAttempt) bool { return attempt.hasFailed })
	w.lastErr = fmt.Errorf("%s: %w", outcome.call.node.Name, outcome.err)
	if model.CodeOf(outcome.err) == model.CodeOverloaded {
		w.overloadedCount++
	}
}
