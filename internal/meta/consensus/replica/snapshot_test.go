package replica_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/meta/consensus/replica"
)

func TestCrashAtEachStepOfInstall(t *testing.T) {
	for _, unsyncedPercent := range []int{0, 50, 100} {
		step := int64(1)
		for crashDuringInstall(t, step, unsyncedPercent) {
			step++
		}
		require.Greater(t, step, int64(5), "the install has too few steps to have been reached")
	}
}

// crashDuringInstall cuts the power before the given write of an install, and checks that the member
// recovers under its ID. It returns false if the install has fewer writes.
func crashDuringInstall(t *testing.T, step int64, unsyncedPercent int) bool {
	c := newCluster(t, 1, 3)
	lagging := c.waitForLeader()
	members := lagging.core.GetMembers()
	// Its log ends with an entry that the group never commits.
	lagging.isIsolated = true
	c.submit(lagging, func(done replica.ProposalCallback) { lagging.core.Propose([]byte("uncommitted"), done) })
	c.runTicks(1)
	c.crash(lagging)
	lagging.isIsolated = false
	c.commit(30)
	c.truncateLogs()

	var remainingWrites atomic.Int64
	var crashedDisk atomic.Pointer[vfs.MemFS]
	disk := lagging.disk
	lagging.injector = errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingWrites.Add(-1) == 0 {
			crashedDisk.Store(disk.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 1)),
			}))
		}
		return nil
	})
	c.start(lagging)
	// The test runs the disk tasks of this member itself, so that it sees the install first.
	lagging.isDiskStalled = true
	c.waitUntil("the install is due", func() bool {
		if slices.ContainsFunc(lagging.appends, func(task replica.AppendTask) bool { return task.Install != nil }) {
			return true
		}
		c.executeAppends(lagging)
		return false
	})
	remainingWrites.Store(step)
	require.NoError(t, lagging.storage.Append(lagging.appends))
	remainingWrites.Store(0)
	if crashedDisk.Load() == nil {
		return false
	}
	c.restartOnDisk(lagging, crashedDisk.Load())
	for range ticksPerSecond * roundsPerTick {
		c.runRound()
		require.NotContains(t, lagging.machine.GetValues(), "uncommitted")
	}
	c.commit(1)
	c.requireConverged()
	require.Equal(t, members, c.waitForLeader().core.GetMembers())
	return true
}

func TestSnapshotSurvivesLeaderChange(t *testing.T) {
	c := newCluster(t, 1, 5)
	old, lagging := c.waitForLeader(), c.listFollowers()[3]
	c.crash(lagging)
	c.commit(30)
	c.truncateLogs()
	c.start(lagging)
	c.waitUntil("the checkpoint is staged", lagging.core.IsUsingStagedDirectory)
	c.crash(old)
	c.waitUntil("the snapshot is installed", func() bool { return lagging.core.GetStatus().InstallCount == 1 })
	c.start(old)
	c.requireConverged()
}

// The new leader does not know that the staged entry is committed, and cannot commit without the
// member that holds the checkpoint.
func TestCheckpointOfFormerLeaderBlocksNoMajority(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, followers := c.waitForLeader(), c.listFollowers()
	lagging, successor := followers[0], followers[1]
	c.crash(lagging)
	c.commit(30)
	c.truncateLogs()
	result := c.startProposal(leader)
	c.runRound()
	successor.isPaused = true
	require.NoError(t, c.waitForOutcome(result))
	c.crash(successor)

	c.start(lagging)
	c.waitUntil("a checkpoint is staged", lagging.core.IsUsingStagedDirectory)
	require.Zero(t, lagging.core.GetStatus().InstallCount)
	c.crash(leader)
	c.packets = nil
	c.start(successor)
	c.commit(1)
}

