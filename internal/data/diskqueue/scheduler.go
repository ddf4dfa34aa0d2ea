// Package diskqueue orders all I/O of one disk.
//
// The unit of cost is disk time, which is learned from completions, so the same constants serve an SSD and a
// hard disk. The durations in this package are goals for the clients' latency, and describe no device.
//
// The device gets only as much work as it needs to stay busy. The next operation is, in this order:
//
//  1. A commit, or an operation whose class would otherwise fall below its floor. Only the client reads
//     that arrived before it became due precede it, and only while they are few.
//  2. The oldest client read. A read is refused or dropped if it would finish after its caller has left.
//  3. The oldest operation of the first other class that has one, once the device is nearly idle. contention.go has
//     an exception.
//
// For example, a repair read of 20 ms has a floor of a tenth. It starts when no client read waits, or else
// 180 ms after the previous one has finished. journal/disk-queue.md has the measurements.
package diskqueue

import (
	"math"
	"time"

	"photostore/internal/cluster/model"
)

const (
	// readWindow is the work in the device below which a client read joins it. The device can reorder
	// that work, but it can no longer be cancelled or overtaken.
	readWindow = 10 * time.Millisecond
	// Between commits, the window grows with the waiting reads up to maxReadWindow, so that the device can
	// shorten its seeks.
	maxReadWindow = 50 * time.Millisecond
	// maxShortQueueTime is the cost of the waiting reads above which they have missed their latency goal anyway.
	maxShortQueueTime = 50 * time.Millisecond
	// maxCommitYieldTime bounds the time for which later reads overtake an operation of a commit.
	maxCommitYieldTime = 15 * time.Millisecond
	// hangTimeout is the time without progress after which other operations no longer hold reads back.
	hangTimeout = time.Second
	// negligibleDelay is a wait that no client notices.
	negligibleDelay = 2 * time.Millisecond
	// maxActiveOperations bounds the threads that block in the kernel.
	maxActiveOperations = 32
)

// The reasons for which a client's read is not served. The caller tries another replica.
var (
	// ErrRedirected is no failure: the wait exceeds Operation.MaxQueueTime.
	ErrRedirected   = model.Errorf(model.CodeOverloaded, "another replica has a shorter queue")
	errQueueTooLong = model.Errorf(model.CodeOverloaded, "the disk's queue is longer than the caller waits")
	errCallerLeft   = model.Errorf(model.CodeOverloaded, "the read was canceled or timed out in the disk's queue")
)

// Scheduler decides when each operation starts. It has no clock, lock or I/O: every method takes the time
// since an arbitrary origin. Queue runs it in a process, and the simulation on a model of a disk.
type Scheduler struct {
	models  [kindCount]costModel
	waiting [classCount]operationList
	// servedAt holds, for each class, the expected end of the operation that it started last.
	servedAt [classCount]time.Duration

	// The active operations are those in the device. progressAt is the time of the last completion, or
	// of the start that ended an idle period.
	activeCount, activeReadCount           int
	activeCost, activeReadCost, progressAt time.Duration
	lastStartedKind                        Kind
	// othersProgressAt is progressAt for the operations other than client reads.
	othersProgressAt time.Duration

	// queuedWriteBytes is the size of the clients' writes that are not yet part of an operation.
	queuedWriteBytes int64
	// excessLoggedBytes is the backlog of the upload log above pressurePercent of its size.
	excessLoggedBytes int64
	// isCommitDelayed means that those writes wait for further ones, so that a read would not delay them.
	isCommitDelayed bool
	// commitsAtOnce is set by Queue.DisableCommitDelay.
	commitsAtOnce bool

	load   loadMeter
	health healthMeter
	limit  operationLimit
}

// NewScheduler returns the scheduler of an idle disk of unknown speed.
func NewScheduler() *Scheduler {
	s := &Scheduler{}
	for kind := range s.models {
		s.models[kind] = newCostModel()
	}
	return s
}

// EstimateCost returns the disk time of one operation.
func (s *Scheduler) EstimateCost(kind Kind, bytes int64) time.Duration {
	return s.models[kind].estimateCost(bytes)
}

// backlog is the work with which a new client read competes.
type backlog struct {
	// activeUntil is the expected end of the active operations, or zero if there is none.
	activeUntil, waitingCost time.Duration
}

// getQueueTime expects an overdue device to need as long again, so a stalled disk shows a growing queue.
func (b backlog) getQueueTime(now time.Duration) time.Duration {
	if b.activeUntil == 0 {
		return b.waitingCost
	}
	return (b.activeUntil - now).Abs() + b.waitingCost
}

