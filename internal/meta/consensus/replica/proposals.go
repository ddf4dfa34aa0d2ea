package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
)

const (
	// MaxProposalBytes is the size of the largest proposal.
	MaxProposalBytes = 8 << 20
	// maxPendingProposalBytes and maxPendingProposals bound the proposals that have no result yet.
	maxPendingProposalBytes = 64 << 20
	maxPendingProposals     = 1 << 16
)

// ProposalCallback receives the outcome of a proposal exactly once. model.CodeOutcomeUnknown means
// that the entry was appended and may still be committed. After any other error it never will be.
type ProposalCallback func(result []byte, index model.LogIndex, err error)

type proposal struct {
	entry *raftpb.Entry
	index uint64
	done  ProposalCallback
}

// proposalQueue packs proposals. While the leader's own log write is in progress, new proposals
// wait, and then share one write and one message to each follower. Nothing waits for a commit.
type proposalQueue struct {
	waiting []proposal
	// appended is in index order, and all its entries are from the current term.
	appended   []proposal
	totalBytes int
	// writeCount is the number of pending append tasks that have entries.
	writeCount int
	// membershipIndex is the index of the last membership change that this member proposed.
	membershipIndex uint64
	// membershipSyncIndex is the index of the entry of syncMembership, or unproposedIndex while that is due.
	membershipSyncIndex uint64
	backpressure        backpressure
	removal             *pendingRemoval
}

// Propose submits data to the state machine of every member.
func (c *Core) Propose(data []byte, done ProposalCallback) {
	c.queueEntry(append(append(make([]byte, 0, 1+len(data)), entryKindProposal), data...), done)
}

func (c *Core) queueEntry(data []byte, done ProposalCallback) {
	queue := &c.proposals
	pendingCount := len(queue.waiting) + len(queue.appended)
	var err error
	switch {
	case len(data) > 1+MaxProposalBytes:
		err = model.Errorf(model.CodeInvalidRequest, "the proposal has %d bytes, and the limit is %d",
			len(data)-1, MaxProposalBytes)
	case c.state.Fence.IsSet():
		err = c.newFencedError()
	case c.role != raft.StateLeader || c.state.DiffersFromMajority:
		err = c.newNotLeaderError()
	case c.record.IsForming:
		err = model.Errorf(model.CodeUnavailable,
			"the first members of the metadata group are still receiving the index")
	case queue.totalBytes+len(data) > maxPendingProposalBytes || pendingCount >= maxPendingProposals:
		err = model.Errorf(model.CodeOverloaded, "the metadata leader has %d bytes of uncommitted proposals",
			queue.totalBytes)
	default:
		queue.waiting = append(queue.waiting, proposal{entry: &raftpb.Entry{Data: data}, done: done})
		queue.totalBytes += len(data)
		return
	}
	c.failProposal(done, err)
}

func (c *Core) submitProposals() {
	queue := &c.proposals
	if len(queue.waiting) == 0 || queue.writeCount > 0 {
		return
	}
	submitted := queue.waiting
	switch count := c.countAppendableEntries(); {
	case count == 0:
		return
	case count < len(submitted):
		submitted, queue.waiting = submitted[:count], submitted[count:]
	default:
		queue.waiting = nil
	}
	entries := make([]*raftpb.Entry, len(submitted))
	for offset := range submitted {
		entries[offset] = submitted[offset].entry
		submitted[offset].index = c.lastEntry.Index + 1 + uint64(offset)
	}
	if err := c.node.Step(&raftpb.Message{
		Type: raftpb.MsgProp.Enum(), From: new(c.state.ID), Entries: entries,
	}); err != nil {
		c.dropProposals(submitted, model.Errorf(model.CodeNotLeader, "%s is transferring leadership", c.config.Name))
		return
	}
	queue.appended = append(queue.appended, submitted...)
	c.collectReady()
}

// completeProposals delivers results, which holds the state machine's results by log index.
func (c *Core) completeProposals(results map[uint64][]byte) {
	queue := &c.proposals
	count := 0
	for count < len(queue.appended) && queue.appended[count].index <= c.record.Applied.Index {
		queue.totalBytes -= len(queue.appended[count].entry.GetData())
		count++
	}
	if count == 0 {
		return
	}
	completed := queue.appended[:count]
	queue.appended = queue.appended[count:]
	c.output.Callbacks = append(c.output.Callbacks, func() {
		for _, proposal := range completed {
			proposal.done(results[proposal.index], model.LogIndex(proposal.index), nil)
		}
	})
}

// failProposals runs when leadership ends.
func (c *Core) failProposals() {
	queue := &c.proposals
	c.dropProposals(queue.appended,
		model.Errorf(model.CodeOutcomeUnknown, "%s lost leadership before the proposal was applied", c.config.Name))
	c.dropProposals(queue.waiting, c.newNotLeaderError())
	if queue.removal != nil {
		c.failProposal(queue.removal.done, c.newNotLeaderError())
		queue.removal = nil
	}
	queue.appended, queue.waiting, queue.membershipIndex, queue.backpressure = nil, nil, 0, backpressure{}
	queue.membershipSyncIndex = 0
}

func (c *Core) dropProposals(proposals []proposal, err error) {
	for _, proposal := range proposals {
		c.proposals.totalBytes -= len(proposal.entry.GetData())
		c.failProposal(proposal.done, err)
	}
}

func (c *Core) failProposal(done ProposalCallback, err error) {
	c.output.Callbacks = append(c.output.Callbacks, func() { done(nil, 0, err) })
}

func (c *Core) newNotLeaderError() error {
	return model.Errorf(model.CodeNotLeader, "%s is not the metadata leader", c.config.Name)
}

func ignoreResult([]byte, model.LogIndex, error) {}
