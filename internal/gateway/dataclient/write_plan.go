package dataclient

import (
	"fmt"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// placementTimeout bounds the wait for a writable partition. It exceeds the time that the
	// controller takes to detect a failure and change owners.
	placementTimeout = 4 * time.Second

	// Before minWriteHedgeDelay, a sixth of the latency limit for a PUT, a late owner is only avoided by other
	// writes. A hedge would leave surplus copies on the fastest nodes for the grace period.
	minWriteHedgeDelay = 40 * time.Millisecond

	// maxActiveAttempts bounds the attempts of one blob in flight. maxBlockedAttempts applies instead
	// if the newest is blocked: each further one may select another node that is not detected yet.
	maxActiveAttempts  = 3
	maxBlockedAttempts = 16
	// maxOverloadedAttempts is how often data nodes may refuse a blob before the client is told to slow down.
	maxOverloadedAttempts = 2
)

// WritePlan decides where and when one blob is sent. It performs no I/O and reads no clock.
//
// The goal is an attempt that all N owners of one partition have acknowledged (promise P1), within
// a few times the usual latency even if an owner has stopped and the placement map does not show it yet. A
// blob's ID selects its partition, so the way around a node is another attempt under another ID.
// The first attempt to complete wins. The copies of the others are orphans, which data nodes collect.
//
// An attempt is in one of these states:
//
//   - Active: some owners have not answered. It can win until an owner fails.
//   - Late: active, and an owner is overdue or its disk has stalled. Another attempt starts beside it if
//     a partition without busy owners exists and the hedge budget allows, so saturation is not multiplied.
//   - Blocked: late, and an owner is down or hung. Another attempt starts regardless of the
//     budget, in any partition that avoids the late owners.
//   - Failed: an owner has returned an error. When no attempt is active, the next one starts at once,
//     and avoids the nodes that failed.
//
// For example, node C is frozen. Attempt 1 goes to A, B and C; A and B answer after the usual 5 ms. At 15 ms it
// is late, C becomes suspect for all writes, and attempt 2 goes to A, D and E. It wins at 20 ms. The
// call to C stays pending, and C stays suspect, until C answers or its connection is closed.
type WritePlan struct {
	selector         *NodeSelector
	blob             model.BlobRef
	startedAt        time.Duration
	isForRecoveryLog bool
	// clockOrigin is the wall clock at the time zero, in Unix time.
	clockOrigin time.Duration

	// active is in order of start, and has no failed attempt.
	active []*writeAttempt
	winner *writeAttempt

	failedNodes     []model.NodeID
	failedAt        time.Duration
	lastErr         error
	overloadedCount int
	// needsMap is set by an error that the next attempt would get too, unless the map is refreshed.
	needsMap     bool
	hasRefreshed bool
}

// StoredBlob is a blob that is durable on all owners of its partition.
type StoredBlob struct {
	Ref       model.BlobRef
	Placement indexcmd.PlacementProof
}

// writeAttempt sends a blob, under one ID, to the owners of one partition.
type writeAttempt struct {
	stored          StoredBlob
	calls           []nodeCall
	preferredReader model.NodeID
	// placementMap is the map from which the owners were drawn.
	placementMap *ring.Map
	// hedgeDeadline is when the attempt is next considered for a hedge.
	hedgeDeadline time.Duration
	hasFailed     bool
	// commitDelay is zero unless the attempt uses a slot.
	commitDelay time.Duration
}

// WriteStep is what a WritePlan needs done before it advances again. It asks for one thing. The
// zero value asks for a wait: until RecordOutcome returns true, or until GetWakeTime.
type WriteStep struct {
	// Winner and Err end the write.
	Winner *StoredBlob
	Err    error
	// Calls must be sent. They belong to one new attempt.
	Calls []WriteCall
	// NeedsMap asks for a short delay and a current map. With IsHeld, the delay may last until the map has changed or a
	// domain is no longer suspect.
	NeedsMap, IsHeld bool
}

// WriteCall sends the blob to one owner. Its end is passed to WritePlan.RecordOutcome.
type WriteCall struct {
	attempt *writeAttempt
	call    *nodeCall
}

// GetNode returns the call's destination.
func (c WriteCall) GetNode() *ring.Node { return c.call.node }

// GetBlob returns the blob, with the ID of the call's attempt.
func (c WriteCall) GetBlob() model.BlobRef { return c.attempt.stored.Ref }

// PlanWrite starts the plan for a blob that has a size and a CRC, and no ID yet.
func (s *NodeSelector) PlanWrite(now time.Duration, blob model.BlobRef) WritePlan {
	return WritePlan{selector: s, blob: blob, startedAt: now}
}

// Advance returns the next step. generation is the newest that the gateway knows (invariant I4).
func (p *WritePlan) Advance(now time.Duration, placementMap *ring.Map, generation model.Generation) WriteStep {
	switch {
	case p.winner != nil:
		return WriteStep{Winner: &p.winner.stored}
	case now-p.startedAt >= transferTimeout:
		return WriteStep{Err: model.Errorf(model.CodeUnavailable,
			"the data nodes did not store the blob within %s", transferTimeout)}
	case len(p.active) == 0:
		return p.planReplacement(now, placementMap, generation)
	}
	if partition := p.chooseHedge(now, placementMap); partition != nil {
		return WriteStep{Calls: p.addAttempt(now, placementMap, partition, generation)}
	}
	return WriteStep{}
}