func (s *Scheduler) getBacklog() backlog {
	result := backlog{waitingCost: s.waiting[ClientRead].cost + s.health.getExcessReadTime()}
	if s.activeCount == 0 {
		return result
	}
	result.activeUntil = s.progressAt + s.activeCost
	if !s.isCommitDeferred() {
		result.waitingCost += s.waiting[Commit].cost
	}
	result.waitingCost += s.getWriteBacklogCost()
	for class := Urgent; class < classCount; class++ {
		first := s.waiting[class].getFirst()
		if first != nil && s.getDueTime(first) <= result.activeUntil {
			result.waitingCost += first.cost
		}
	}
	return result
}

// getWriteBacklogCost sends reads to other replicas while writes wait here, because a read would delay them.
// They count half, since the read would overtake most of them.
func (s *Scheduler) getWriteBacklogCost() time.Duration {
	if s.isCommitDelayed {
		return s.getLogPressureCost()
	}
	return s.models[Write].estimateTransferTime(s.queuedWriteBytes)/2 + s.getLogPressureCost()
}

// GetQueueTime returns the expected wait of a client read that arrives now, plus getWriteBacklogCost.
func (s *Scheduler) GetQueueTime(now time.Duration) time.Duration {
	return s.getBacklog().getQueueTime(now)
}

// SubmitOperation queues operation. It may call OnDispatch of any operation before it returns.
func (s *Scheduler) SubmitOperation(now time.Duration, operation *Operation) {
	operation.cost, operation.submittedAt = s.EstimateCost(operation.Kind, operation.Bytes), now
	if err := s.checkAdmission(now, operation); err != nil {
		operation.OnDispatch(err)
	} else {
		s.waiting[operation.Class].push(operation)
	}
	s.dispatchOperations(now)
}

func (s *Scheduler) checkAdmission(now time.Duration, operation *Operation) error {
	if operation.Class != ClientRead {
		return nil
	}
	queueTime, queuedCount := s.GetQueueTime(now), len(s.waiting[ClientRead].operations)
	// The other classes may take half of the disk's time while the read waits.
	waitTime := 2 * (queueTime - s.getWriteBacklogCost())
	isLate := operation.Timeout != 0 && waitTime+operation.cost > operation.Timeout
	// The first read is always admitted, or a wrong estimate would never be corrected.
	isFirst := queuedCount+s.activeReadCount == 0
	switch {
	case operation.MaxQueueTime > 0 && queueTime > operation.MaxQueueTime:
		return ErrRedirected
	case isLate && !isFirst:
		return errQueueTooLong
	}
	return nil
}

// CompleteOperation records the end of a dispatched operation, and dispatches further ones.
//
// The operation is charged the time since the previous completion. That is its service time on a device
// that serves one request at a time, and its share of the busy time on any other.
func (s *Scheduler) CompleteOperation(now time.Duration, operation *Operation) {
	diskTime := now - s.progressAt
	s.progressAt = now
	s.models[operation.Kind].addSample(operation.Bytes, diskTime)
	s.load.addDiskTime(now, operation, diskTime)
	s.health.addCompletion(operation, diskTime)
	s.limit.addCompletion(now, operation, diskTime)
	s.WithdrawOperation(now, operation)
}

// WithdrawOperation is CompleteOperation for a dispatched operation that has performed no I/O.
func (s *Scheduler) WithdrawOperation(now time.Duration, operation *Operation) {
	s.activeCount, s.activeCost = s.activeCount-1, s.activeCost-operation.cost
	if operation.Class == ClientRead {
		s.activeReadCount, s.activeReadCost = s.activeReadCount-1, s.activeReadCost-operation.cost
	} else {
		s.othersProgressAt = now
	}
	s.dispatchOperations(now)
}

func (s *Scheduler) dispatchOperations(now time.Duration) {
	for {
		s.dropAbandonedReads(now)
		class, isFound := s.selectClass(now)
		if !isFound {
			return
		}
		s.startOperation(now, s.waiting[class].popFirst())
	}
}

func (s *Scheduler) startOperation(now time.Duration, operation *Operation) {
	if s.activeCount == 0 {
		s.progressAt = now
	}
	if operation.Class == ClientRead {
		s.activeReadCount, s.activeReadCost = s.activeReadCount+1, s.activeReadCost+operation.cost
	} else if s.activeCount == s.activeReadCount {
		s.othersProgressAt = now
	}
	s.activeCount, s.activeCost = s.activeCount+1, s.activeCost+operation.cost
	s.servedAt[operation.Class], s.lastStartedKind = now+operation.cost, operation.Kind
	operation.OnDispatch(nil)
}

