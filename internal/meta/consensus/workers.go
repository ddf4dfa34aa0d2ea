package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/consensus/slowness"
)

const (
	probeTimeout = time.Second
	// minFetchTimeout limits each call of a snapshot transfer. It doubles with each failed transfer that lasted
	// as long, up to maxFetchTimeout, so that a source that is only slow still completes one.
	minFetchTimeout = 10 * time.Second
	maxFetchTimeout = 16 * minFetchTimeout
	// snapshotRefreshInterval bounds how long the source of a snapshot keeps the tables that it has replaced.
	snapshotRefreshInterval = 10 * time.Minute
	// maxPrefetchLead is the number of entries by which a prefetch may precede the applied one.
	maxPrefetchLead = 512
)

// workQueue holds the tasks of one worker, under Node.mutex. The core bounds their number.
type workQueue[Task any] struct {
	tasks   []Task
	wakeups chan struct{}
}

func newWorkQueue[Task any]() *workQueue[Task] {
	return &workQueue[Task]{wakeups: make(chan struct{}, 1)}
}

func (q *workQueue[Task]) push(tasks []Task) {
	if len(tasks) == 0 {
		return
	}
	q.tasks = append(q.tasks, tasks...)
	wait.Notify(q.wakeups)
}

// runQueue passes all waiting tasks to one call of execute. A storage error is never retried
// (invariant I9): it stops the node.
func runQueue[Task any](n *Node, queue *workQueue[Task], execute func([]Task) error) {
	for n.ctx.Err() == nil {
		n.mutex.Lock()
		tasks := queue.tasks
		queue.tasks = nil
		n.mutex.Unlock()
		if len(tasks) == 0 {
			select {
			case <-queue.wakeups:
			case <-n.ctx.Done():
			}
		} else if err := execute(tasks); err != nil {
			n.stop(err)
		}
	}
}

func (n *Node) executeAppends(tasks []replica.AppendTask) error {
	for _, task := range tasks {
		if task.Install != nil {
			n.cancelChecksum()
		}
	}
	start := time.Now()
	if err := n.storage.Append(tasks); err != nil {
		return err
	}
	duration := time.Since(start)
	n.metrics.appendSeconds.Observe(duration.Seconds())
	if slices.ContainsFunc(tasks, replica.AppendTask.HasEntries) {
		n.useDetector(func(detector *slowness.Detector) { detector.RecordWrite(duration) })
	}
	return n.updateCore(func(core *replica.Core) { core.CompleteAppend(tasks) })
}

// startedApply passes from the first stage of applying to the second.
type startedApply struct {
	*replica.StartedApply
	duration time.Duration
}

// startApplies is the first of three stages, each of which has a goroutine. It waits until the second is idle, so
// that the tasks which arrive meanwhile share a transaction.
func (n *Node) startApplies(tasks []replica.ApplyTask) error {
	start := time.Now()
	started, err := n.storage.StartApply(tasks)
	if err != nil {
		return err
	}
	select {
	case n.startedApplies <- startedApply{started, time.Since(start)}:
	case <-n.ctx.Done():
	}
	return nil
}

// finishApplies is the second stage.
func (n *Node) finishApplies() {
	for n.ctx.Err() == nil {
		select {
		case started := <-n.startedApplies:
			if err := n.finishApply(started); err != nil {
				n.stop(err)
			}
		case <-n.ctx.Done():
		}
	}
}

func (n *Node) finishApply(started startedApply) error {
	start := time.Now()
	result, err := n.storage.FinishApply(started.StartedApply)
	for _, task := range result.Checksums {
		n.startChecksum(task)
	}
	if err != nil {
		return err
	}
	duration := started.duration + time.Since(start)
	n.metrics.applySeconds.Observe(duration.Seconds())
	n.useDetector(func(detector *slowness.Detector) { detector.RecordApply(duration) })
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.applyResults.push([]replica.ApplyResult{result})
	return nil
}

// completeApplies is the third stage. On a leader, its callbacks build the next frame of the recovery log.
func (n *Node) completeApplies(results []replica.ApplyResult) error {
	for _, result := range results {
		if err := n.updateCore(func(core *replica.Core) { core.CompleteApply(result) }); err != nil {
			return err
		}
	}
	return nil
}

