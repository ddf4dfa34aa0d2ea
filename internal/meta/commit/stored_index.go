package commit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/meta/consensus/replica"
)

// WaitTimeout bounds the wait of a request for its entry. Its client gives up before.
const WaitTimeout = 5 * time.Second

// GetStoredIndex returns a lower bound on the stored index. While the index names no log nodes, every entry counts
// as stored. The result is valid for the views that were opened before the call.
func (c *Core) GetStoredIndex() model.LogIndex {
	logNodes := c.getLogNodes()
	if len(logNodes.Current.Nodes) == 0 {
		return math.MaxUint64
	}
	provenIndex := logNodes.GetEarliestIndex()
	if len(logNodes.Former.Nodes) == 0 {
		provenIndex-- // The first frame of a log is an empty one at the first set.
	}
	return max(c.stored.Load().Index, provenIndex)
}

// GetStoredHeader returns the last frame that this process has stored as the leader, or nil.
func (c *Core) GetStoredHeader() *recoverylog.FrameHeader { return c.storedHeader.Load() }

func (c *Core) raiseStored(entry model.Witness) {
	for {
		known := c.stored.Load()
		if known.Index >= entry.Index || c.stored.CompareAndSwap(known, &entry) {
			return
		}
	}
}

// observeWitness spares a follower the wait for the leader's news of an entry that the client has seen already.
// The witness of another group counts too, because a restore continues that group's log.
func (c *Core) observeWitness(witness model.Witness, status *replica.GroupStatus) {
	applied := status.Witness
	if witness.Index <= c.stored.Load().Index {
		return
	}
	if (witness.Group == applied.Group && witness.Term == applied.Term) ||
		c.holdsEntry(witness.GetEntryID(), applied.Index) {
		witness.Group = applied.Group
		c.raiseStored(witness)
	}
}

// DescribeState completes the state of a view for a client. It adds the routing hints, and lowers the index and the
// witness to a stored entry. The other fields are hints, on which a client acts only after a read of its own.
func (c *Core) DescribeState(state indexquery.State) indexquery.State {
	status := c.config.Member.GetStatus()
	state.Leader, state.Members = status.Leader, status.Members
	state.Index = min(state.Index, c.GetStoredIndex())
	for _, known := range []model.Witness{state.Witness, status.Witness, *c.stored.Load()} {
		if known.Index == state.Index {
			state.Witness = known
			return state
		}
	}
	state.Witness = model.Witness{}
	if term, isKnown := c.config.Storage.GetHistory().FindTerm(uint64(state.Index)); isKnown {
		state.Witness = model.Witness{Group: status.Witness.Group, Term: term, Index: state.Index}
	}
	return state
}

// waiter is a response that is ready, except that its term must be confirmed and its entry stored.
type waiter struct {
	// applied is the last entry of the response's view.
	applied model.Witness
	index   model.LogIndex
	// isCommit makes it wait for Core.copiedIndex.
	isCommit bool
	// isDelete is wire.CommitRequest.HasOnlyDeletes.
	isDelete bool
	deadline time.Time
	done     func(error)
}

// AwaitStored calls done once the applied term is confirmed and the applied entry at index is stored. It fails after
// timeout, and at once while the leader knows that this cannot happen.
func (c *Core) AwaitStored(index model.LogIndex, timeout time.Duration, done func(error)) {
	c.addWaiter(waiter{index: index, done: done}, timeout)
}

func (c *Core) addWaiter(added waiter, timeout time.Duration) {
	status := c.config.Member.GetStatus()
	added.applied = status.Witness
	if err := CheckIndexesAgree(&status); err != nil || (!added.isCommit && c.isSatisfied(&added)) {
		added.done(err)
		return
	}
	added.deadline = c.config.ReadClock().Add(timeout)
	c.runLocked(func() {
		if !c.releaseWaiter(&added, time.Time{}) {
			c.waiters = append(c.waiters, added)
		}
		if c.leadership != nil {
			c.leadership.startFrame()
		}
		if c.advanceWitnesses() {
			c.releaseWaiters()
		}
	})
}

// isSatisfied needs the mutex only for a commit.
func (c *Core) isSatisfied(w *waiter) bool {
	switch {
	case !c.isConfirmed(c.published.Load(), w.applied.Group, w.applied.GetEntryID()):
		return false
	case w.isCommit:
		return w.index <= c.copiedIndex
	}
	return w.index <= c.GetStoredIndex()
}

func (c *Core) releaseWaiters() {
	now := c.config.ReadClock()
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool { return c.releaseWaiter(&w, now) })
}

func (c *Core) releaseWaiter(w *waiter, now time.Time) bool {
	var err error
	if !c.isSatisfied(w) {
		published := c.published.Load()
		if published.problem == nil && now.Before(w.deadline) {
			return false
		}
		if err = published.problem; !c.isConfirmed(published, w.applied.Group, w.applied.GetEntryID()) {
			err = cmp.Or(err, errUnconfirmed)
		} else if err == nil {
			err = model.Errorf(model.CodeUnavailable, "the data nodes have not stored log entry %d in time", w.index)
		}
	}
	done := w.done
	c.runAfterUnlock(func() { done(err) })
	return true
}

var errUnconfirmed error = model.Errorf(model.CodeUnavailable, "the metadata node has not ruled out a rollback yet")
