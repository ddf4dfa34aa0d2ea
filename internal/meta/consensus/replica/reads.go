package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
)

const (
	readTimeoutTicks = ticksPerSecond
	// roundRetryTicks is the wait for a lost round. Raft drops read requests without notice.
	roundRetryTicks = 2
	maxPendingReads = 1 << 16
	// maxReadLagEntries is the apply lag beyond which a read is refused at once, as it is behind a
	// stalled disk, so that the client asks another member.
	maxReadLagEntries = 1 << 14
)

type pendingRead struct {
	// round is the first round that began, or will begin, after the read arrived.
	round uint64
	// index is the commit index that the round returned, and term the term of its leader.
	index, term uint64
	deadline    int
	done        func(error)
}

// readQueue shares each ReadIndex round among all the reads that arrived before it began.
type readQueue struct {
	// unconfirmed waits for a round and confirmed for the state machine, both in arrival order.
	unconfirmed, confirmed []pendingRead
	lastRound              uint64
	roundStartedAt         int
	isRoundInFlight        bool
	// contextBase makes the context of a round unique across restarts.
	contextBase uint64
}

// Read calls done with nil once the state machine reflects every proposal that completed, on any
// member, before this call. done receives an error after readTimeoutTicks at the latest.
func (c *Core) Read(done func(error)) {
	queue := &c.reads
	read := pendingRead{round: queue.lastRound + 1, deadline: c.now + readTimeoutTicks, done: done}
	if err := c.checkServing(); err != nil {
		c.finishReads([]pendingRead{read}, err)
	} else if len(queue.unconfirmed)+len(queue.confirmed) >= maxPendingReads {
		c.finishReads([]pendingRead{read},
			model.Errorf(model.CodeOverloaded, "%s has %d pending reads", c.config.Name, maxPendingReads))
	} else {
		queue.unconfirmed = append(queue.unconfirmed, read)
	}
}

func (c *Core) startReadRound() {
	queue := &c.reads
	isAwaitingRound := queue.isRoundInFlight && c.now-queue.roundStartedAt < roundRetryTicks
	if len(queue.unconfirmed) == 0 || c.leader == raft.None || isAwaitingRound {
		return
	}
	if c.role == raft.StateLeader && !c.canStartReadRound() {
		return
	}
	queue.lastRound++
	queue.roundStartedAt, queue.isRoundInFlight = c.now, true
	context := binary.BigEndian.AppendUint64(nil, queue.contextBase+queue.lastRound)
	if c.role == raft.StateLeader {
		c.node.ReadIndex(context)
		c.collectReady()
		return
	}
	// Raft would forward the request without a term, and a leader of release 0.1.0 drops such a request.
	c.sendMessage(&raftpb.Message{
		Type:    raftpb.MsgReadIndex.Enum(),
		From:    new(c.state.ID),
		To:      new(c.leader),
		Term:    new(c.state.Term),
		Entries: []*raftpb.Entry{{Data: context}},
	})
}

// canStartReadRound is false for a sole voter that has not applied an entry of its term. Raft would let
// it answer at once, from a commit index that may be too low.
func (c *Core) canStartReadRound() bool {
	return c.role == raft.StateLeader && (c.isEstablishedLeader() || countVoters(c.record.Members) > 1)
}

func (c *Core) confirmReads(state raft.ReadState) {
	queue := &c.reads
	round := binary.BigEndian.Uint64(state.RequestCtx) - queue.contextBase
	if round > queue.lastRound {
		return
	}
	if round == queue.lastRound {
		queue.isRoundInFlight = false
	}
	c.noteConfirmedRound(state.Index)
	reads := takeReads(&queue.unconfirmed, func(read pendingRead) bool { return read.round <= round })
	lagEntries := state.Index - min(state.Index, c.record.Applied.Index)
	if lagEntries > maxReadLagEntries || (lagEntries > 0 && c.isStalled()) {
		c.finishReads(reads,
			model.Errorf(model.CodeUnavailable, "%s is %d log entries behind", c.config.Name, lagEntries))
		return
	}
	for _, read := range reads {
		read.index, read.term = state.Index, c.state.Term
		queue.confirmed = append(queue.confirmed, read)
	}
	c.releaseReads()
}

// releaseReads compares terms too, because a forked log can be long enough without the leader's entries.
func (c *Core) releaseReads() {
	applied := c.record.Applied
	isApplied := func(read pendingRead) bool { return read.index <= applied.Index && read.term <= applied.Term }
	c.finishReads(takeReads(&c.reads.confirmed, isApplied), nil)
}

func (c *Core) expireReads() {
	isExpired := func(read pendingRead) bool { return read.deadline <= c.now }
	if reads := takeReads(&c.reads.unconfirmed, isExpired); len(reads) > 0 {
		c.finishReads(reads,
			model.Errorf(model.CodeUnavailable, "%s cannot reach a majority of the metadata group", c.config.Name))
	}
	if reads := takeReads(&c.reads.confirmed, isExpired); len(reads) > 0 {
		c.finishReads(reads,
			model.Errorf(model.CodeUnavailable, "%s has not applied log entry %d yet", c.config.Name, reads[0].index))
	}
}

// takeReads removes and returns the longest prefix of queue whose reads all match.
func takeReads(queue *[]pendingRead, matches func(pendingRead) bool) []pendingRead {
	count := 0
	for count < len(*queue) && matches((*queue)[count]) {
		count++
	}
	taken := (*queue)[:count]
	*queue = (*queue)[count:]
	return taken
}

func (c *Core) finishReads(reads []pendingRead, err error) {
	if len(reads) == 0 {
		return
	}
	c.output.Callbacks = append(c.output.Callbacks, func() {
		for _, read := range reads {
			read.done(err)
		}
	})
}
