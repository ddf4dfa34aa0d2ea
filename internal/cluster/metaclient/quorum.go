package metaclient

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/quorumread"
)

const (
	// A round is left to ReadIndex after roundTimeoutFactor times its usual latency, and at least
	// minRoundTimeout. That is long, so that a saturated group does not get every lookup twice.
	roundTimeoutFactor = 4
	minRoundTimeout    = 250 * time.Millisecond
)

// quorumReader runs the rounds of package quorumread in the Environment.
//
// It has no goroutine. One round is sent at a time while rounds return quickly, which makes them as
// large as the load allows and adds no delay to an idle client. Whoever ends that wait sends the
// next: a lookup that finds no round in flight, the response that completes a majority, or a timer.
type quorumReader struct {
	core   *Core
	origin time.Time
	// confirmedAt is a value of getTime.
	confirmedAt atomic.Int64

	mutex   sync.Mutex
	tracker quorumread.Tracker
	// queue has the rounds that were not sent. Only the last can have room.
	queue []*lookupRound
	// openLookups has the lookups of the last round of queue, if there is one.
	openLookups map[indexquery.ResolveQuery]*PendingLookup
	// expectedLookupCount is the capacity of a new round. It follows the larger of the recent rounds.
	expectedLookupCount int
	// inFlightCount counts the rounds that wait for a majority. The newest was sent at sentAt.
	inFlightCount int
	sentAt        time.Duration
	// overlapTimer is armed while isOverlapPending.
	overlapTimer     Timer
	isOverlapPending bool
	// work is empty outside update. A local variable would escape to the heap for each lookup.
	work pendingWork
}

// lookupRound is a set of distinct lookups. Its fields belong to quorumReader.mutex.
type lookupRound struct {
	queries []indexquery.ResolveQuery
	waiters []*PendingLookup

	round  *quorumread.Round
	sentAt time.Duration
	// timer first starts the hedge, and then abandons the round.
	timer      Timer
	isInFlight bool
}

func newLookupRound(capacity int) *lookupRound {
	return &lookupRound{
		queries: make([]indexquery.ResolveQuery, 0, capacity), waiters: make([]*PendingLookup, 0, capacity),
	}
}

// PendingLookup is shared by the equal lookups of a round. outcome is set before done ends.
type PendingLookup struct {
	done    sync.WaitGroup
	isDone  atomic.Bool
	outcome quorumread.Outcome
}

// IsDone reports whether the lookup is decided, for an Environment that cannot block on done.
func (l *PendingLookup) IsDone() bool { return l.isDone.Load() }

// pendingWork is what must be done after quorumReader.mutex is released.
type pendingWork struct {
	calls   []roundCall
	decided []*PendingLookup
}

type roundCall struct {
	round *lookupRound
	call  *quorumread.Call
}

func newQuorumReader(core *Core) *quorumReader {
	r := &quorumReader{
		core: core, origin: core.environment.ReadMonotonicClock(),
		openLookups: map[indexquery.ResolveQuery]*PendingLookup{},
	}
	r.overlapTimer = core.environment.StartTimer(time.Hour, r.endOverlapDelay)
	r.overlapTimer.Stop()
	return r
}

// getConfirmationAge returns the time since a majority last responded.
func (r *quorumReader) getConfirmationAge() time.Duration {
	return r.getTime() - time.Duration(r.confirmedAt.Load())
}

func (r *quorumReader) getTime() time.Duration {
	return r.core.environment.ReadMonotonicClock().Sub(r.origin)
}

// startLookup adds query to a round that has not been sent. It returns nil if too many wait.
func (r *quorumReader) startLookup(query indexquery.ResolveQuery) (waiter *PendingLookup) {
	r.update(func(*pendingWork) {
		if len(r.queue) == 0 || len(r.queue[len(r.queue)-1].queries) == maxLookupsPerBatch {
			if len(r.queue) == maxQueuedBatches {
				return
			}
			r.queue = append(r.queue, newLookupRound(r.expectedLookupCount))
			clear(r.openLookups)
		}
		open := r.queue[len(r.queue)-1]
		waiter = r.openLookups[query]
		if waiter == nil {
			waiter = &PendingLookup{}
			waiter.done.Add(1)
			r.openLookups[query] = waiter
			open.queries, open.waiters = append(open.queries, query), append(open.waiters, waiter)
		}
	})
	return waiter
}

// update runs change under the mutex, and then sends the rounds that are due.
func (r *quorumReader) update(change func(*pendingWork)) {
	r.mutex.Lock()
	change(&r.work)
	r.startDueRounds(&r.work)
	work := r.work
	r.work = pendingWork{}
	r.mutex.Unlock()
	for _, next := range work.calls {
		r.sendCall(next)
	}
	for _, waiter := range work.decided {
		waiter.isDone.Store(true)
		waiter.done.Done()
	}
}

