package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// setDown stops or resumes the nodes, and shows that in the map.
func (f *fixture) setDown(isDown bool, ids ...model.NodeID) {
	for _, id := range ids {
		f.getNode(id).isUnreachable = isDown
		f.changeMap(ring.Change{Health: []ring.HealthChange{
			{Node: id, Incarnation: f.placementMap.GetNode(id).Incarnation, Health: ring.Health{IsDown: isDown}},
		}})
	}
}

// repairStoppedFirstNode moves all partitions to nodes 2 and 3 while node 1 is stopped with the returned blobs.
func (f *fixture) repairStoppedFirstNode(isRetired bool) []model.BlobRef {
	refs := f.writeBlobs(20, 100)
	f.passGrace()
	refs = append(refs, f.writeBlobs(20, 100)...)
	f.setDown(true, 1)
	f.moveAll(2, 3)
	f.runFor(5 * time.Second)
	if isRetired {
		f.changeMap(ring.Change{Retire: []model.NodeID{1}})
		f.changeMap(ring.Change{FinishRetirement: []model.NodeID{1}})
	}
	return refs
}

func (f *fixture) restartFirstNode() {
	f.getNode(1).isUnreachable = false
	f.restartNode(1, f.copyDisk(1))
}

func TestOldDiskSuppliesTheBlobsThatAllHoldersHaveLost(t *testing.T) {
	for name, isRetired := range map[string]bool{"dead": false, "retired": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 5)
			refs := f.repairStoppedFirstNode(isRetired)
			f.setDown(true, 2, 3)
			f.moveAll(4, 5)
			f.restartFirstNode()
			f.runFor(time.Minute)
			for _, ref := range refs {
				require.True(t, f.hasBlob(4, ref) && f.hasBlob(5, ref), "blob %s", ref.ID)
			}
			require.Zero(t, f.getNode(1).store.GetUsage().Blobs)
			require.Equal(t, isRetired, f.getNode(1).areKeysErased)
		})
	}
}

func TestOldDiskKeepsIndexedBlobsWhileAHolderIsDown(t *testing.T) {
	for name, isRetired := range map[string]bool{"dead": false, "retired": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			orphan := f.writeOrphan(100)
			refs := f.repairStoppedFirstNode(isRetired)
			f.setDown(true, 2)
			f.restartFirstNode()
			f.purgeBlobs(refs[0])
			f.passGrace()
			require.False(t, f.hasBlob(1, refs[0]) || f.hasBlob(1, orphan))
			require.EqualValues(t, len(refs)-1, f.getNode(1).store.GetUsage().Blobs)
			require.False(t, f.getNode(1).areKeysErased)

			f.setDown(false, 2)
			f.runFor(2 * maxDropRetryDelay)
			f.requireConverged()
			require.Equal(t, isRetired, f.getNode(1).areKeysErased)
		})
	}
}

func TestOldDiskDeletesNothingBeforeTheLeaderCanHaveNoticedStoppedHolders(t *testing.T) {
	f := newFixture(t, 3)
	refs := f.repairStoppedFirstNode(false)
	f.restartFirstNode()
	node := f.getNode(1)
	f.sendHeartbeat(node)
	node.reconciler.ObserveHeartbeat(&wire.HeartbeatReply{State: f.state, Settings: f.settings, Interval: time.Second})
	node.reconciler.Step(t.Context())
	f.runFor(10 * time.Second)
	require.EqualValues(t, len(refs), node.store.GetUsage().Blobs)
	f.runFor(10 * time.Second)
	f.requireConverged()
}

func TestFailedDiskNeedsSalvageAfterARestore(t *testing.T) {
	f := newFixture(t, 2)
	f.writeBlobs(1, 100)
	node := f.getNode(1)
	require.Error(t, node.store.FailDisk(errors.New("read-only file system")))
	require.False(t, node.reconciler.NeedsSalvage())
	f.state.Lineage++
	f.runFor(time.Second)
	require.True(t, node.reconciler.NeedsSalvage())
	node.reconciler.ReportSalvage(f.state.Lineage)
	require.False(t, node.reconciler.NeedsSalvage())
}
