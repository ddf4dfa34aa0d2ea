package commit

import (
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	// pushInterval separates the leader's messages while nothing changes.
	pushInterval = 100 * time.Millisecond
	// inheritanceTimeout is how long a new leader waits for silent voters before it starts cold.
	inheritanceTimeout = 250 * time.Millisecond
)

// memory is what a member knows of the recovery log. It is never written to a disk.
type memory struct {
	// confirmed is the newest progress of a confirmed term, or zero.
	confirmed wire.LogProgress
	// voterID is the Raft ID under which this member had caught up when it received confirmed, or zero. Its log has
	// held all that it ever acknowledged since then.
	voterID uint64
	// problem is that of the last message of the leader of problemTerm, which had the number sequence.
	problem               error
	problemTerm, sequence uint64
	// The remaining fields belong to pollOldLeader.
	isPollingLeader bool
	nextPollAt      time.Time
}

// isConfirmed reports whether entry is in the log of a leader whose term is confirmed. It is the only test of that.
func (c *Core) isConfirmed(published *summary, group uint64, entry model.EntryID) bool {
	switch term := published.confirmedTerm; {
	case published.group != group || term < max(entry.Term, 1):
		return false
	case term == entry.Term:
		return true
	default:
		// An earlier term may be a branch that this leader lacks, unless one log has entries of both.
		history := c.config.Storage.GetHistory()
		isConfirmedTerm := func(start model.EntryID) bool { return start.Term == term }
		return slices.ContainsFunc(history.TermStarts, isConfirmedTerm) && !history.Contradicts(entry)
	}
}

// CheckReady returns nil if the next leader can inherit the confirmation from this member, so that another one may
// stop. It follows a read barrier. A group that waits for the data nodes has no confirmation to lose, and is ready,
// because an operator may start them only after its members.
func (c *Core) CheckReady() (err error) {
	c.runLocked(func() {
		published := c.published.Load()
		if !c.isConfirmed(published, c.status.Witness.Group, c.status.Witness.GetEntryID()) {
			if published.problem == nil {
				err = errUnconfirmed
			}
		} else if slices.Contains(c.status.Voters, c.config.Address) && !c.remembersConfirmation() {
			err = model.Errorf(model.CodeUnavailable, "the metadata node has not caught up since its start")
		}
	})
	return err
}

// remembersConfirmation reports whether this voter counts towards the inheritance of the next leader that it elects.
func (c *Core) remembersConfirmation() bool {
	return c.memory.voterID != 0 && c.memory.voterID == c.status.QuorumReadID
}

// HandleProgress serves wire.MethodPushProgress.
func (c *Core) HandleProgress(progress *wire.LogProgress) {
	c.update(func() {
		m := &c.memory
		isCurrent := progress.Group == c.status.Witness.Group && progress.Term == c.status.Term
		if !isCurrent || (progress.Term == m.problemTerm && progress.Sequence <= m.sequence) {
			return
		}
		m.problem, m.problemTerm, m.sequence = nil, progress.Term, progress.Sequence
		if progress.Problem != "" {
			m.problem = model.Errorf(model.CodeUnavailable, "%s", progress.Problem)
		}
		if progress.IsRevoked {
			m.confirmed = wire.LogProgress{}
		} else if progress.IsConfirmed {
			c.adoptProgress(*progress)
		}
	})
}

func (c *Core) adoptProgress(progress wire.LogProgress) {
	c.memory.confirmed, c.memory.voterID = progress, c.status.QuorumReadID
	c.adoptStored(progress.Stored)
}

// adoptStored takes the end of a frame that a write quorum holds.
func (c *Core) adoptStored(entry model.EntryID) {
	c.raiseStored(c.buildWitness(entry))
	c.copiedIndex = max(c.copiedIndex, model.LogIndex(entry.Index))
}

func (c *Core) buildWitness(entry model.EntryID) model.Witness {
	return model.Witness{Group: c.status.Witness.Group, Term: entry.Term, Index: model.LogIndex(entry.Index)}
}

