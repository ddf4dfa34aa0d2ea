package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// startServingGroup returns a group that has acknowledged a commit of the key "first".
func startServingGroup(t *testing.T, nodeCount int) (*world, *group) {
	w := newWorld(t, 1, nodeCount)
	g := w.startGroup(w.shown)
	w.run(time.Second, g)
	w.requireCommit(g, "first")
	return w, g
}

func (w *world) requireCommit(g *group, key string) {
	w.t.Helper()
	outcome := g.getLeader().commit(key)
	w.run(0, g)
	require.NoError(w.t, *outcome)
}

func (w *world) setTailsDown(isDown bool, indexes ...int) {
	for _, index := range indexes {
		w.tails[index].isDown = isDown
	}
}

func (w *world) countPendingAppends() (count int) {
	for _, call := range w.calls {
		if _, isAppend := call.Request.(*wire.AppendFrameRequest); isAppend {
			count++
		}
	}
	return count
}

func TestFrameGoesToAQuorumAndSpareNodes(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{1: 1, 3: 3, 6: 4, 12: 6} {
		w, g := startServingGroup(t, nodeCount)
		g.getLeader().commit("second")
		require.Equal(t, expectedCount, w.countPendingAppends(), "%d nodes", nodeCount)
	}
}

func TestOneFrozenLogNodeDelaysNoCommit(t *testing.T) {
	for _, nodeCount := range []int{3, 6, 9, 12} {
		for frozenIndex := range nodeCount {
			w, g := startServingGroup(t, nodeCount)
			w.tails[frozenIndex].isFrozen = true
			for range 20 {
				w.requireCommit(g, "prompt")
			}
		}
	}
}

func TestFrozenDomainDelaysOnlyTheFirstCommits(t *testing.T) {
	w, g := startServingGroup(t, 12)
	for index := 0; index < len(w.tails); index += 3 {
		w.tails[index].isFrozen = true
	}
	for range 4 {
		outcome := g.getLeader().commit("delayed")
		w.run(2*hedgeDelay, g)
		require.NoError(t, *outcome)
	}
	w.run(probeInterval, g)
	for range 20 {
		w.requireCommit(g, "prompt")
	}
}

func TestFrameForSlowNodesIsHedgedAtTheNextTick(t *testing.T) {
	w, g := startServingGroup(t, 12)
	for _, tail := range w.tails {
		tail.isFrozen = true
	}
	g.getLeader().commit("delayed")
	w.run(0, g)
	firstCount := w.countPendingAppends()
	w.run(TickInterval, g)
	require.Equal(t, firstCount+1, w.countPendingAppends())
}

func TestCommitsAreRefusedAndReadsContinueWithoutAWriteQuorum(t *testing.T) {
	w, g := startServingGroup(t, 3)
	w.setTailsDown(true, 1, 2)
	unstored := g.getLeader().commit("unstored")
	w.run(0, g)
	require.Equal(t, model.CodeOutcomeUnknown, model.CodeOf(*unstored))

	for _, leader := range g.members {
		g.elect(leader)
		w.run(inheritanceTimeout, g)
		entryCount := len(g.log)
		require.ErrorContains(t, *leader.commit("refused"), "2 log nodes are silent (data-2, data-3)")
		require.Len(t, g.log, entryCount)
		for _, m := range g.members {
			require.NoError(t, *m.lookUp("first"))
			require.ErrorContains(t, *m.lookUp("unstored"), wire.WriteQuorumReason)
		}
	}
	w.setTailsDown(false, 1)
	w.run(2*retryDelay, g)
	require.NoError(t, *g.members[0].lookUp("unstored"))
	w.requireCommit(g, "last")
}

func TestLateLogWithholdsAHeartbeatReplyInsteadOfRefusingIt(t *testing.T) {
	w, g := startServingGroup(t, 5)
	leader := g.getLeader()
	for _, tail := range w.tails {
		tail.isFrozen = true
	}
	leader.appendEntry("", nil)
	reply, outcome := &wire.HeartbeatReply{Interval: time.Second, MaxNodeID: 1}, errors.New("no answer")
	reply.State.Format = model.Format6
	leader.core.FinishHeartbeat(&wire.HeartbeatRequest{AssignmentEpoch: 1}, reply, func(err error) { outcome = err })
	format5Reply, format5Outcome := &wire.HeartbeatReply{}, error(nil)
	format5Reply.State.Format = model.Format5
	leader.core.FinishHeartbeat(&wire.HeartbeatRequest{AssignmentEpoch: 1}, format5Reply,
		func(err error) { format5Outcome = err })
	w.run(2*placementTimeout, g)
	require.Error(t, format5Outcome, "release 0.5.0 expects no bare state once it has an assignment")
	require.NoError(t, outcome)
	require.Equal(t, &wire.HeartbeatReply{State: reply.State, Interval: time.Second, IsWithheld: true}, reply)
}

