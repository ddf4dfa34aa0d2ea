package commit

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

const (
	// coldStartTimeout is how long requests wait for a cold start before they get its refusal.
	coldStartTimeout = 500 * time.Millisecond
	// maxListedNodeCount bounds the names in a refusal.
	maxListedNodeCount = 20
)

// leadership is a Core during one term that it leads.
type leadership struct {
	core      *Core
	term      uint64
	startedAt time.Time
	// progress has an epoch only once a frame of that epoch is stored. pushed is its last copy that was sent.
	progress, pushed wire.LogProgress
	pushedAt         time.Time
	inheritance      inheritance

	// search is nil unless the leader needs an epoch. It belongs to the log nodes of searchedChange.
	search          *Search
	searchedChange  model.LogIndex
	searchStartedAt time.Time
	// hasSealed ends the inheritance. isConfirmedBySeal lasts only while the search keeps its epoch.
	hasSealed, isConfirmedBySeal bool
	isCheckingEnd                bool

	// writer is nil without an epoch.
	writer *frameWriter
	sender *sender
	// notice belongs to sender.current, or is outdated.
	notice *notice
	// fetch is nil unless the next frame waits for the entries of other members.
	fetch *entryFetch
	// trust is what the Member was told last.
	trust replica.Trust
	// highestEpoch is the highest one that a probe has found.
	highestEpoch recoverylog.Epoch
}

func newLeadership(c *Core) *leadership {
	return &leadership{
		core: c, term: c.status.Term, startedAt: c.config.ReadClock(),
		progress:    wire.LogProgress{Group: c.status.Witness.Group, Term: c.status.Term},
		inheritance: inheritance{answers: map[string]*wire.LogProgress{}},
		sender:      newSender(c.config.ReadClock, c.config.Random, c.locateNode),
	}
}

func (l *leadership) advance() {
	logNodes := l.core.getLogNodes()
	if !l.progress.IsConfirmed && !l.hasSealed {
		l.inheritEpoch(logNodes.Current)
	}
	if len(logNodes.Current.Nodes) == 0 {
		l.dropEpoch()
		if !l.progress.IsConfirmed && l.core.mayStartWithoutLogNodes() {
			l.confirmTerm("the data nodes have no newer witness")
		}
		return
	}
	if l.writer != nil && model.LogIndex(l.writer.stored.Index) < logNodes.GetEarliestIndex() {
		// The voters have missed a change of the log nodes, and so perhaps a change of the epoch.
		l.dropEpoch()
	}
	if l.writer != nil && l.highestEpoch > l.writer.epoch {
		l.handleRefusal(l.writer)
	}
	// Like an inherited epoch, the first one needs no seal. Every search seals above it, and is noticed by a refusal.
	if l.writer == nil && l.progress.IsConfirmed && !l.hasSealed && logNodes.FirstEpoch != 0 &&
		logNodes.AbandonedAt < logNodes.GetEarliestIndex() {
		l.beginEpoch(logNodes.FirstEpoch, logNodes, nil)
	}
	if l.writer == nil && (l.progress.IsConfirmed || l.inheritance.isOver || l.hasSealed) {
		l.advanceSearch(logNodes)
	}
	l.advanceNotice()
	l.sender.advance()
	l.announceSegment()
	l.startFrame()
	l.probeLogNodes(logNodes)
}

// inheritEpoch confirms the term if the voters allow that. It first lets the log nodes report a higher epoch, since a
// restore may have replaced this group meanwhile. Reads must continue without them, so it waits only briefly.
func (l *leadership) inheritEpoch(set recoverylog.NodeSet) {
	inherited, isFound := l.pollVoters()
	isUndecided := func(node recoverylog.Node) bool { return l.sender.getPeer(node).endedAt.IsZero() }
	if !l.inheritance.isOver && !set.IsSealQuorum(l.sender.isAnswering) && slices.ContainsFunc(set.Nodes, isUndecided) {
		return
	}
	switch {
	case !isFound:
	case inherited.Epoch != 0 && l.highestEpoch > inherited.Epoch:
		l.revokeConfirmation()
	default:
		l.confirmTerm("the voters remember the former leader")
		l.progress.Stored, l.search = inherited.Stored, nil
		if inherited.Epoch != 0 {
			l.progress.Epoch, l.writer = inherited.Epoch, newFrameWriter(inherited.Epoch, inherited.Stored)
		}
	}
}

