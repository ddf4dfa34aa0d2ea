package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/consensus/replicatest"
)

// The survivor has stored an acknowledged entry, and crashes before it learns that the entry is committed.
func TestStaleBackupHoldsEntriesBeyondTheCommitIndex(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.commit(1)
	leader, survivor := c.waitForLeader(), c.listFollowers()[0]
	c.crash(c.listFollowers()[1])
	result := c.startProposal(leader)
	for round := 0; !result.isDone; round++ {
		require.Less(t, round, roundsPerTick)
		survivor.isPaused = survivor.storage.HoldsEntry(leader.core.GetReport().LastEntry)
		c.runRound()
	}
	require.NoError(t, result.err)
	expected := leader.machine.GetValues()
	c.crash(c.members...)
	c.packets = nil
	c.start(survivor)
	c.runTicks(ticksPerSecond)
	require.NotContains(t, survivor.machine.GetValues(), expected[len(expected)-1])

	position, err := survivor.storage.CheckpointWithTail("backup")
	require.NoError(t, err)
	require.NoError(t, survivor.disk.MkdirAll("restored", 0o700))
	restored, err := replicatest.Open(survivor.disk, "restored")
	require.NoError(t, err)
	history, err := replica.InstallWithTail(restored, survivor.disk, "backup", position)
	require.NoError(t, err)
	require.EqualValues(t, restored.GetPosition().Index, history.LastIndex)
	require.Equal(t, expected, restored.GetValues())
}
