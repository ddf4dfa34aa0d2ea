package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/recoverylog"
)

func TestCheckpointOfAMemberThatHasErasedLessWithdrawsTheRelease(t *testing.T) {
	f := newChainFixture(t)
	completeCheckpoint := func(id recoverylog.CheckpointID, erasedUntil int64) {
		step := f.beginCheckpoint(id, uint64(10*id+2))
		step.CompleteCheckpoint.ErasedUntil = erasedUntil
		require.Empty(t, f.commitStep(step))
	}
	listErasureTimes := func() (times []int64) {
		f.releaseGarbage()
		for _, release := range f.GetRecoveryChain().Releases {
			times = append(times, release.ErasedUntil)
		}
		return times
	}
	f.addSegment(5, 10)
	completeCheckpoint(1, 500)
	f.addSegment(10, 20)
	require.Equal(t, []int64{500}, listErasureTimes())
	completeCheckpoint(2, 100)
	require.Equal(t, []int64{100}, listErasureTimes())
	f.addSegment(20, 30)
	completeCheckpoint(3, 600)
	require.Equal(t, []int64{100}, listErasureTimes())
	f.addSegment(30, 40)
	require.Equal(t, []int64{100, 600}, listErasureTimes())
}
