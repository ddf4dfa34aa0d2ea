package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

// startGroupWithoutLogNodes returns a confirmed group of a new or restored cluster.
func (w *world) startGroupWithoutLogNodes() *group {
	w.shown[0].logNodes = &indexcmd.LogNodes{}
	g := w.startGroup(w.shown)
	for _, t := range w.tails {
		w.sendHeartbeats(t)
	}
	w.run(time.Second, g)
	return g
}

// startOnFirstThreeNodes returns a group of nine data nodes that has acknowledged a commit of the key "first".
func startOnFirstThreeNodes(t *testing.T) (*world, *group) {
	w := newWorld(t, 1, 9)
	w.shown[0].logNodes.Current = w.buildSet(w.tails[:3])
	g := w.startGroup(w.shown)
	w.run(time.Second, g)
	w.requireCommit(g, "first")
	return w, g
}

func (w *world) confirmLog(g *group) {
	w.t.Helper()
	outcome := errUnreachable
	g.getLeader().core.ConfirmLog(func(err error) { outcome = err })
	require.NoError(w.t, outcome)
}

// requireCompleteLog checks that a search ends at the group's last entry, and that the files which answer have
// every entry after the index.
func (w *world) requireCompleteLog(g *group, after int) {
	w.t.Helper()
	var storedIDs []model.EntryID
	for _, t := range w.tails {
		for _, frame := range t.frames {
			if !t.isDown && frame.Header.Previous != frame.Header.Last {
				entries, err := frame.Entries.Open(&testKey)
				require.NoError(w.t, err)
				for _, opened := range entries {
					storedIDs = append(storedIDs, opened.ID)
				}
			}
		}
	}
	for _, expected := range g.log[after:] {
		require.Contains(w.t, storedIDs, expected.id)
	}
	search := w.newSearch()
	search.Advance()
	w.run(TickInterval)
	require.Equal(w.t, PhaseFound, search.GetPhase())
	require.Equal(w.t, g.log[len(g.log)-1].id, search.GetEnd().Last)
}

func TestCommitWaitsForTheFirstLogNodes(t *testing.T) {
	w := newWorld(t, 1, 3)
	g := w.startGroupWithoutLogNodes()
	leader := g.getLeader()
	require.ErrorIs(t, *leader.commit("refused"), errNoLogNodes)
	var response *wire.CommitResponse
	leader.core.Commit(&wire.CommitRequest{Batch: []byte("setting"), AcceptsPending: true},
		func(answer *wire.CommitResponse, _ error) { response = answer })
	w.run(pendingTimeout, g)
	require.True(t, response.IsPending)

	firstIndex := leader.appendEntry("", new(w.buildSet(w.tails)))
	w.run(TickInterval, g)
	w.requireCommit(g, "first")
	w.requireCompleteLog(g, int(firstIndex))
}

// With one replica, either node is a write quorum, but only both are a seal quorum.
func TestFirstSetNeedsOnlyAWriteQuorum(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		w := newWorld(t, 1, 3)
		w.tails[0].promised = 1 << 60 // An earlier lineage has left this.
		g := w.startGroupWithoutLogNodes()
		set := recoverylog.NewNodeSet([]recoverylog.Node{w.tails[0].node, w.tails[1].node}, 1)
		g.getLeader().appendEntry("", &set)
		w.setTailsDown(true, 1)
		if failsOver {
			g.elect(g.members[1])
		}
		w.run(time.Second, g)
		w.requireCommit(g, "first")
	}
}

func TestFirstEpochYieldsToASeal(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.now = w.now.Add(time.Hour)
	g := w.startGroupWithoutLogNodes()
	g.getLeader().appendEntry("", new(w.buildSet(w.tails)))
	w.now = w.now.Add(-time.Hour)
	rival := w.startGroup(g.log)
	w.run(time.Second, rival)
	w.requireCommit(rival, "acknowledged")
	w.now = w.now.Add(time.Hour)
	w.run(time.Second, g)
	require.True(t, g.getLeader().status.IsFenced)
}

// No witness names the only frame, so the heartbeats do not show the rollback.
func TestGroupFromBeforeTheFirstSetFindsItsFrames(t *testing.T) {
	w := newWorld(t, 1, 3)
	g := w.startGroupWithoutLogNodes()
	g.getLeader().appendEntry("", new(w.buildSet(w.tails)))
	w.run(TickInterval, g)

	rolledBack := w.startGroupWithoutLogNodes()
	rolledBack.getLeader().appendEntry("", new(w.buildSet(w.tails)))
	w.run(time.Second, rolledBack)
	require.True(t, rolledBack.getLeader().status.IsFenced)
}