func (l *leadership) confirmTerm(reason string) {
	if !l.progress.IsConfirmed {
		l.core.config.Logger.Info("confirmed the log", "term", l.term, "reason", reason)
	}
	l.progress.IsConfirmed, l.progress.IsRevoked = true, false
}

func (l *leadership) dropEpoch() {
	l.progress.Epoch, l.writer, l.search, l.sender.current, l.fetch = 0, nil, nil, nil, nil
}

// revokeConfirmation follows the news of a higher epoch. Another group may be acknowledging commits already.
func (l *leadership) revokeConfirmation() {
	l.core.config.Logger.Warn("a log node has promised a higher epoch; searching for the end of the recovery log")
	l.progress.IsConfirmed, l.progress.IsRevoked, l.hasSealed, l.isConfirmedBySeal = false, true, true, false
	l.core.memory.confirmed = wire.LogProgress{}
}

// advanceSearch runs a cold start, or gives an epoch to a confirmed leader that has none.
func (l *leadership) advanceSearch(logNodes *indexcmd.LogNodes) {
	c := l.core
	if l.search == nil || l.searchedChange != logNodes.ChangedAt {
		l.search = c.newSearch(logNodes)
		l.search.config.ListUnheardNodes = func(hasAnswered func(model.DiskID) bool) []string {
			if l.progress.IsConfirmed {
				return nil
			}
			return c.listUnheardNodes(hasAnswered)
		}
		l.searchedChange, l.searchStartedAt = logNodes.ChangedAt, c.config.ReadClock()
	}
	l.search.Advance()
	phase, end := l.search.GetPhase(), l.search.GetEnd()
	if phase < PhaseStoring && l.isConfirmedBySeal {
		l.revokeConfirmation()
	}
	if phase == PhaseReading || phase == PhaseSealing || !l.checkEnd(end) {
		return
	}
	if phase == PhaseFound {
		l.hasSealed = true
		l.search.Seal()
		return
	}
	l.isConfirmedBySeal = l.isConfirmedBySeal || !l.progress.IsConfirmed
	l.confirmTerm("the log nodes are sealed")
	if end != nil && end.Stored.Index > l.progress.Stored.Index {
		l.progress.Stored = end.Stored
	}
	if phase == PhaseDone {
		l.beginEpoch(l.search.GetEpoch(), logNodes, end)
	}
}

// beginEpoch continues the log after end. If that is nil, it begins at the last entry that the index proves to be
// stored, or at the first set.
func (l *leadership) beginEpoch(epoch recoverylog.Epoch, logNodes *indexcmd.LogNodes, end *recoverylog.FrameHeader) {
	c := l.core
	start := c.findEntry(logNodes.GetEarliestIndex())
	if end != nil {
		start = end.Last
	} else if segment := c.config.Index.GetNewestSegment(c.status.Witness.Index); segment.Last.Index > start.Index {
		start = segment.Last
	}
	c.config.Logger.Info("began an epoch of the recovery log", "epoch", epoch, "index", start.Index)
	l.writer, l.search, l.isConfirmedBySeal = newFrameWriter(epoch, start), nil, false
	l.writer.needsFrame, l.highestEpoch = true, 0
}

