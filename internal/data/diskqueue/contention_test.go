package diskqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/diskmodel"
)

func TestRepairKeepsOnlyItsFloorOnAContendedHardDisk(t *testing.T) {
	measureShare := func(class Class, fixedCommitCost time.Duration) float64 {
		f := newModelFixture(diskmodel.Simple)
		f.models[Sync].positioningNanoseconds = float64(fixedCommitCost)
		completedCount := f.startEndlessJob(class)
		f.offerReads(0.8*readCapacity, time.Minute)
		return float64(*completedCount) * photoSeconds / 60
	}
	require.InDelta(t, 0.11, measureShare(Repair, 15*time.Millisecond), 0.03)
	require.InDelta(t, 0.2, measureShare(Repair, 0), 0.03, "a disk with fast commits has latency to spare")
	require.Greater(t, measureShare(Urgent, 15*time.Millisecond), 0.17)
}

func TestWrittenCopiesTakeAtMostHalfOfAFloor(t *testing.T) {
	s := newHardDiskScheduler()
	s.load.shares[ClientRead], s.load.shares[Commit], s.load.copyShare = 0.5, 0.4, 0.1
	s.load.shares[Repair] = 0.04
	require.False(t, s.exceedsFloor(Repair))
	s.load.shares[Repair] = 0.06
	require.True(t, s.exceedsFloor(Repair))
	require.False(t, s.mayUseIdleTime(0, Repair))

	s.load.copyShare = 0.3
	require.False(t, s.exceedsFloor(Repair), "copies do not make a disk contended")
	s.load.copyShare = 0.1
	s.TakeSample(time.Second)
	require.True(t, s.mayUseIdleTime(time.Second, Repair), "the clients have left")
}

func TestBackgroundWorkStartsAfterTheClientsHaveLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New()
		q.scheduler = newHardDiskScheduler()
		q.scheduler.load.shares[ClientRead], q.scheduler.load.shares[Repair] = 0.8, 0.2
		start := time.Now()
		require.NoError(t, q.RunOperation(Repair, Read, 1000, func() error { return nil }))
		require.Equal(t, loadTimeConstant, time.Since(start))
	})
}

func TestCopiedBytesApplyToOneOperation(t *testing.T) {
	job := New().NewJob(Commit)
	job.SetCopiedBytes(500)
	job.BeginOperation(Write, 1000)
	require.EqualValues(t, 500, job.operation.CopiedBytes)
	job.BeginOperation(Sync, 0)
	require.Zero(t, job.operation.CopiedBytes)
	job.Finish()
}