func TestSetThatIsLostBeforeItsFirstFrameIsReplaced(t *testing.T) {
	w, g := startOnFirstThreeNodes(t)
	leader, storedCount := g.getLeader(), len(g.log)
	leader.appendEntry("", new(w.buildSet(w.tails[3:6])))
	for _, lost := range slices.Concat(w.tails[:2], w.tails[3:5]) {
		w.replaceTail(lost)
	}
	w.run(time.Second, g)
	require.ErrorContains(t, *leader.commit("refused"), "silent (data-4, data-5)")

	leader.appendEntry("", new(w.buildSet(w.tails[6:])))
	w.run(time.Second, g)
	w.requireCommit(g, "second")
	require.Equal(t, w.tails[6].node, w.tails[5].newest.NextNodes.Nodes[0], "a search must find the way")
	w.setTailsDown(true, 0, 1, 2, 3, 4, 5)
	w.requireCompleteLog(g, storedCount)
}

func TestConfirmationAcknowledgesNothingBeforeTheNewSetHasEveryEntry(t *testing.T) {
	w, g := startOnFirstThreeNodes(t)
	leader, storedCount := g.getLeader(), len(g.log)
	w.setTailsDown(true, 0, 1, 2)
	leader.commit("unstored")
	w.run(time.Second, g)
	w.confirmLog(g)
	w.run(time.Second, g)
	require.Error(t, *leader.commit("refused"))
	require.Error(t, *leader.lookUp("unstored"))
	require.NoError(t, *leader.lookUp("first"))

	leader.appendEntry("", new(w.buildSet(w.tails[3:6])))
	w.run(time.Second, g)
	require.NoError(t, *leader.lookUp("unstored"))
	w.requireCommit(g, "second")
	w.requireCompleteLog(g, storedCount)
}

func TestConfirmationAtAColdStartContinuesTheLog(t *testing.T) {
	for _, downIndexes := range [][]int{{0, 1}, {0, 1, 2}} {
		w, former := startOnFirstThreeNodes(t)
		w.setTailsDown(true, downIndexes...)
		g := w.startGroup(former.log)
		w.run(time.Second, g)
		w.confirmLog(g)
		require.Error(t, *g.getLeader().commit("refused"))

		// The index has the decision, so a further restart needs no second one.
		g.getLeader().appendEntry("", new(w.buildSet(w.tails[2:6][len(downIndexes)-2:])))
		g = w.startGroup(g.log)
		w.run(time.Second, g)
		w.requireCommit(g, "second")
		w.requireCompleteLog(g, 1)
	}
}

func TestConfirmationDoesNotOverrideAFrameOnANodeThatAnswers(t *testing.T) {
	w, former := startOnFirstThreeNodes(t)
	w.setTailsDown(true, 0, 1)
	g := w.startGroup(former.log[:len(former.log)-1])
	w.run(time.Second, g)
	w.confirmLog(g)
	g.getLeader().appendEntry("", new(w.buildSet(w.tails[2:5])))
	w.run(time.Second, g)
	require.True(t, g.getLeader().status.IsFenced)
}

// The newest frame that is left went to the first set, which the index no longer lists.
func TestConfirmationAbandonsTheSetBeforeThoseOfTheIndex(t *testing.T) {
	w, former := startOnFirstThreeNodes(t)
	w.setTailsDown(true, 3, 4, 5)
	for _, tails := range [][]*tail{w.tails[3:6], w.tails[4:6]} {
		former.getLeader().appendEntry("", new(w.buildSet(tails)))
		w.run(time.Second, former)
	}
	w.setTailsDown(true, 0, 1)
	g := w.startGroup(former.log)
	w.run(time.Second, g)
	w.confirmLog(g)
	g.getLeader().appendEntry("", new(w.buildSet(w.tails[6:])))
	w.run(time.Second, g)
	w.requireCommit(g, "second")
}

func TestConfirmedLogContinuesOnItsRolledBackNodes(t *testing.T) {
	w, g := startServingGroup(t, 3)
	snapshots := []tail{*w.tails[1], *w.tails[2]}
	for _, key := range []string{"second", "third", "fourth"} {
		w.requireCommit(g, key)
	}
	*w.tails[1], *w.tails[2] = snapshots[0], snapshots[1]
	restarted := w.startGroup(g.log)
	w.run(time.Second, restarted)
	require.ErrorContains(t, *restarted.getLeader().lookUp("fourth"), "silent (data-2, data-3)")
	w.confirmLog(restarted)
	restarted.getLeader().appendEntry("", new(w.buildSet(w.tails)))
	w.run(time.Second, restarted)
	w.requireCommit(restarted, "fifth")
}