// queuePrefetches lets the reads of a proposal overlap its replication, or, on a member that is more than
// maxPrefetchLead behind, the applies before it.
func (n *Node) queuePrefetches(output *replica.Output) {
	appliedIndex := n.status.Load().Witness.Index
	lastIndex := appliedIndex + maxPrefetchLead
	if n.prefetchedIndex > lastIndex {
		n.prefetchedIndex = 0 // The member has discarded its state.
	}
	proposals := output.ListProposals(uint64(n.prefetchedIndex)+1, uint64(lastIndex))
	if n.config.Prefetch != nil && len(proposals) > 0 {
		n.prefetchedIndex = proposals[len(proposals)-1].Index
		n.prefetches.push(proposals)
	}
}

func (n *Node) executePrefetches(proposals []model.Proposal) error {
	appliedIndex := n.status.Load().Witness.Index
	n.config.Prefetch(slices.DeleteFunc(proposals, func(p model.Proposal) bool { return p.Index <= appliedIndex }))
	return nil
}

func (n *Node) runTicker() {
	// updateCore fails only after n.ctx has ended.
	wait.Repeat(n.ctx, replica.TickInterval, func() { _ = n.updateCore((*replica.Core).Tick) })
}

// sendMessage keeps entries out of the lane of the heartbeats, votes and read rounds.
func (n *Node) sendMessage(envelope replica.Envelope) {
	method := wire.MethodRaftStep
	if envelope.Message.GetType() == raftpb.MsgApp {
		method = method.WithLane(rpc.LaneSmall)
	}
	// Raft repeats what is lost.
	_ = method.Send(n.client, envelope.Address,
		&wire.RaftMessage{SenderAddress: n.config.Address, Message: envelope.Message}, nil)
}

func (n *Node) probeMember(member model.Member, report *wire.MemberReport) {
	ctx, cancel := context.WithTimeout(n.ctx, probeTimeout)
	defer cancel()
	reply, err := wire.MethodRaftProbe.Call(ctx, n.client, member.Address, report)
	// A stopped node needs no reply.
	_ = n.updateCore(func(core *replica.Core) {
		if err == nil {
			core.HandleProbeReply(member, *reply)
		} else if ctx.Err() == nil {
			core.HandleProbeRefusal(member)
		}
	})
}

func (n *Node) fetchSnapshot(address string) {
	n.config.Logger.Info("fetching a snapshot", "source", address)
	n.stagedMutex.Lock()
	defer n.stagedMutex.Unlock()
	timeout, startedAt := max(n.fetchTimeout, minFetchTimeout), time.Now()
	receiver := checkpoint.Receiver{
		FS: n.config.FS, Client: n.client, Verifier: n.config.Verifier, CallTimeout: timeout,
		AbortsSlowTransfer: timeout < maxFetchTimeout, RefreshInterval: snapshotRefreshInterval,
		PrefersRecordedSource: n.fetchTimeout == 0, Logger: n.config.Logger, ID: n.receiverID,
		SpareBytes: n.computeSnapshotSpareBytes(),
	}
	n.fetchTimeout = timeout
	var record replica.Record
	fetched, err := receiver.Fetch(n.ctx, address, n.storage.GetStagedDirectory())
	if err == nil {
		n.fetchTimeout = minFetchTimeout
		record, err = replica.DecodeRecord(fetched.Position)
	} else if time.Since(startedAt) >= timeout {
		n.fetchTimeout = min(2*timeout, maxFetchTimeout)
	}
	// A stopped node resumes the transfer after its restart.
	_ = n.extendLog(func(core *replica.Core) {
		core.CompleteFetch(record, err)
		if errors.Is(err, checkpoint.ErrSlowSource) {
			core.ChangeSnapshotSource()
		}
	})
}

// runAsWorker runs work, which uses the storage, unless the node has stopped. Close waits for it.
func (n *Node) runAsWorker(ctx context.Context, work func(context.Context) error) error {
	if err := n.updateCore(func(*replica.Core) { n.workers.Add(1) }); err != nil {
		return err
	}
	defer n.workers.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	return work(ctx)
}