// The offered follower has applied an entry that the new leader does not know to be committed, and the leader
// cannot commit without the member that needs the snapshot. Either of the two complete members may be elected.
func TestCheckpointOfFollowerAheadOfLeaderBlocksNoMajority(t *testing.T) {
	for behindIndex := range 2 {
		c := newCluster(t, 1, 5)
		leader, followers := c.waitForLeader(), c.listFollowers()
		behind, ahead, lagging := followers[behindIndex], followers[1-behindIndex], followers[2]
		c.crash(lagging)
		c.commit(30)
		c.truncateLogs()
		result := c.startProposal(leader)
		c.runRound()
		behind.isPaused = true
		require.NoError(t, c.waitForOutcome(result))
		c.runTicks(2)
		require.NoError(t, ahead.machine.Sync())
		c.crash(c.members...)
		c.packets = nil
		c.start(behind, ahead, lagging)
		c.commit(1)
	}
}

func TestCheckpointIsReleasedOnceTheLogHasPassedIt(t *testing.T) {
	c := newCluster(t, 1, 3)
	follower := c.listFollowers()[0]
	c.commit(1)
	// A transfer ends after a new leader with a longer log has made it unnecessary.
	follower.core.CompleteFetch(replica.DecodeRecord(follower.machine.GetPosition()))
	c.commit(1)
	c.requireConverged()
	require.False(t, follower.core.IsUsingStagedDirectory())
}

func TestNextLeaderStillHasTheLogThatALaggingMemberNeeds(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, lagging, successor := c.waitForLeader(), c.listFollowers()[0], c.listFollowers()[1]
	truncateSuccessorLog := func() {
		c.runTicks(2 * ticksPerSecond)
		require.NoError(t, successor.storage.TruncateLog(successor.core.GetRetainedIndex(), math.MaxUint64, 256, 1<<20))
	}
	c.crash(lagging)
	c.commit(30)
	truncateSuccessorLog()
	c.crash(leader)
	c.start(lagging)
	c.commit(1)
	c.start(leader)
	c.requireConverged()
	require.Zero(t, lagging.core.GetStatus().InstallCount)

	truncateSuccessorLog()
	require.Less(t, successor.storage.GetLogSize(), uint64(512))
}

// listSnapshotSources empties a follower's disk, and returns whether each member that it then asks for a
// checkpoint is the leader. substitute, unless nil, answers in place of any other.
func (c *cluster) listSnapshotSources(substitute *member) (isLeader []bool) {
	c.commit(3)
	c.runTicks(2 * ticksPerSecond)
	leader := c.waitForLeader()
	c.replaceSource = func(source *member) *member {
		isLeader = append(isLeader, source == leader)
		if source != leader && substitute != nil {
			return substitute
		}
		return source
	}
	c.restartOnDisk(c.listFollowers()[0], vfs.NewCrashableMem())
	c.requireConverged()
	return isLeader
}

func TestFollowerProvidesSnapshot(t *testing.T) {
	require.Equal(t, []bool{false}, newCluster(t, 1, 3).listSnapshotSources(nil))
}

func TestLeaderProvidesSnapshotIfFollowerFails(t *testing.T) {
	require.Equal(t, []bool{false, false, false, true}, newCluster(t, 1, 3).listSnapshotSources(&member{}))
}

func TestSnapshotOfAnotherGroupIsNotInstalled(t *testing.T) {
	foreign := newCluster(t, 2, 1).members[0]
	require.Equal(t, []bool{false, true}, newCluster(t, 1, 3).listSnapshotSources(foreign))
}

func TestSnapshotOfForkedLogIsNotInstalled(t *testing.T) {
	// The same seed gives the same group, whose log then continues in another term.
	c, forked := newCluster(t, 1, 3), newCluster(t, 1, 3)
	forked.crash(forked.waitForLeader())
	forked.commit(1)
	source := forked.waitForLeader()
	require.Equal(t, c.waitForLeader().core.GetReport().Group, source.core.GetReport().Group)
	require.Equal(t, []bool{false, true}, c.listSnapshotSources(source))
}