// dropAbandonedReads drops reads until the first one has a caller that will still wait for its result.
func (s *Scheduler) dropAbandonedReads(now time.Duration) {
	reads := &s.waiting[ClientRead]
	for read := reads.getFirst(); read != nil; read = reads.getFirst() {
		finishAt := now
		if s.activeReadCount > 0 {
			finishAt += s.activeCost + read.cost
		}
		isLate := read.Timeout != 0 && finishAt > read.submittedAt+read.Timeout
		if !isLate && (read.Caller == nil || !read.Caller.IsCanceled()) {
			return
		}
		reads.popFirst().OnDispatch(errCallerLeft)
	}
}

// selectClass returns the class whose first operation starts now.
func (s *Scheduler) selectClass(now time.Duration) (_ Class, isFound bool) {
	if s.getOthersStallTime(now) > hangTimeout {
		hasRoom := s.activeReadCost < readWindow && s.activeReadCount < maxActiveOperations
		return ClientRead, hasRoom && s.waiting[ClientRead].getFirst() != nil
	}
	lookaheadAt := s.getLookaheadTime()
	isEndingSoon := lookaheadAt != 0 && now >= lookaheadAt
	isWindowFull := s.activeCost >= s.getWindow(now) || s.activeCount >= maxActiveOperations
	if isWindowFull && !isEndingSoon {
		return 0, false
	}
	// In a short queue, a read is not overtaken by work that became due after it was admitted.
	dueBefore := now
	if reads := &s.waiting[ClientRead]; reads.getFirst() != nil && reads.cost < maxShortQueueTime {
		dueBefore = reads.getFirst().submittedAt
	}
	for class := Commit; class < classCount; class++ {
		if first := s.waiting[class].getFirst(); first != nil && s.getDueTime(first) <= dueBefore {
			return class, class == Commit || !isWindowFull
		}
	}
	for class := range classCount {
		if s.waiting[class].getFirst() != nil {
			return class, class == ClientRead || (class == Commit && isEndingSoon) ||
				(s.activeCost < negligibleDelay && (class == Commit || s.mayUseIdleTime(now, class)))
		}
	}
	return 0, false
}

// isLongCommitImminent reports whether the device is idle only because the commit of a backlog has yet to be
// submitted. Any later event ends this state, also if that commit never comes.
func (s *Scheduler) isLongCommitImminent(now time.Duration) bool {
	return s.commitsAtOnce && now == s.othersProgressAt &&
		(s.excessLoggedBytes > 0 || s.models[Write].estimateTransferTime(s.queuedWriteBytes) > runTime/2)
}

// getOthersStallTime returns for how long operations other than client reads have been active without a completion.
func (s *Scheduler) getOthersStallTime(now time.Duration) time.Duration {
	if s.activeCount == s.activeReadCount {
		return 0
	}
	return now - s.othersProgressAt
}

// getWindow returns the work in the device from which nothing more starts. It exceeds readWindow only for
// a backlog of reads, and only until other work is due.
func (s *Scheduler) getWindow(now time.Duration) time.Duration {
	if s.activeCount > s.activeReadCount || now < s.servedAt[Commit]+readWindow {
		return readWindow
	}
	window := min(s.waiting[ClientRead].cost, maxReadWindow)
	for class := Commit; class < classCount; class++ {
		if first := s.waiting[class].getFirst(); first != nil {
			window = min(window, s.getDueTime(first)-now)
		}
	}
	return max(window, readWindow)
}

// getDueTime returns when the first operation of a class must start, for the class to get its floor.
func (s *Scheduler) getDueTime(first *Operation) time.Duration {
	if first.Class == Commit && s.isCommitDeferred() {
		return first.submittedAt + maxDeferredYieldTime
	}
	// A commit has already waited for further writes. It yields briefly, because a GET has the lower latency limit,
	// and beyond that only to a backlog of reads, down to its floor.
	exceedsFloor := s.exceedsFloor(first.Class)
	if first.Class == Commit && (!exceedsFloor || s.waiting[ClientRead].cost < maxShortQueueTime) {
		if first.HasWaited {
			return first.submittedAt
		}
		yieldTime := min(s.EstimateCost(Sync, 0), maxCommitYieldTime)
		if s.commitsAtOnce {
			yieldTime *= 2 // Its writes have spent none of their time on a delay.
		}
		return first.submittedAt + yieldTime
	}
	if first.Class != Commit && exceedsFloor {
		return math.MaxInt64
	}
	return max(first.submittedAt, s.servedAt[first.Class]) + first.cost*(floorDivisors[first.Class]-1)
}
