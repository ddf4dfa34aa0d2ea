package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// The leader of the new term was elected by a restarted member, and may have overwritten a stored entry in the log of
// the member that has run all the time.
func TestQuorumReadIsRefusedOnceTheLogHasAnEntryOfAnUnconfirmedTerm(t *testing.T) {
	w, g := startServingGroup(t, 3)
	survivor := g.members[2]
	w.setTailsDown(true, 0, 1, 2)
	g.members[0].restart()
	g.elect(g.members[1])
	g.members[0].status.HasElectedLeader, survivor.status.HasElectedLeader = true, false
	require.NoError(t, survivor.answerQuorumRead("first"), "the election alone ends no read")

	survivor.history = survivor.history.Append(g.log[len(g.log)-1].id)
	require.ErrorIs(t, survivor.answerQuorumRead("first"), errUnconfirmed, "the entry is appended")
	w.run(time.Second, g)
	require.ErrorIs(t, survivor.answerQuorumRead("first"), errUnconfirmed, "the entry is applied")

	w.setTailsDown(false, 0, 1, 2)
	w.run(2*time.Second, g)
	require.NoError(t, survivor.answerQuorumRead("first"))
}

func TestConfirmationOfALaterTermDoesNotCoverAnotherBranch(t *testing.T) {
	w, g := startServingGroup(t, 3)
	w.setTailsDown(true, 0, 1, 2)
	follower := g.members[2]
	g.elect(g.members[1])
	outcome := follower.lookUp("first")

	follower.status.Term++
	follower.core.HandleProgress(&wire.LogProgress{Group: g.id, Term: follower.status.Term, IsConfirmed: true})
	require.ErrorIs(t, *outcome, errUnreachable, "the read still waits")
	require.ErrorIs(t, follower.answerQuorumRead("first"), errUnconfirmed)

	follower.history = follower.history.Append(
		model.EntryID{Term: follower.status.Term, Index: follower.history.LastIndex + 1})
	follower.core.Tick()
	require.NoError(t, *outcome)
}

func TestRestartedVoterIsReadyOnlyOnceTheNextLeaderCanInheritFromIt(t *testing.T) {
	w, g := startServingGroup(t, 3)
	leader, restarted := g.members[0], g.members[1]
	restarted.restart()
	require.ErrorIs(t, restarted.core.CheckReady(), errUnconfirmed)

	restarted.core.HandleProgress(&leader.core.leadership.pushed)
	restarted.catchUp()
	require.ErrorContains(t, restarted.core.CheckReady(), "has not caught up")

	w.run(pushInterval, g)
	require.NoError(t, restarted.core.CheckReady())
	w.setTailsDown(true, 1, 2)
	leader.restart()
	g.elect(restarted)
	leader.status.HasElectedLeader, g.members[2].status.HasElectedLeader = false, true
	w.run(time.Second, g)
	require.NoError(t, *restarted.lookUp("first"))
}

func TestGroupThatWaitsForTheDataNodesIsReady(t *testing.T) {
	w, g := startServingGroup(t, 3)
	w.setTailsDown(true, 0, 1, 2)
	restarted := w.startGroup(g.log)
	w.run(time.Second, restarted)
	for _, m := range restarted.members {
		require.NoError(t, m.core.CheckReady())
		require.Error(t, *m.lookUp("first"))
	}
}
