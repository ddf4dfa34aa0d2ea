package churn_test

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

const newDiskAge = 90 * day

// observations are the results of a simulation. A ratio compares a member's bytes with its share by weight.
type observations struct {
	maxRatio, maxSettledRatio, minSettledRatio float64
	// maxNewDiskLoad compares the reads of a disk below newDiskAge with those of older disks of its size.
	maxNewDiskLoad float64
	// minimumBytes sums the shares that changed hands through joins, retirements and failed disks.
	minimumBytes float64
	settledTime  time.Duration
	// repairTime and outageTime are the times in which a partition lacked a copy, by cause.
	repairTime, outageTime, singleCopyTime time.Duration
	// repairPartitionHours sums the time without a copy over the lostVnodeCount partitions of failed disks.
	repairPartitionHours         float64
	failureCount, lostVnodeCount int

	// The remaining fields describe the previous step.
	shares        map[model.NodeID]float64
	degradedCount int
	stoppedDisks  []*modelDisk
	isOutage      bool
}

// recordSpread derives the members' bytes and shares from the model, not from the status.
func (o *observations) recordSpread(f *modelFleet, status *statusapi.Status, step time.Duration) {
	placementMap, disks, totalBytes := f.view.Map, f.mapDisks(), replicaCount*f.sumBytes()
	storedBytes := make([]float64, placementMap.GetMaxNodeID()+1)
	recentBytes := slices.Clone(storedBytes)
	for partition := range placementMap.Partitions() {
		for _, owner := range partition.Owners {
			storedBytes[owner.Node] += float64(f.usage[partition.ID].Bytes)
			recentBytes[owner.Node] += f.recentBytes[partition.ID]
		}
	}
	var members []*ring.Node
	totalWeight, oldLoads, oldCounts := 0.0, map[uint32]float64{}, map[uint32]float64{}
	for node := range placementMap.Nodes() {
		disk := disks[node.ID]
		if node.State != ring.NodeActive || (disk.isStopped && !disk.isInOutage) {
			continue
		}
		members, totalWeight = append(members, node), totalWeight+float64(node.Weight)
		if f.now.Sub(disk.joinedAt) > newDiskAge {
			oldLoads[node.Weight] += recentBytes[node.ID]
			oldCounts[node.Weight]++
		}
	}
	shares := map[model.NodeID]float64{}
	for _, node := range members {
		shares[node.ID] = float64(node.Weight) / totalWeight
		if o.shares != nil {
			o.minimumBytes += max(0, shares[node.ID]-o.shares[node.ID]) * totalBytes
		}
		ratio := storedBytes[node.ID] / (shares[node.ID] * totalBytes)
		o.maxRatio = max(o.maxRatio, ratio)
		if status.IsSettled {
			o.minSettledRatio, o.maxSettledRatio = min(o.minSettledRatio, ratio), max(o.maxSettledRatio, ratio)
		}
		if count := oldCounts[node.Weight]; count > 0 && f.now.Sub(disks[node.ID].joinedAt) <= newDiskAge {
			o.maxNewDiskLoad = max(o.maxNewDiskLoad, recentBytes[node.ID]*count/oldLoads[node.Weight])
		}
	}
	o.shares = shares
	if status.IsSettled {
		o.settledTime += step
	}
}

// recordRedundancy also requires that only a disk that stops takes a copy away (promise P5).
func (o *observations) recordRedundancy(f *modelFleet, status *statusapi.Status, step time.Duration) {
	byCopyCount := status.Partitions.ByCopyCount
	degradedCount := len(f.usage) - byCopyCount[replicaCount]
	stoppedDisks := slices.DeleteFunc(slices.Clone(f.disks), func(disk *modelDisk) bool { return !disk.isStopped })
	o.isOutage = (o.isOutage && degradedCount > 0) ||
		slices.ContainsFunc(stoppedDisks, func(disk *modelDisk) bool { return disk.isInOutage })
	require.Zero(f.t, byCopyCount[0])
	if degradedCount > o.degradedCount {
		require.True(f.t, slices.ContainsFunc(stoppedDisks,
			func(disk *modelDisk) bool { return !slices.Contains(o.stoppedDisks, disk) }), "a move took a copy away")
		if !o.isOutage {
			o.failureCount, o.lostVnodeCount = o.failureCount+1, o.lostVnodeCount+degradedCount-o.degradedCount
		}
	}
	if o.isOutage {
		o.outageTime += step
	} else if degradedCount > 0 {
		o.repairTime += step
		o.repairPartitionHours += float64(degradedCount) * step.Hours()
	}
	if byCopyCount[1] > 0 {
		o.singleCopyTime += step
	}
	o.degradedCount, o.stoppedDisks = degradedCount, stoppedDisks
}
