package churn_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

const (
	day           = 24 * time.Hour
	year          = 365 * day
	replicaCount  = 3
	rackCount     = 10
	disksPerHost  = 3
	meanBlobBytes = 620e3
	// popularityLifetime is the time in which the reads of a new photo fall to 1/e.
	popularityLifetime = 7 * day
	// oldDiskAvoidance is how often a gateway avoids a disk of the oldest of several generations as slow.
	oldDiskAvoidance = 0.15
)

// modelDisk is a data node that copies at a fixed rate.
type modelDisk struct {
	registration ring.Registration
	joinedAt     time.Time
	// A disk that is stopped and not in a rack's outage never returns.
	isStopped, isInOutage bool
	copiedBytes           int64
	// partialBytes is what the disk has copied of the next vnode.
	partialBytes int64
}

// modelFleet runs the production controller, planner and partition sampler against model disks and clients.
type modelFleet struct {
	t          *testing.T
	random     *rand.Rand
	now        time.Time
	controller *controller.Controller
	view       controller.View
	// disks is in order of joining.
	disks       []*modelDisk
	hostCount   int
	copiedBytes float64
	// usage and recentBytes are indexed by partition. The reads of a partition follow its recentBytes.
	usage       []model.Digest
	recentBytes []float64
	// completeHolders has the holders of each moved partition that have all its blobs.
	completeHolders map[model.PartitionID][]model.NodeID
}

func newModelFleet(t *testing.T) *modelFleet {
	placementMap, err := ring.NewMap(*partitionCount, replicaCount)
	require.NoError(t, err)
	f := &modelFleet{
		t: t, random: rand.New(rand.NewPCG(*seed, 0)), now: time.Unix(1e9, 0), controller: controller.New(),
		usage: make([]model.Digest, *partitionCount), recentBytes: make([]float64, *partitionCount),
		completeHolders: map[model.PartitionID][]model.NodeID{},
	}
	f.view = controller.View{
		State: indexquery.State{Cluster: 1, Format: model.NewestFormat}, Map: placementMap,
		Settings: model.NewSettings(10*time.Minute, 15*time.Minute), ReadUsage: func() []model.Digest { return nil },
	}
	if *balancesBytes {
		f.view.ReadUsage = func() []model.Digest { return f.usage }
	}
	return f
}

func (f *modelFleet) addHosts(count, diskTerabytes int) {
	for range count {
		for position := range disksPerHost {
			registration := ringtest.NewRegistration(f.hostCount*disksPerHost + position + 1)
			registration.Host, registration.Rack = fmt.Sprint(f.hostCount), fmt.Sprint(f.hostCount%rackCount)
			registration.Weight = uint32(diskTerabytes)
			f.disks = append(f.disks, &modelDisk{registration: registration, joinedAt: f.now})
		}
		f.hostCount++
	}
	f.runController()
}

// mapDisks returns the disks by node ID.
func (f *modelFleet) mapDisks() map[model.NodeID]*modelDisk {
	byDisk, byNode := map[model.DiskID]*modelDisk{}, map[model.NodeID]*modelDisk{}
	for _, disk := range f.disks {
		byDisk[disk.registration.Disk] = disk
	}
	for node := range f.view.Map.Nodes() {
		byNode[node.ID] = byDisk[node.Disk]
	}
	return byNode
}

func (f *modelFleet) sumBytes() (total float64) {
	for _, digest := range f.usage {
		total += float64(digest.Bytes)
	}
	return total
}

func (f *modelFleet) addBytes(partition model.PartitionID, byteCount float64) {
	f.usage[partition].Bytes += int64(byteCount)
	f.usage[partition].Count = f.usage[partition].Bytes / meanBlobBytes
}

func (f *modelFleet) applyChange(change *ring.Change) {
	for _, move := range change.Moves {
		partition := f.view.Map.GetPartition(move.Partition)
		f.completeHolders[partition.ID] = slices.DeleteFunc(partition.ListHolders(),
			func(id model.NodeID) bool { return !f.hasAllBlobs(partition, id) })
	}
	environment := ringtest.NewEnvironment(false)
	environment.IsPartitionEmpty = func(partition model.PartitionID) bool { return f.usage[partition].Bytes == 0 }
	next, err := f.view.Map.Apply(change, environment)
	require.NoError(f.t, err)
	f.view.Map = next
}

func (f *modelFleet) hasAllBlobs(partition *ring.Partition, holder model.NodeID) bool {
	owner := partition.FindOwner(holder)
	return (owner != nil && owner.Confirmed != 0) || slices.Contains(f.completeHolders[partition.ID], holder)
}

