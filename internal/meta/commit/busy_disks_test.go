package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