func (c *Core) newSearch(logNodes *indexcmd.LogNodes) *Search {
	state, changes := c.config.Index.GetState(), logNodes.ListChanges()
	config := SearchConfig{
		Cluster: state.Cluster, Network: c.startCall, ReadClock: c.config.ReadClock, Random: c.config.Random,
		ListAddresses: c.listDataAddresses, ListKeys: c.config.Index.ListDataKeys, IsLost: c.isLost,
		KnownEpoch: logNodes.FirstEpoch, AbandonedAt: logNodes.AbandonedAt,
		ListLaterSets: func(end *recoverylog.FrameHeader) (sets []recoverylog.NodeSet) {
			for _, change := range changes {
				if uint64(change.Index) > end.Last.Index {
					sets = append(sets, change.Nodes)
				}
			}
			return sets
		},
		// That includes the frame of the earliest change. Its nodes are not listed any more, and may be lost.
		IsObsolete: func(header *recoverylog.FrameHeader) bool {
			return header.Lineage < state.Lineage ||
				(header.Lineage == state.Lineage && c.holdsEntry(header.Last, changes[0].Index))
		},
	}
	for _, change := range changes {
		if logNodes.IsAbandoned(change.Index) {
			config.AbandonedSets = append(config.AbandonedSets, change.Nodes)
		} else {
			config.OwnSets = append(config.OwnSets, change.Nodes)
		}
	}
	return NewSearch(config)
}

// findEntry returns the applied entry at index, or the last one if the log no longer knows that term.
func (c *Core) findEntry(index model.LogIndex) model.EntryID {
	if term, isKnown := c.config.Storage.GetHistory().FindTerm(uint64(index)); isKnown {
		return model.EntryID{Term: term, Index: uint64(index)}
	}
	return c.status.Witness.GetEntryID()
}

// holdsFrame reports whether the log holds the last entry of frame. That is true for nil.
func (c *Core) holdsFrame(frame *recoverylog.FrameHeader) bool {
	return frame == nil ||
		(frame.Lineage == c.config.Index.GetState().Lineage && c.holdsEntry(frame.Last, c.status.Witness.Index))
}

// checkEnd reports whether the log holds end, which may be nil, and otherwise fences this member. It first makes sure
// that it still leads, because the frame could be that of its successor.
func (l *leadership) checkEnd(end *recoverylog.FrameHeader) bool {
	c := l.core
	isSuperseded := end != nil && end.Lineage != c.config.Index.GetState().Lineage
	if isHeld := c.holdsFrame(end); isHeld || l.isCheckingEnd {
		return isHeld
	}
	l.isCheckingEnd = true
	c.runAfterUnlock(func() {
		c.config.Member.Read(func(err error) {
			c.runLocked(func() {
				if l.isCheckingEnd = false; err == nil && c.leadership == l && !c.holdsFrame(end) {
					fence := model.Fence{MissingEntry: end.Last, IsFork: true, IsSuperseded: isSuperseded}
					c.runAfterUnlock(func() { c.config.Member.Fence(fence) })
				}
			})
		})
	})
	return false
}

// informElections tells a restarted member without a leader where the recovery log ends. It then votes for no
// candidate whose log ends before, so one old disk does not fork the log while a newer one is merely down.
func (c *Core) informElections() {
	logNodes := c.getLogNodes()
	if c.hasInformedElections || c.memory.confirmed.IsConfirmed || c.status.Leader != "" || !c.status.IsInitialized ||
		c.status.IsFenced || len(logNodes.Current.Nodes) == 0 {
		c.electionSearch = nil
		return
	}
	if c.electionSearch == nil {
		c.electionSearch = c.newSearch(logNodes)
	}
	if c.electionSearch.Advance(); c.electionSearch.GetPhase() != PhaseFound {
		return
	}
	c.hasInformedElections = true
	if end := c.electionSearch.GetEnd(); end != nil && end.Lineage == c.config.Index.GetState().Lineage {
		witness := c.buildWitness(end.Last)
		c.runAfterUnlock(func() { _ = c.config.Member.CheckWitness(witness) }) // Only its effect on the votes matters.
	}
}

// reportTrust tells the Member what to do about another member on a different branch of the log.
func (l *leadership) reportTrust() {
	c, trust := l.core, replica.TrustNone
	switch {
	case !l.progress.IsConfirmed:
	case len(c.getLogNodes().Current.Nodes) == 0 || c.config.Index.GetSettings().PossibleLossAt != 0:
		trust = replica.TrustAssumed
	case l.progress.Stored.Term == l.term:
		trust = replica.TrustProven
	}
	if trust != l.trust {
		l.trust = trust
		c.runAfterUnlock(func() { c.config.Member.SetTrust(l.term, trust) })
	}
}

