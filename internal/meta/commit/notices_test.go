package commit

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/test/knownbug"
)

// startWithNotices returns a group in model.Format6 whose log nodes are the first three of nine data nodes. The nodes
// with the indexes in downIndexes have failed before its last commits.
func startWithNotices(t *testing.T, downIndexes ...int) (*world, *group) {
	w, g := startOnFirstThreeNodes(t)
	w.format = model.Format6
	w.declareDown(g, true, downIndexes...)
	for _, key := range []string{"second", "third"} {
		w.run(time.Second, g)
		w.requireCommit(g, key)
	}
	return w, g
}

// declareDown stops or starts the data nodes with the given indexes, and commits that to the map.
func (w *world) declareDown(g *group, isDown bool, indexes ...int) {
	w.appendHealthChange(g, isDown, indexes...)
	w.run(time.Second, g)
}

// appendHealthChange is declareDown without a tick.
func (w *world) appendHealthChange(g *group, isDown bool, indexes ...int) {
	var change ring.Change
	for _, index := range indexes {
		node := w.placementMap.FindNodeByDisk(w.tails[index].node.Disk)
		change.Health = append(change.Health,
			ring.HealthChange{Node: node.ID, Incarnation: node.Incarnation, Health: ring.Health{IsDown: isDown}})
	}
	w.setTailsDown(isDown, indexes...)
	if len(indexes) > 0 {
		w.placementMap = ringtest.ApplyChange(w.t, w.placementMap, change)
	}
	g.getLeader().appendEntry("", nil)
}

// moveLog names the last three nodes as the log nodes, and returns the outcome of a later commit.
func (w *world) moveLog(g *group) error {
	for _, t := range w.tails {
		if !t.isDown {
			w.sendHeartbeats(t)
		}
	}
	g.getLeader().appendEntry("", new(w.buildSet(w.tails[6:])))
	w.run(time.Second, g)
	outcome := g.getLeader().commit("moved")
	w.run(time.Second, g)
	return *outcome
}

func TestLogLeavesNodesThatAreDownAtOnce(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		w, g := startWithNotices(t)
		storedCount := len(g.log)
		w.declareDown(g, true, 0, 1, 2)
		if failsOver {
			g.elect(g.members[1])
		}
		require.NoError(t, w.moveLog(g))
		w.requireCompleteLog(g, storedCount)
	}
}

// The former log nodes return, and the metadata disks are from before the change. Every subset of the others is tried.
func TestNoColdStartMissesAnEarlyMove(t *testing.T) {
	for silentBits := range 1 << 6 {
		w, g := startWithNotices(t)
		oldLog, oldMap := slices.Clone(g.log), w.placementMap
		w.declareDown(g, true, 0, 1, 2)
		require.NoError(t, w.moveLog(g))
		for index, tail := range w.tails {
			tail.isDown = index >= 3 && silentBits&(1<<(index-3)) != 0
		}
		w.placementMap = oldMap
		rolledBack := w.startGroup(oldLog)
		w.run(time.Second, rolledBack)
		require.Error(t, *rolledBack.getLeader().lookUp("moved"), "silent nodes: %06b", silentBits)
	}
}

func TestLogStaysUntilEnoughNodesHaveTheNotice(t *testing.T) {
	w, g := startWithNotices(t)
	w.declareDown(g, true, 0, 1, 2)
	for _, t := range w.tails[3:] {
		w.sendHeartbeats(t)
	}
	w.setTailsDown(true, 3, 4, 5, 6)
	require.Error(t, w.moveLog(g))
	w.setTailsDown(false, 6)
	w.run(time.Second, g)
	w.requireCommit(g, "later")
}

// A group that is rolled back into the outage does not wait for the nodes that were down in it.
func TestOutageBetweenTwoTicksCountsForTheNotice(t *testing.T) {
	for _, laterChangeCount := range []int{0, indexcmd.MaxRecentPlacementCount} {
		w, g := startWithNotices(t)
		w.declareDown(g, true, 0, 1, 2)
		w.appendHealthChange(g, true, 3, 4, 5, 6, 7, 8)
		w.appendHealthChange(g, false, 3, 4, 5, 6, 7, 8)
		for index := range laterChangeCount {
			w.appendHealthChange(g, index%2 == 0, 3)
		}
		require.Error(t, w.moveLog(g), "%d later changes", laterChangeCount)
	}
}

// Its process lacks the maps since the frame before the last.
func TestKnownBugRestartedLeaderKeepsLogNodesThatAreDown(t *testing.T) {
	w, g := startWithNotices(t)
	w.declareDown(g, true, 0, 1, 2)
	g.members[1].restart()
	w.run(time.Second, g)
	g.elect(g.members[1])
	knownbug.ExpectFailure(t, w.moveLog(g))
}

// A new tail file has no notice, but its node counts as heard. Two silent nodes alone are tolerated.
func TestKnownBugNewTailFilesHideAnEarlyMove(t *testing.T) {
	w, g := startWithNotices(t, 3, 4, 5)
	oldLog, oldMap := slices.Clone(g.log), w.placementMap
	w.declareDown(g, true, 0, 1, 2)
	require.NoError(t, w.moveLog(g))
	w.setTailsDown(false, 0, 1, 2)
	w.setTailsDown(true, 6, 7)
	w.replaceTail(w.tails[8])
	w.placementMap, w.shown = oldMap, oldLog
	rolledBack := w.startGroup(oldLog)
	w.run(time.Second, rolledBack)
	var violation error
	if *rolledBack.getLeader().lookUp("moved") == nil {
		violation = errors.New("a group that lacks an acknowledged change answers reads")
	}
	knownbug.ExpectFailure(t, violation)
}

// A cold start from the last frame does not wait for the nodes that were down then, so a fix must change that too.
func TestKnownBugNodesThatHaveReturnedSinceTheLastFrameTakeNoNotice(t *testing.T) {
	w, g := startWithNotices(t, 3, 4, 5, 6, 7, 8)
	restarted := w.startGroup(g.log)
	w.run(time.Second, restarted)
	w.requireCommit(restarted, "fourth")

	w.declareDown(restarted, true, 0, 1, 2)
	w.declareDown(restarted, false, 3, 4, 5, 6, 7, 8)
	knownbug.ExpectFailure(t, w.moveLog(restarted))
}

func TestFormat5WaitsForTheRepairDelay(t *testing.T) {
	w, g := startWithNotices(t)
	w.format = model.Format5
	w.declareDown(g, true, 0, 1, 2)
	require.Error(t, w.moveLog(g))
}