func TestFailoverKeepsTheEpochUnlessAVoterHasRestarted(t *testing.T) {
	w, g := startServingGroup(t, 3)
	epoch := w.tails[0].promised
	g.elect(g.members[1])
	w.run(TickInterval, g)
	w.requireCommit(g, "inherited")
	require.Equal(t, epoch, w.tails[0].promised)

	// The third member has run all the time, but the leader may have overwritten an entry of its log.
	g.members[0].restart()
	g.elect(g.members[1])
	g.members[0].status.HasElectedLeader, g.members[2].status.HasElectedLeader = true, false
	w.run(TickInterval, g)
	w.requireCommit(g, "sealed")
	require.Greater(t, w.tails[0].promised, epoch)
}

func TestRolledBackGroupFencesItselfAndDisturbsNobody(t *testing.T) {
	w, g := startServingGroup(t, 3)
	epoch, stale := w.tails[0].promised, w.startGroup(g.log[:len(g.log)-1])
	w.run(time.Second, g, stale)
	require.True(t, stale.getLeader().status.IsFenced)
	require.Equal(t, epoch, w.tails[0].promised)
	w.requireCommit(g, "second")
}

func TestGroupOutlivesAnAbandonedRestoreButNotAFinishedOne(t *testing.T) {
	w, g := startServingGroup(t, 3)
	sealLog := func() *Search {
		search := w.newSearch()
		for search.GetPhase() != PhaseDone {
			w.advanceRestore(search)
			w.run(TickInterval)
		}
		return search
	}
	sealLog()
	w.run(time.Second, g)
	w.requireCommit(g, "second")

	restored := w.advanceRestore(sealLog())
	w.run(time.Second, restored)
	g.elect(g.members[1])
	reads := []*error{g.members[1].lookUp("first"), g.members[2].lookUp("first")}
	w.run(WaitTimeout, g)
	require.True(t, g.getLeader().status.IsFenced)
	for _, outcome := range reads {
		require.Error(t, *outcome)
	}
}

func TestRolledBackGroupWithoutASealQuorumDoesNotAdviseAConfirmation(t *testing.T) {
	w, g := startServingGroup(t, 3)
	oldLog := g.log
	w.requireCommit(g, "second")
	w.setTailsDown(true, 1, 2)
	stale := w.startGroup(oldLog)
	w.run(time.Second, stale)
	refusal := *stale.getLeader().lookUp("second")
	require.ErrorContains(t, refusal, "photostore restore")
	require.NotContains(t, refusal.Error(), "confirm")

	w.setTailsDown(false, 1)
	w.run(time.Second, stale)
	require.True(t, stale.getLeader().status.IsFenced)
}

// Two of the three nodes answer, but one of them has returned to a snapshot, and the newest frame is on the third.
func TestRolledBackLogNodeCountsAsSilent(t *testing.T) {
	w, g := startServingGroup(t, 3)
	snapshot := *w.tails[1]
	w.requireCommit(g, "second")
	w.requireCommit(g, "third")
	w.setTailsDown(true, 2)
	oldLog := g.log
	w.requireCommit(g, "lost")

	*w.tails[1], w.tails[0].isDown, w.tails[2].isDown = snapshot, true, false
	restarted := w.startGroup(oldLog)
	w.run(time.Second, restarted)
	require.ErrorContains(t, *restarted.getLeader().lookUp("lost"), "silent (data-1, data-2)")
}

// The leader of the skipped term may have been elected by a member with an old disk, and may lack a stored entry.
func TestNothingIsInheritedAcrossAnUnconfirmedTerm(t *testing.T) {
	w, g := startServingGroup(t, 3)
	epoch := w.tails[0].promised
	g.elect(g.members[1])
	g.elect(g.members[2])
	w.run(TickInterval, g)
	w.requireCommit(g, "sealed")
	require.Greater(t, w.tails[0].promised, epoch)
}

