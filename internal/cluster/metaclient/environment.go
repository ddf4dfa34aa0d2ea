package metaclient

import (
	"context"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/wire"
)

// networkEnvironment is the Environment of a Client.
type networkEnvironment struct{ client *Client }

func (networkEnvironment) ReadMonotonicClock() time.Time { return time.Now() }

func (networkEnvironment) ReadWallClock() time.Time { return time.Now() }

func (networkEnvironment) StartTimer(delay time.Duration, run func()) Timer {
	return time.AfterFunc(delay, run)
}

func (e networkEnvironment) StartQuorumCall(
	address string, request *quorumread.Request, complete func(*quorumread.Response, error),
) {
	wire.MethodQuorumRead.Start(context.Background(), e.client.transport, address, request, nil,
		func(response *quorumread.Response, _ *buffer.Buffer, err error) { complete(response, err) })
}

func (networkEnvironment) AwaitLookup(lookup *PendingLookup) { lookup.done.Wait() }

func (e networkEnvironment) LookUpWithReadIndex(
	ctx context.Context, query indexquery.ResolveQuery,
) (*indexquery.ResolveResult, *indexquery.State, error) {
	return e.client.lookUpWithReadIndex(ctx, query)
}

func (e networkEnvironment) HandleState(state *indexquery.State) {
	e.client.router.updateGroup(state.Leader, state.Members)
	if !e.client.currentMap.Load().IsCurrent(state) {
		wait.Notify(e.client.mapOutdated)
	}
}

func (e networkEnvironment) SignalCommitWork() { e.client.commitPipeline.signalWork() }
