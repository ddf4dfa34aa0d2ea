package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
)

// startGroupOnBusyDisks gives the log nodes the queue times, and forgets their frames.
func startGroupOnBusyDisks(t *testing.T, queueTimes ...time.Duration) (*world, *group) {
	w, g := startServingGroup(t, len(queueTimes))
	for index, tail := range w.tails {
		tail.hasBusyDisk, tail.queueTime = true, queueTimes[index]
	}
	w.requireCommit(g, "reports the busy disks")
	for _, tail := range w.tails {
		tail.frames = nil
	}
	return w, g
}

func (w *world) countFrames() (counts []int) {
	for _, tail := range w.tails {
		counts = append(counts, len(tail.frames))
	}
	return counts
}

func TestFrameGoesToTheShortestQueuesOfBusyDisks(t *testing.T) {
	const short, medium, long = time.Millisecond, 15 * time.Millisecond, 100 * time.Millisecond
	w, g := startGroupOnBusyDisks(t, long, short, medium, long, long, medium)
	outcome := g.getLeader().commit("key")
	w.run(0, g)
	require.Equal(t, make([]int, 6), w.countFrames(), "the frame waits for further commits")
	w.run(TickInterval, g)
	require.NoError(t, *outcome)
	require.Equal(t, []int{0, 1, 1, 0, 0, 1}, w.countFrames())
}

func TestDeleteWaitsForTheFrameOfAnExpectedUpload(t *testing.T) {
	w, g := startGroupOnBusyDisks(t, 0, 0, 0)
	sendDelete := func() *error {
		return g.getLeader().sendCommit(&wire.CommitRequest{Batch: []byte("deleted"), HasOnlyDeletes: true})
	}
	shared := sendDelete()
	w.run(3*TickInterval, g)
	require.Error(t, *shared)
	upload := g.getLeader().commit("uploaded")
	w.run(TickInterval, g)
	require.NoError(t, *shared)
	w.run(TickInterval, g) // The storage of this test may return the entries one at a time.
	require.NoError(t, *upload)

	alone := sendDelete()
	w.run(sharedFrameDelay+TickInterval, g)
	require.NoError(t, *alone, "the upload has not come")

	w.run(sharedFrameDelay, g)
	withoutUploads := sendDelete()
	w.run(TickInterval, g)
	require.NoError(t, *withoutUploads)
}

func TestDeleteOnIdleDisksDoesNotWait(t *testing.T) {
	w, g := startServingGroup(t, 3)
	w.requireCommit(g, "uploaded")
	outcome := g.getLeader().sendCommit(&wire.CommitRequest{Batch: []byte("deleted"), HasOnlyDeletes: true})
	w.run(0, g)
	require.NoError(t, *outcome)
}

func TestLongQueuesOnAllDisksRefuseNoCommit(t *testing.T) {
	w, g := startGroupOnBusyDisks(t, time.Second, time.Second, time.Second)
	for range 3 {
		outcome := g.getLeader().commit("key")
		w.run(TickInterval, g)
		require.NoError(t, *outcome)
	}
}

func TestFrozenBusyDiskCostsOneHedgeDelay(t *testing.T) {
	w, g := startGroupOnBusyDisks(t, 0, 0, 0, time.Second, time.Second, time.Second)
	w.tails[0].isFrozen = true
	outcome := g.getLeader().commit("key")
	w.run(TickInterval+hedgeDelay, g)
	require.NoError(t, *outcome)
}