// GetWakeTime requires an active attempt.
func (p *WritePlan) GetWakeTime() time.Duration { return p.active[len(p.active)-1].hedgeDeadline }

// planReplacement plans the first attempt, or the next one after all have failed.
func (p *WritePlan) planReplacement(now time.Duration, placementMap *ring.Map, generation model.Generation) WriteStep {
	if p.overloadedCount >= maxOverloadedAttempts {
		return WriteStep{Err: p.lastErr}
	}
	if now-p.startedAt >= placementTimeout {
		return WriteStep{Err: describeUnwritable(placementMap, p.lastErr)}
	}
	if now-p.failedAt >= failurePenalty {
		p.failedNodes = nil // They may have restarted.
	}
	if p.lastErr == nil {
		partition, delay := p.selector.chooseSlotPartition(now, p.clockOrigin+now, placementMap, p.blob.Size)
		if partition != nil {
			calls := p.addAttempt(now, placementMap, partition, generation)
			calls[0].attempt.commitDelay = delay
			return WriteStep{Calls: calls}
		}
	}
	if !p.needsMap {
		partition, _ := p.selector.choosePartition(now, placementMap, p.failedNodes)
		if partition == nil && p.isForRecoveryLog {
			partition = p.chooseFullPartition(placementMap)
		}
		if partition != nil {
			return WriteStep{Calls: p.addAttempt(now, placementMap, partition, generation)}
		}
		if p.hasRefreshed && isOutOfSpace(placementMap) {
			return WriteStep{Err: describeUnwritable(placementMap, p.lastErr)}
		}
		if p.hasRefreshed || p.selector.domains.hasProbe() {
			p.hasRefreshed = true
			return WriteStep{NeedsMap: true, IsHeld: true}
		}
	}
	p.needsMap, p.hasRefreshed = false, true
	return WriteStep{NeedsMap: true}
}

// chooseFullPartition returns a partition whose owners may take a blob into their reserve for the recovery log, or nil.
func (p *WritePlan) chooseFullPartition(placementMap *ring.Map) *ring.Partition {
	candidates := placementMap.ListFullPartitions(p.failedNodes)
	if len(candidates) == 0 {
		return nil
	}
	return candidates[p.selector.random.DrawIndex(len(candidates))]
}

// chooseHedge returns the partition for an attempt beside the active ones, or nil.
func (p *WritePlan) chooseHedge(now time.Duration, placementMap *ring.Map) *ring.Partition {
	newest := p.active[len(p.active)-1]
	if now < newest.hedgeDeadline {
		return nil
	}
	newest.hedgeDeadline = now + newest.calls[0].class.getCheckInterval()
	isBlocked := newest.isBlocked(now, placementMap)
	var lateNodes []model.NodeID
	isNewestLate := false
	for _, attempt := range p.active {
		for index := range attempt.calls {
			if call := &attempt.calls[index]; p.isCallLate(call, now) && p.selector.writes.markLate(call) {
				lateNodes, isNewestLate = append(lateNodes, call.node.ID), attempt == newest
			}
		}
	}
	attemptLimit := maxActiveAttempts
	if isBlocked {
		attemptLimit = maxBlockedAttempts
	}
	isOverloaded := p.overloadedCount >= maxOverloadedAttempts
	if !isNewestLate || isOverloaded || len(p.active) >= attemptLimit || now-p.startedAt < minWriteHedgeDelay {
		return nil
	}
	partition, penalty := p.selector.choosePartition(now, placementMap, lateNodes)
	isPromising := partition != nil && (penalty == 0 || isBlocked)
	if !isPromising || !p.selector.writes.allowHedge(newest.calls[0].class, isBlocked) {
		return nil
	}
	return partition
}

// isCallLate reports whether call is overdue, or its disk has stalled. A short silence or a long queue alone is
// normal: a commit may wait for further writes, and a busy disk has a long queue.
func (p *WritePlan) isCallLate(call *nodeCall, now time.Duration) bool {
	stallDelay := p.selector.getStallDelay()
	if !call.health.disk.mayExceed(now, stallDelay) {
		if call.mayWaitForLogSpace(now) {
			return false
		}
		stallDelay = max(stallDelay, hungFactor*call.class.latency.Get())
	}
	return call.health.isSilentFor(now, stallDelay) || now-call.startedAt >= call.lateDelay
}

// isBlocked reports whether an unfinished call goes to a node that is down or hung.
func (a *writeAttempt) isBlocked(now time.Duration, placementMap *ring.Map) bool {
	for index := range a.calls {
		call := &a.calls[index]
		current := placementMap.GetNode(call.node.ID)
		isDown := current == nil || current.Health.IsDown
		if !call.isFinished() && (isDown || call.health.isSilentFor(now, call.class.getLateDelay())) {
			return true
		}
	}
	return false
}

