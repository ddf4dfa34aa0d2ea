package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/wire"
)

// startGroupOnFullDisks returns three log nodes whose tail files cannot grow.
func startGroupOnFullDisks(t *testing.T) (*world, *group) {
	w, g := startGroupWithTails(t, testTailBytes, testTailBytes, testTailBytes)
	for _, tail := range w.tails {
		tail.isDiskFull = true
	}
	w.placementMap = ringtest.ApplyChange(t, w.placementMap, ring.Change{
		Health: []ring.HealthChange{{Node: 1, Incarnation: 1, Health: ring.Health{IsFull: true}}},
	})
	w.run(time.Second, g)
	return w, g
}

func TestMaintenanceLeavesRoomInTailFilesThatCannotGrow(t *testing.T) {
	w, g := startGroupOnFullDisks(t)
	for range 2 * testTailBytes / testBatchBytes {
		if g.getLeader().core.AdmitMaintenance() {
			g.getLeader().core.Commit(&wire.CommitRequest{Batch: []byte(testBatch), IsInternal: true},
				func(_ *wire.CommitResponse, err error) { require.NoError(t, err) })
		}
		w.run(reclaimInterval, g)
	}
	require.Greater(t, w.tails[0].countUsedBytes(), int64(testTailBytes*maintenanceShare+testBatchBytes))

	g.elect(g.members[1])
	w.run(time.Second, g)
	command := g.getLeader().sendCommit(&wire.CommitRequest{Batch: []byte(testBatch), Operator: "root"})
	w.run(time.Second, g)
	require.NoError(t, *command)
	require.True(t, g.getLeader().core.IsLogFull())
}

func TestTailFilesThatRefuseFramesCountAsFullAndNotAsSilent(t *testing.T) {
	w, g := startGroupOnFullDisks(t)
	for _, tail := range w.tails {
		tail.sizeBytes = -1
	}
	g.elect(g.members[1])
	w.run(time.Second, g)
	outcome := g.getLeader().commit(testBatch)
	w.run(time.Second, g)
	require.ErrorContains(t, *outcome, "3 log nodes have a full disk (data-1, data-2, data-3)")
	require.NotContains(t, (*outcome).Error(), "silent")
	require.True(t, g.getLeader().core.IsLogFull())
}
