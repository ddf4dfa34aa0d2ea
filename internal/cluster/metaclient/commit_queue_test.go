package metaclient

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
)

func newDeleteProposal(key string) *Proposal {
	return &Proposal{command: indexcmd.Command{
		DeleteObject: &indexcmd.DeleteObject{Target: indexcmd.ObjectKey{Bucket: 1, Key: key}},
	}}
}

func newCommitQueue() *commitQueue {
	return &commitQueue{blocked: map[indexcmd.ObjectKey][]*Proposal{}}
}

func TestCommandsForKeyInFlightWaitAndTravelTogether(t *testing.T) {
	queue := newCommitQueue()
	queue.add([]*Proposal{newDeleteProposal("hot")})
	first, _ := queue.takeBatch()

	second, third, other := newDeleteProposal("hot"), newDeleteProposal("hot"), newDeleteProposal("other")
	queue.add([]*Proposal{second, other, third})
	overlapping, _ := queue.takeBatch()
	require.Equal(t, []*Proposal{other}, overlapping.proposals)

	heldKeys := queue.finishBatch(first, nil)
	early, _ := queue.takeBatch()
	require.Nil(t, early, "a key that was just written yields to other gateways")

	queue.releaseKeys(heldKeys)
	merged, _ := queue.takeBatch()
	require.Equal(t, []*Proposal{second, third}, merged.proposals)
	require.Zero(t, queue.waitingCount)
}

func TestWrittenKeyIsHeldForCommandThatNoBatchHasSeen(t *testing.T) {
	queue := newCommitQueue()
	queue.add([]*Proposal{newDeleteProposal("hot")})
	first, _ := queue.takeBatch()
	queue.add([]*Proposal{newDeleteProposal("hot")})
	require.Equal(t, []indexcmd.ObjectKey{{Bucket: 1, Key: "hot"}}, queue.finishBatch(first, nil))
}

func TestConflictedCommandIsResentAtOnceWithItsSuccessors(t *testing.T) {
	queue := newCommitQueue()
	conflicted, successor := newDeleteProposal("hot"), newDeleteProposal("hot")
	queue.add([]*Proposal{conflicted})
	first, _ := queue.takeBatch()
	queue.add([]*Proposal{successor})
	queue.takeBatch()

	require.Empty(t, queue.finishBatch(first, first.proposals))
	resent, _ := queue.takeBatch()
	require.Equal(t, []*Proposal{conflicted, successor}, resent.proposals)
}

func TestAckedSequenceNeverPassesBatchInFlight(t *testing.T) {
	queue := newCommitQueue()
	takeBatch := func(key string) *CommitBatch {
		queue.add([]*Proposal{newDeleteProposal(key)})
		batch, _ := queue.takeBatch()
		return batch
	}
	first, second := takeBatch("a"), takeBatch("b")
	queue.finishBatch(second, nil)
	require.EqualValues(t, 0, takeBatch("c").ackedSequence)
	queue.finishBatch(first, nil)
	require.EqualValues(t, 2, takeBatch("d").ackedSequence)
}

func TestFullCommitQueueRefusesProposals(t *testing.T) {
	queue := newCommitQueue()
	require.True(t, queue.add(slices.Repeat([]*Proposal{newDeleteProposal("a")}, maxQueuedProposals)))
	require.False(t, queue.add([]*Proposal{newDeleteProposal("a")}))
}

func TestCommandThatWaitedForItsKeyDoesNotWaitForTheQueueAgain(t *testing.T) {
	queue, waiting := newCommitQueue(), newDeleteProposal("a")
	queue.add([]*Proposal{newDeleteProposal("a")})
	first, _ := queue.takeBatch()
	queue.add([]*Proposal{waiting, newDeleteProposal("b")})
	queue.releaseKeys(queue.finishBatch(first, nil))
	second, _ := queue.takeBatch()
	require.Same(t, waiting, second.proposals[0])
}