// assessProblems returns the values of summary.problem and summary.writeRefusal.
func (l *leadership) assessProblems() (problem, writeRefusal error) {
	c, now := l.core, l.core.config.ReadClock()
	logNodes := c.getLogNodes()
	hasLogNodes := len(logNodes.Current.Nodes) > 0
	switch {
	case l.fetch != nil && now.Sub(l.fetch.startedAt) >= silenceTimeout:
		problem = newSilentMembersError(l.listAwaitedMembers())
	case hasLogNodes && l.writer != nil:
		return l.sender.assessQuorum(l.writer.getReceivers(logNodes, l.writer.stored.Index), true)
	case l.progress.IsConfirmed && c.isAwaitingFirstSet():
		return nil, errNoLogNodes
	case !hasLogNodes && l.progress.IsConfirmed && c.witnesses.sender.current != nil:
		return c.witnesses.sender.assessQuorum(c.witnesses.sender.current.nodes, false)
	case !hasLogNodes && l.progress.IsConfirmed:
		return nil, nil
	case !hasLogNodes && now.Sub(l.startedAt) >= coldStartTimeout:
		problem = newRollbackCheckError(c.listUncheckedNodes(), nil)
	case l.search == nil || now.Sub(l.searchStartedAt) < coldStartTimeout:
		return nil, errStarting
	case l.progress.IsConfirmed:
		problem = newWriteQuorumError(l.search.ListSilentNodes(), nil)
	case !c.holdsFrame(l.search.GetEnd()):
		// That is no reason to fence yet: the frame may be of a history that was given up.
		problem = newMissingEntriesError(l.search.ListSilentNodes())
	default:
		problem = newRollbackCheckError(l.search.ListSilentNodes(), l.search.listNodesWithNewTails())
	}
	return problem, problem
}

var (
	errStarting   error = model.Errorf(model.CodeUnavailable, "the metadata leader is opening the recovery log")
	errNoLogNodes error = model.Errorf(model.CodeUnavailable,
		"the recovery log has no log nodes yet; start more data nodes with a working tail file, "+
			"or run 'photostore member confirm' to continue on those that run")
)

func formatNames(names []string) string {
	return strings.Join(names[:min(len(names), maxListedNodeCount)], ", ")
}

// newRollbackCheckError takes the names of all awaited nodes, and of those among them that run without their frames.
func newRollbackCheckError(names, runningNames []string) error {
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(runningNames, name) })
	var causes, remedies []string
	if len(names) > 0 || len(runningNames) == 0 {
		causes = append(causes, fmt.Sprintf("%d data nodes are silent (%s)", len(names), formatNames(names)))
		remedies = append(remedies, "start them")
	}
	if len(runningNames) > 0 {
		causes = append(causes, fmt.Sprintf("%d data nodes run on a new tail file (%s)",
			len(runningNames), formatNames(runningNames)))
		remedies = append(remedies, "return their former --log-dir")
	}
	return model.Errorf(model.CodeUnavailable,
		"%s while %s; %s, or run 'photostore member confirm' if no metadata disk was rolled back",
		wire.RollbackCheckReason, strings.Join(causes, " and "), strings.Join(remedies, " or "))
}

func newMissingEntriesError(names []string) error {
	return model.Errorf(model.CodeUnavailable,
		"%s, and waits for %d silent data nodes (%s); start them, and then run 'photostore restore' if the status "+
			"still names it", wire.MissingEntriesReason, len(names), formatNames(names))
}

func newWriteQuorumError(silentNames, fullNames []string) error {
	var causes []string
	if len(fullNames) > 0 {
		causes = append(causes, fmt.Sprintf("%d log nodes have a full disk (%s); free space there",
			len(fullNames), formatNames(fullNames)))
	}
	if len(silentNames) > 0 || len(fullNames) == 0 {
		causes = append(causes, fmt.Sprintf(
			"%d log nodes are silent (%s); start them, or run 'photostore member confirm' if they are lost",
			len(silentNames), formatNames(silentNames)))
	}
	return model.Errorf(model.CodeUnavailable, "%s while %s", wire.WriteQuorumReason, strings.Join(causes, "; also "))
}
