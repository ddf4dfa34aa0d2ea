package commit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
	"photostore/test/knownbug"
)

// truncatedStorage is the log of a member that has just installed a snapshot.
type truncatedStorage struct {
	Storage
	snapshotIndex uint64
}

func (s truncatedStorage) ReadEntries(after, through, maxBytes uint64) ([]model.LogEntry, error) {
	if after < s.snapshotIndex {
		return nil, replica.ErrTruncated
	}
	return s.Storage.ReadEntries(after, through, maxBytes)
}

// startLeaderWithoutEntries elects the second member, which lacks an entry that no log node has.
func startLeaderWithoutEntries(t *testing.T) (_ *world, _ *group, resignationCount *int) {
	w, g := startServingGroup(t, 3)
	w.setTailsDown(true, 0, 1, 2)
	g.getLeader().appendEntry("unstored", nil)
	w.run(time.Second, g)
	resignationCount, config := new(0), &g.members[1].core.config
	config.Storage = truncatedStorage{config.Storage, uint64(len(g.log))}
	config.ResignLeadership = func() { *resignationCount++ }
	g.elect(g.members[1])
	w.setTailsDown(false, 0, 1, 2)
	w.run(SuccessorTimeout/2, g)
	require.Equal(t, 1, *resignationCount)
	return w, g, resignationCount
}

func (w *world) hasFrameWithIndex(index uint64) bool {
	for _, frame := range w.tails[0].frames {
		if frame.Header.Previous.Index < index && index <= frame.Header.Last.Index {
			return true
		}
	}
	return false
}

func TestLeaderThatLacksEntriesLeavesThemToItsSuccessor(t *testing.T) {
	w, g, _ := startLeaderWithoutEntries(t)
	g.elect(g.members[2])
	w.run(time.Second, g)
	w.requireCommit(g, "second")
	for _, committed := range g.log[1:] {
		require.True(t, w.hasFrameWithIndex(committed.id.Index), committed.id)
	}
}

func TestLeaderWithoutASuccessorSkipsTheEntriesThatItLacks(t *testing.T) {
	w, g, _ := startLeaderWithoutEntries(t)
	w.run(SuccessorTimeout, g)
	w.requireCommit(g, "second")
}

func TestKnownBugLeaderWithoutASuccessorLeavesAGap(t *testing.T) {
	w, g, _ := startLeaderWithoutEntries(t)
	unstoredIndex := g.members[1].core.config.Storage.(truncatedStorage).snapshotIndex
	w.run(SuccessorTimeout, g)
	w.requireCommit(g, "second")
	var violation error
	if !w.hasFrameWithIndex(unstoredIndex) {
		violation = fmt.Errorf("no frame has entry %d", unstoredIndex)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestLeaderResignsOnceForEachOtherVoter(t *testing.T) {
	w, g, resignationCount := startLeaderWithoutEntries(t)
	for range 2 {
		g.elect(g.members[1])
		w.run(SuccessorTimeout/2, g)
	}
	require.Equal(t, 2, *resignationCount)
	w.requireCommit(g, "second")
}