// runController delivers a heartbeat of every running disk, and applies the changes that follow.
func (f *modelFleet) runController() {
	meanBytes := int64(replicaCount * f.sumBytes() / float64(len(f.disks)))
	for _, disk := range f.disks {
		if disk.isStopped {
			continue
		}
		_, err := f.controller.HandleHeartbeat(f.view, &wire.HeartbeatRequest{
			Registration: disk.registration, AssignmentEpoch: f.view.Map.GetEpoch(),
			Report: wire.NodeReport{
				BlobCount: meanBytes / meanBlobBytes, BlobBytes: meanBytes, CopiedBytes: disk.copiedBytes,
			},
		})
		require.NoError(f.t, err)
	}
	for change := f.controller.Step(f.now, f.view); change != nil; change = f.controller.Step(f.now, f.view) {
		f.applyChange(change)
	}
}

// detectFailures runs the controller in short steps until it has noticed the stopped disks.
func (f *modelFleet) detectFailures() {
	const step = 3 * controller.StepInterval
	for range controller.ComputeDetectionTime(len(f.disks))/step + 1 {
		f.now = f.now.Add(step)
		f.runController()
	}
}

// uploadBytes draws partitions as a gateway does. Each of the drawCount draws stands for many blobs.
func (f *modelFleet) uploadBytes(byteCount float64, drawCount int, duration time.Duration) {
	decay := math.Exp(-float64(duration) / float64(popularityLifetime))
	for partition := range f.recentBytes {
		f.recentBytes[partition] *= decay
	}
	var weights ring.WriteWeights
	if *steersWrites {
		weights = f.controller.GetWriteWeights()
	}
	sampler := f.view.Map.NewPartitionSampler(weights)
	oldestWeight, newestWeight := f.disks[0].registration.Weight, f.disks[len(f.disks)-1].registration.Weight
	isAvoided := func(owner ring.Owner) bool {
		isOld := oldestWeight < newestWeight && f.view.Map.GetNode(owner.Node).Weight == oldestWeight
		return isOld && f.random.Float64() < oldDiskAvoidance
	}
	for range drawCount {
		partition := sampler.Draw(f.random.IntN)
		for slices.ContainsFunc(partition.Owners, isAvoided) {
			partition = sampler.Draw(f.random.IntN)
		}
		f.addBytes(partition.ID, byteCount/float64(drawCount))
		f.recentBytes[partition.ID] += byteCount / float64(drawCount)
	}
}

// copyVnodes lets each disk work on its unconfirmed vnodes for duration, repairs first.
func (f *modelFleet) copyVnodes(duration time.Duration) {
	placementMap, disks := f.view.Map, f.mapDisks()
	queues := make([][]*ring.Partition, placementMap.GetMaxNodeID()+1)
	for partition := range placementMap.Partitions() {
		for _, owner := range partition.Owners {
			switch {
			case placementMap.IsConfirmed(owner):
			case placementMap.GetAssignedPartition(partition, owner.Node).IsRepair:
				queues[owner.Node] = slices.Insert(queues[owner.Node], 0, partition)
			default:
				queues[owner.Node] = append(queues[owner.Node], partition)
			}
		}
	}
	for node := range placementMap.Nodes() {
		disk, budget := disks[node.ID], int64(*copyRate*duration.Seconds())
		if disk.isStopped {
			continue
		}
		confirm := &ring.Confirm{Node: node.ID, Incarnation: node.Incarnation}
		for _, partition := range queues[node.ID] {
			if !f.hasAllBlobs(partition, node.ID) && !disk.copyVnode(f.usage[partition.ID].Bytes, &budget) {
				continue
			}
			confirm.Partitions = append(confirm.Partitions,
				ring.Confirmation{Partition: partition.ID, Epoch: placementMap.GetEpoch()})
		}
		f.copiedBytes += float64(int64(*copyRate*duration.Seconds()) - budget)
		if len(confirm.Partitions) > 0 {
			f.applyChange(&ring.Change{Confirm: confirm})
		}
	}
}

// copyVnode takes the bytes that it copies from budget, and reports whether the vnode is complete.
func (d *modelDisk) copyVnode(size int64, budget *int64) bool {
	if *budget == 0 {
		return false
	}
	amount := min(*budget, max(0, size-d.partialBytes))
	*budget, d.copiedBytes, d.partialBytes = *budget-amount, d.copiedBytes+amount, d.partialBytes+amount
	if d.partialBytes < size {
		return false
	}
	d.partialBytes -= size
	return true
}