func TestEntryIsShownOnlyOnceTheNewSetHasItIfAllFormerNodesAreLost(t *testing.T) {
	w, g := startServingGroup(t, 3)
	leader := g.getLeader()
	for _, replaced := range w.tails {
		w.replaceTail(replaced)
	}
	leader.commit("unstored")
	w.setTailsDown(true, 0, 1)
	leader.appendEntry("", new(w.buildSet(w.tails)))
	w.run(time.Second, g)
	require.Error(t, *leader.lookUp("unstored"))

	w.setTailsDown(false, 0, 1)
	w.run(time.Second, g)
	require.NoError(t, *leader.lookUp("unstored"))
	entries, err := w.tails[2].frames[0].Entries.Open(&testKey)
	require.NoError(t, err)
	require.Equal(t, "unstored", string(entries[0].Proposal))
	w.requireCommit(g, "last")
}

// One node has a change of the set that was never stored. The other two have continued the log without it.
func TestSearchAwaitsTheFormerNodesOfAChange(t *testing.T) {
	w := newWorld(t, 1, 6)
	w.shown[0].logNodes.Current = w.buildSet(w.tails[:3])
	g := w.startGroup(w.shown)
	w.run(time.Second, g)
	oldLog := g.log
	w.setTailsDown(true, 1, 2)
	g.getLeader().appendEntry("", new(w.buildSet(w.tails[3:])))
	w.run(time.Second, g)
	w.setTailsDown(false, 1, 2)
	w.setTailsDown(true, 0)
	rival := w.startGroup(oldLog)
	w.run(time.Second, rival)
	w.requireCommit(rival, "acknowledged")

	w.setTailsDown(true, 1, 2)
	w.setTailsDown(false, 0)
	search := w.newSearch()
	search.Advance()
	w.run(TickInterval)
	require.Equal(t, PhaseReading, search.GetPhase())
	require.Equal(t, []string{"data-2", "data-3"}, search.ListSilentNodes())
}

// moveLogOffDeadNodes returns a group that has left its first three nodes for the other three. The former nodes were
// never told of that, and are down.
func moveLogOffDeadNodes(t *testing.T) (*world, *group) {
	w := newWorld(t, 1, 6)
	w.shown[0].logNodes.Current = w.buildSet(w.tails[:3])
	g := w.startGroup(w.shown)
	w.run(time.Second, g)
	w.requireCommit(g, "first")
	w.setTailsDown(true, 0, 1, 2)
	for _, dead := range w.tails[:3] {
		w.placementMap.FindNodeByDisk(dead.node.Disk).Health = ring.Health{IsDown: true, IsDead: true}
	}
	g.getLeader().appendEntry("", new(w.buildSet(w.tails[3:])))
	w.run(time.Second, g)
	return w, g
}

func TestSealAwaitsTheNodesOfTheEndThatWasRead(t *testing.T) {
	w, g := moveLogOffDeadNodes(t)
	w.requireCommit(g, "second")
	search := w.newSearch()
	search.Advance()
	w.run(TickInterval)
	require.Equal(t, PhaseFound, search.GetPhase())

	w.setTailsDown(false, 0, 1, 2) // They answer the seal first.
	search.Seal()
	w.run(TickInterval)
	require.Equal(t, PhaseDone, search.GetPhase())
	require.Equal(t, g.log[len(g.log)-1].id, search.GetEnd().Last)
}

// Only the index names the nodes that have the later frames.
func TestRollbackToAfterAMoveOffDeadNodesIsNoticed(t *testing.T) {
	w, g := moveLogOffDeadNodes(t)
	w.requireCommit(g, "second")
	oldLog := g.log
	w.requireCommit(g, "lost")

	w.setTailsDown(false, 0, 1, 2)
	w.setTailsDown(true, 3, 4, 5)
	restarted := w.startGroup(oldLog)
	w.run(time.Second, restarted)
	require.ErrorContains(t, *restarted.getLeader().lookUp("lost"), "silent (data-4, data-5, data-6)")
	w.setTailsDown(false, 3, 4)
	w.run(time.Second, restarted)
	require.True(t, restarted.getLeader().status.IsFenced)
}

// The leader and a learner remember the former leader, and the other voter has restarted.
func TestLearnerCountsInNoMajorityThatConfirmsATerm(t *testing.T) {
	w, g := startServingGroup(t, 3)
	epoch := w.tails[0].promised
	g.members[0].restart()
	g.elect(g.members[1])
	for _, m := range g.members {
		m.status.Voters, m.status.HasElectedLeader = m.status.Members[:2], true
	}
	w.run(TickInterval, g)
	w.requireCommit(g, "sealed")
	require.Greater(t, w.tails[0].promised, epoch)
}