func (p *WritePlan) addAttempt(
	now time.Duration, placementMap *ring.Map, partition *ring.Partition, generation model.Generation,
) []WriteCall {
	var entropy [12]byte
	p.selector.random.FillBytes(entropy[:])
	tracker := p.selector.writes
	attempt := &writeAttempt{
		stored: StoredBlob{
			Ref: p.blob,
			Placement: indexcmd.PlacementProof{
				Epoch: placementMap.GetEpoch(), Acks: make([]model.Ack, 0, len(partition.Owners)),
			},
		},
		calls:         make([]nodeCall, len(partition.Owners)),
		hedgeDeadline: now + tracker.getSizeClass(int(p.blob.Size)).getCheckInterval(),
	}
	id := model.NewBlobID(generation, partition.ID, placementMap.GetPartitionCount(), entropy)
	attempt.stored.Ref.ID = p.selector.run.addBlob(placementMap, id, p.blob.Size)
	if p.isForRecoveryLog {
		attempt.stored.Ref.ID = attempt.stored.Ref.ID.MarkForRecoveryLog()
	}
	p.selector.recordPlacement(placementMap, partition, p.blob.Size)
	attempt.preferredReader, attempt.placementMap = placementMap.GetPreferredReader(attempt.stored.Ref.ID), placementMap
	calls := make([]WriteCall, len(partition.Owners))
	for index, owner := range partition.Owners {
		calls[index] = WriteCall{attempt, &attempt.calls[index]}
		attempt.calls[index].domain = p.selector.domains.getHealth(placementMap, owner.Node)
		tracker.beginCall(&attempt.calls[index], placementMap.GetNode(owner.Node), int(p.blob.Size), now)
	}
	p.active = append(p.active, attempt)
	return calls
}

// RecordOutcome takes the end of a call, and reports whether the plan must advance.
func (p *WritePlan) RecordOutcome(now time.Duration, ended WriteCall, ack model.Ack, err error) bool {
	attempt, call := ended.attempt, ended.call
	if err == nil && ack.Node == call.node.ID && ack.Incarnation < call.node.Incarnation {
		// The index would reject this acknowledgement (invariant I1), and the node's next ones too.
		err = model.Errorf(model.CodeUnavailable, "the acknowledgement has incarnation %d, expected %d",
			ack.Incarnation, call.node.Incarnation)
	}
	if err == nil && !call.mayWaitForLogSpace(now) {
		call.health.writeLatency.addSample(now, now-call.startedAt, call.precedingCount)
	}
	p.selector.writes.endCall(call, now, err)
	if err != nil {
		return p.recordFailure(now, attempt, call.node, err)
	}
	if attempt.hasFailed || p.winner != nil {
		return false
	}
	proof := &attempt.stored.Placement
	if len(proof.Acks) == 0 {
		p.selector.fastestAckLatency.AddSample(now - call.startedAt)
	}
	proof.Acks = append(proof.Acks, ack)
	if len(proof.Acks) == len(attempt.calls) {
		p.winner = attempt
		call.class.latency.AddSample(now - call.startedAt)
		call.class.hedgeBudget.RecordRequest()
	}
	return p.winner != nil
}

func (p *WritePlan) recordFailure(now time.Duration, attempt *writeAttempt, node *ring.Node, err error) bool {
	if !isBlobLevelError(err) {
		p.failedNodes, p.failedAt = append(p.failedNodes, node.ID), now
	}
	if attempt.hasFailed {
		return false
	}
	attempt.hasFailed = true
	p.active = slices.DeleteFunc(p.active, func(attempt *writeAttempt) bool { return attempt.hasFailed })
	p.lastErr, p.needsMap = fmt.Errorf("%s: %w", node.Name, err), isBlobLevelError(err)
	if model.CodeOf(err) == model.CodeOverloaded {
		p.overloadedCount++
	}
	return true
}

// isOutOfSpace reports whether full disks leave fewer than N nodes, which no change of owners can remedy.
func isOutOfSpace(placementMap *ring.Map) bool {
	var fullCount, otherCount int
	for node := range placementMap.Nodes() {
		if node.Health.IsFull {
			fullCount++
		} else if node.IsMember() || node.State == ring.NodeRetiring {
			otherCount++
		}
	}
	return fullCount > 0 && otherCount < placementMap.GetReplicaCount()
}

// describeUnwritable explains why no attempt could be planned. lastErr may be nil.
func describeUnwritable(placementMap *ring.Map, lastErr error) error {
	if lastErr != nil && !isOutOfSpace(placementMap) {
		return model.Errorf(model.CodeUnavailable, "no %d data nodes could store the blob: %v",
			placementMap.GetReplicaCount(), lastErr)
	}
	var liveCount, fullCount int
	for node := range placementMap.Nodes() {
		if node.State == ring.NodeRetired {
			continue
		}
		if node.CanStore() {
			liveCount++
		} else if node.Health.IsFull && !node.Health.IsDown {
			fullCount++
		}
	}
	return model.Errorf(model.CodeUnavailable,
		"no partition is writable: a write needs %d data nodes, %d can store data and %d have a full disk",
		placementMap.GetReplicaCount(), liveCount, fullCount)
}