// pushProgress sends the leader's progress to the other members if it has changed, or if pushInterval has passed.
func (l *leadership) pushProgress(problem error) {
	c, progress := l.core, l.progress
	if problem != nil {
		progress.Problem = problem.Error()
	}
	now := c.config.ReadClock()
	if progress.Sequence = l.pushed.Sequence; progress == l.pushed && now.Sub(l.pushedAt) < pushInterval {
		return
	}
	progress.Sequence++
	l.pushed, l.pushedAt = progress, now
	if progress.IsConfirmed {
		c.adoptProgress(progress)
	}
	for _, address := range c.status.Members {
		if address != c.config.Address {
			c.startCall(Call{Address: address, Request: &progress})
		}
	}
}

// GetProgress serves wire.MethodGetProgress. Its result is unconfirmed unless the leader may count this member.
func (c *Core) GetProgress(request *wire.ProgressRequest) (progress *wire.LogProgress, err error) {
	c.runLocked(func() { progress, err = c.describeInheritance(request) })
	return progress, err
}

func (c *Core) describeInheritance(request *wire.ProgressRequest) (*wire.LogProgress, error) {
	if c.status.Witness.Group != request.Group || c.status.Term != request.Term || c.status.Leader == "" {
		return nil, model.Errorf(model.CodeUnavailable, "the metadata node at %s knows no leader of term %d",
			c.config.Address, request.Term)
	}
	if c.status.HasElectedLeader && c.remembersConfirmation() {
		return new(c.memory.confirmed), nil
	}
	return &wire.LogProgress{}, nil
}

// inheritance confirms a term without the log nodes.
//
// Raft's argument that a leader has every committed entry needs a majority of votes from members that have forgotten
// nothing. A disk is rolled back only between two processes, so it holds for the voters that had caught up with a
// confirmed leader before they voted. A member that merely follows the leader does not count: the leader may have
// overwritten an entry that only it and the former leader held. And the leader's log must have ended in the newest
// confirmed term, since an entry of an unconfirmed one makes any log look up to date.
type inheritance struct {
	// answers holds the progress of each voter that has answered, and nil while a call is pending.
	answers map[string]*wire.LogProgress
	dueAt   time.Time
	// isOver means that the leader must search the log nodes. A late majority is still accepted until it seals them.
	isOver bool
}

// pollVoters returns the newest progress of a majority of the voters, once that many have a confirmed one.
func (l *leadership) pollVoters() (inherited wire.LogProgress, isFound bool) {
	c, poll, now := l.core, &l.inheritance, l.core.config.ReadClock()
	isDue := !now.Before(poll.dueAt)
	if isDue {
		poll.dueAt = now.Add(TickInterval / 2)
	}
	confirmedCount, refusedCount := 0, 0
	for _, address := range c.status.Voters {
		if _, isCalled := poll.answers[address]; !isCalled && isDue {
			poll.answers[address] = nil
			c.requestInheritance(address, l.term, func(progress *wire.LogProgress, err error) {
				if poll.answers[address] = progress; err != nil {
					delete(poll.answers, address)
				}
			})
		}
		switch answer := poll.answers[address]; {
		case answer == nil:
		case !answer.IsConfirmed:
			refusedCount++
		default:
			confirmedCount++
			rank := func(p *wire.LogProgress) []uint64 { return []uint64{p.Term, p.Sequence} }
			if slices.Compare(rank(answer), rank(&inherited)) > 0 {
				inherited = *answer
			}
		}
	}
	voterCount := len(c.status.Voters)
	poll.isOver = voterCount-refusedCount <= voterCount/2 || now.Sub(l.startedAt) >= inheritanceTimeout
	if confirmedCount <= voterCount/2 {
		return inherited, false
	}
	termStarts := c.config.Storage.GetHistory().SliceThrough(uint64(c.status.Witness.Index)).TermStarts
	isFound = len(termStarts) >= 2 && termStarts[len(termStarts)-2].Term == inherited.Term
	poll.isOver = poll.isOver || !isFound
	return inherited, isFound
}

func (c *Core) requestInheritance(address string, term uint64, done func(*wire.LogProgress, error)) {
	request := &wire.ProgressRequest{Group: c.status.Witness.Group, Term: term}
	switch {
	case c.config.Index.GetState().Format < model.Format5:
		c.requestOldConfirmation(address, term, done)
	case address == c.config.Address:
		done(c.describeInheritance(request))
	default:
		startCall(c.startCall, address, request, done)
	}
}
