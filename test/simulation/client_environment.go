package simulation

import (
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/quorumread"
)

// quorumCallTimeout stands in for the transport, which closes a silent connection.
const quorumCallTimeout = time.Second

// clientEnvironment implements metaclient.Environment.
type clientEnvironment struct{ *metaClient }

func (e clientEnvironment) ReadMonotonicClock() time.Time { return e.readMonotonicClock() }

func (e clientEnvironment) ReadWallClock() time.Time { return e.readWallClock() }

func (e clientEnvironment) StartTimer(delay time.Duration, run func()) metaclient.Timer {
	started := &timer{process: e.process, run: func() {
		run()
		e.resumeWaiters()
	}}
	started.Reset(delay)
	return started
}

func (e clientEnvironment) StartQuorumCall(
	address string, request *quorumread.Request, complete func(*quorumread.Response, error),
) {
	if isHedge := len(request.Slots) == 0; isHedge {
		e.countPath(pathLookupHedged)
	}
	target := e.findMetaNode(address)
	startCall(e.process, target.host, quorumCallTimeout,
		func(respond func(*quorumread.Response, error)) { target.running.handleQuorumRead(request, respond) },
		func(received reply[*quorumread.Response]) {
			complete(received.response, received.err)
			e.resumeWaiters()
		})
}

func (e clientEnvironment) AwaitLookup(lookup *metaclient.PendingLookup) {
	e.awaitCondition(lookup.IsDone)
}

func (e clientEnvironment) LookUpWithReadIndex(
	ctx context.Context, query indexquery.ResolveQuery,
) (*indexquery.ResolveResult, *indexquery.State, error) {
	known := e.GetState()
	if known.Cluster != 0 {
		e.countPath(pathLookupUnconfirmed)
	}
	results, state, err := e.QueryAll(ctx, []indexquery.Query{{Resolve: &query}})
	if err == nil {
		err = e.CheckLinearizableState(&known, &state)
	}
	if err != nil {
		return nil, nil, err
	}
	return new(results[0].GetResolveResult()), &state, nil
}

func (e clientEnvironment) HandleState(state *indexquery.State) {
	if state.Leader != "" {
		e.leader = e.findMetaNode(state.Leader)
	}
}

func (e clientEnvironment) SignalCommitWork() {
	if !e.isDispatchPending {
		e.isDispatchPending = true
		e.runAfter(e.drawDuration(0, max(maxDispatchDelay, e.GetCommitInterval())), e.dispatchBatches)
	}
}

// timer implements metaclient.Timer. Its methods' results are not used.
type timer struct {
	*process
	run func()
	// changeCount invalidates the events that were scheduled before a Reset or a Stop.
	changeCount int
}

func (t *timer) Reset(delay time.Duration) bool {
	t.changeCount++
	scheduledCount := t.changeCount
	t.runAfter(delay, func() {
		if t.changeCount == scheduledCount {
			t.run()
		}
	})
	return true
}

func (t *timer) Stop() bool {
	t.changeCount++
	return true
}

// waiter is a task that waits for the core of its client.
type waiter struct {
	isReady func() bool
	resume  func()
}

// awaitCondition suspends the running task until resumeWaiters finds isReady true.
func (c *metaClient) awaitCondition(isReady func() bool) {
	await(c.process, func(complete func(struct{})) {
		c.waiters = append(c.waiters, waiter{isReady, func() { complete(struct{}{}) }})
		c.resumeWaiters()
	})
}

// resumeWaiters follows each call of the core that can decide a lookup or complete a proposal.
func (c *metaClient) resumeWaiters() {
	c.waiters = slices.DeleteFunc(c.waiters, func(waiting waiter) bool {
		isReady := waiting.isReady()
		if isReady {
			c.runAfter(0, waiting.resume)
		}
		return isReady
	})
}
