package reconcile

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"photostore/internal/cluster/model"
)

// requireReplicas checks promise P5 and the meaning of a confirmation.
func (f *fixture) requireReplicas() {
	for _, ref := range f.blobs {
		partition, copyCount := f.placementMap.LocateBlob(ref.ID), 0
		for _, holder := range partition.ListHolders() {
			if f.hasBlob(holder, ref) {
				copyCount++
			} else if owner := partition.FindOwner(holder); owner != nil {
				require.False(f.t, f.placementMap.IsConfirmed(*owner),
					"node %d is confirmed without blob %s", holder, ref.ID)
			}
		}
		require.GreaterOrEqual(f.t, copyCount, testReplicaCount, "copies of blob %s", ref.ID)
	}
}

// Heartbeats and steps are separate actions, so the nodes act on assignments of any age. The cap
// makes each backfill take many steps.
func TestRandomHistoriesKeepEveryReplicaAndConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, 4)
		f.settings.BackgroundBytesPerSecond = 1000
		f.writeBlobs(20, 100)
		f.passGenerations(rapid.SampledFrom([]int{0, model.GenerationsPerGrace + 1}).Draw(t, "age"))
		nodes := rapid.Map(rapid.IntRange(1, len(f.nodes)), func(id int) model.NodeID { return model.NodeID(id) })
		partitions := rapid.Map(rapid.IntRange(0, testPartitionCount-1), func(id int) model.PartitionID {
			return model.PartitionID(id)
		})
		t.Repeat(map[string]func(*rapid.T){
			"":       func(*rapid.T) { f.requireReplicas() },
			"write":  func(*rapid.T) { f.writeBlobs(5, 100) },
			"orphan": func(*rapid.T) { f.writeOrphan(100) },
			"purge": func(t *rapid.T) {
				if refs := f.listIndexed(partitions.Draw(t, "partition")); len(refs) > 0 &&
					refs[0].ID.GetGeneration() < f.state.Floor {
					f.purgeBlobs(refs[0])
				}
			},
			"advance": func(t *rapid.T) {
				for range rapid.IntRange(1, model.GenerationsPerGrace).Draw(t, "count") {
					f.advanceGeneration()
				}
			},
			"move": func(t *rapid.T) {
				f.move(partitions.Draw(t, "partition"),
					rapid.SliceOfNDistinct(nodes, testReplicaCount, testReplicaCount, rapid.ID).Draw(t, "owners")...)
			},
			"crash": func(t *rapid.T) {
				id := nodes.Draw(t, "node")
				f.restartNode(id, f.copyDisk(id))
			},
			"toggle": func(t *rapid.T) {
				node := f.getNode(nodes.Draw(t, "node"))
				node.isUnreachable = !node.isUnreachable
			},
			"heartbeat": func(t *rapid.T) { f.sendHeartbeat(f.getNode(nodes.Draw(t, "node"))) },
			"step": func(*rapid.T) {
				f.now = f.now.Add(300 * time.Millisecond)
				for _, node := range f.nodes {
					node.reconciler.Step(context.Background())
				}
			},
			"run": func(*rapid.T) { f.runFor(time.Second) },
		})
		for _, node := range f.nodes {
			node.isUnreachable = false
		}
		f.runFor(time.Minute)
		f.passGrace()
		f.requireConverged()
	})
}