func (r *quorumReader) startDueRounds(work *pendingWork) {
	for len(r.queue) > 0 && r.inFlightCount < maxBatchesInFlight {
		interval := r.core.getPacing().RoundInterval
		if r.inFlightCount > 0 {
			interval = max(interval, lookupOverlapDelay)
		}
		isUrgent := interval == 0 || len(r.queue) > 1
		if !isUrgent && r.isOverlapPending {
			return
		}
		now := r.getTime()
		if delay := r.sentAt + interval - now; !isUrgent && delay > 0 {
			r.isOverlapPending = true
			r.overlapTimer.Reset(delay)
			return
		}
		next := r.queue[0]
		r.queue = slices.Delete(r.queue, 0, 1)
		r.startRound(now, next, work)
	}
}

func (r *quorumReader) endOverlapDelay() {
	r.update(func(*pendingWork) { r.isOverlapPending = false })
}

func (r *quorumReader) startRound(now time.Duration, next *lookupRound, work *pendingWork) {
	state := r.core.state.Load()
	members, knownIndex := r.tracker.ListMembers(now, state.Members)
	if !slices.ContainsFunc(members, func(member quorumread.Member) bool { return member.Share > 0 }) {
		work.decided = append(work.decided, next.waiters...)
		return
	}
	quorumread.ExemptLeader(members, state.Leader)
	var calls []*quorumread.Call
	next.round, calls = quorumread.StartRound(next.queries, members, state.Witness, knownIndex)
	next.sentAt, next.isInFlight = now, true
	next.timer = r.core.environment.StartTimer(r.getRoundTimeout(), func() {
		r.update(func(work *pendingWork) { r.handleTimeout(next, work) })
	})
	r.inFlightCount, r.sentAt = r.inFlightCount+1, now
	r.expectedLookupCount = max(len(next.queries), r.expectedLookupCount*3/4)
	r.core.lookupBatchSizes.Observe(float64(len(next.queries)))
	for _, call := range calls {
		r.queueCall(now, next, call, work)
	}
}

func (r *quorumReader) getRoundTimeout() time.Duration {
	return max(roundTimeoutFactor*r.tracker.GetMajorityLatency(), minRoundTimeout)
}

func (r *quorumReader) queueCall(now time.Duration, current *lookupRound, call *quorumread.Call, work *pendingWork) {
	r.tracker.BeginCall(now, call.Address)
	call.Request.Client = r.core.session
	work.calls = append(work.calls, roundCall{current, call})
}

func (r *quorumReader) sendCall(next roundCall) {
	startedAt := r.getTime()
	r.core.environment.StartQuorumCall(next.call.Address, &next.call.Request,
		func(response *quorumread.Response, err error) {
			if err != nil || !r.core.observeQuorumResponse(response) {
				response = nil
			}
			r.update(func(work *pendingWork) {
				now := r.getTime()
				r.tracker.EndCall(now, startedAt, next.call.Address, response)
				r.handleResponse(now, next, response, work)
			})
		})
}

func (r *quorumReader) handleResponse(
	now time.Duration, ended roundCall, response *quorumread.Response, work *pendingWork,
) {
	current := ended.round
	if current.round.IsFinished() {
		return
	}
	outcomes := current.round.RecordResponse(ended.call, response)
	if current.isInFlight && current.round.HasMajority() {
		r.confirmedAt.Store(int64(now))
		r.endFlight(current)
		current.timer.Reset(r.tracker.ScheduleHedge(now - current.sentAt))
	}
	r.deliverOutcomes(current, outcomes, work)
	if current.round.NeedsHedge() {
		r.handleTimeout(current, work)
	}
}

// handleTimeout hedges the round if it still can, and otherwise abandons it.
func (r *quorumReader) handleTimeout(current *lookupRound, work *pendingWork) {
	now := r.getTime()
	if hedge := current.round.Hedge(); hedge != nil {
		r.core.lookupHedges.Inc()
		r.tracker.RecordHedge()
		r.queueCall(now, current, hedge, work)
		current.timer.Reset(max(roundTimeoutFactor*(now-current.sentAt), minLookupHedgeDelay))
		return
	}
	r.deliverOutcomes(current, current.round.Abandon(), work)
}

func (r *quorumReader) deliverOutcomes(current *lookupRound, outcomes []quorumread.Outcome, work *pendingWork) {
	work.decided = slices.Grow(work.decided, len(outcomes))
	for _, outcome := range outcomes {
		waiter := current.waiters[outcome.Position]
		waiter.outcome, work.decided = outcome, append(work.decided, waiter)
	}
	if current.round.IsFinished() {
		current.timer.Stop()
		r.endFlight(current)
	}
}

func (r *quorumReader) endFlight(current *lookupRound) {
	if current.isInFlight {
		current.isInFlight = false
		r.inFlightCount--
	}
}

// observeQuorumResponse reports whether the response belongs to the known cluster and to no earlier
// lineage. Its member may be behind. The client adopts a newer state only from a log that continues
// the history that it has seen (invariant I10).
func (c *Core) observeQuorumResponse(response *quorumread.Response) bool {
	known, state := c.state.Load(), &response.State
	if state.Cluster != known.Cluster || state.Lineage < known.Lineage {
		return false
	}
	if c.checkGroupConflict(state) != nil {
		return false
	}
	c.gatewayCount.Store(int64(response.ClientCount))
	if response.Probe.HoldsWitness && state.Index > known.Index {
		c.ObserveState(*state)
	}
	return true
}
