package churn_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/planner"
)

const (
	// New disks have firstDiskTerabytes in the first half year, and then grow by yearlyTerabytes each year.
	firstDiskTerabytes = 20
	yearlyTerabytes    = 4
	// Of 310 hosts, 16 join and 14 retire each month, in two batches each.
	monthlyJoinFraction       = 16.0 / 310
	monthlyRetirementFraction = 14.0 / 310
)

// event happens at a time since the start of the simulation.
type event struct {
	at  time.Duration
	run func()
}

// scheduleEvents returns the events in order of time. They depend only on the seed.
func (f *modelFleet) scheduleEvents(duration time.Duration) (events []event) {
	random := rand.New(rand.NewPCG(*seed, 1))
	schedule := func(at time.Duration, run func()) { events = append(events, event{at, run}) }
	countBatch := func(batch int, monthlyFraction float64) int {
		size := monthlyFraction * float64(*initialHostCount) / 2
		return int(size*float64(batch+1)+0.5) - int(size*float64(batch)+0.5)
	}
	const batchInterval = year / 24
	for batch := range int(duration / batchInterval) {
		at := longStep + time.Duration(batch)*batchInterval
		diskTerabytes := firstDiskTerabytes + yearlyTerabytes*int((at+year/2)/year)
		schedule(at, func() {
			if batch%12 == 0 {
				f.t.Logf("%.1f years have passed", float64(at)/float64(year))
			}
			f.removeDrainedDisks()
			f.addHosts(countBatch(batch, monthlyJoinFraction), diskTerabytes)
		})
		schedule(at+batchInterval/2, func() { f.retireOldestHosts(countBatch(batch, monthlyRetirementFraction)) })
		schedule(at+time.Duration(random.Int64N(int64(batchInterval))), func() { f.controller = controller.New() })
	}
	for at := time.Hour; at < duration; at += day {
		chance, position := random.Float64(), random.Float64()
		schedule(at, func() {
			if chance < *failureRate*float64(len(f.disks))*float64(day)/float64(year) {
				f.disks[int(position*float64(len(f.disks)))].isStopped = true
				f.detectFailures()
			}
		})
	}
	// A rack is out every two months, alternately for less and for much more than the repair delay.
	for index := range int(duration / (year / 6)) {
		at := time.Duration(index)*year/6 + time.Duration(random.Int64N(int64(year/7)))
		rack, length := fmt.Sprint(random.IntN(rackCount)), []time.Duration{5 * time.Minute, 4 * time.Hour}[index%2]
		schedule(at, func() { f.stopRack(rack) })
		schedule(at+length, f.restartRack)
	}
	// Half of what the first fifth of the time added is deleted at once.
	before, after := slices.Clone(f.usage), []model.Digest(nil)
	schedule(duration/5, func() { after = slices.Clone(f.usage) })
	schedule(duration/2, func() {
		for partition := range after {
			f.addBytes(model.PartitionID(partition), float64(before[partition].Bytes-after[partition].Bytes)/2)
		}
	})
	slices.SortStableFunc(events, func(a, b event) int { return int(a.at - b.at) })
	return events
}

func (f *modelFleet) retireOldestHosts(count int) {
	var hosts []string
	var retiring []model.NodeID
	members := planner.ListMembers(f.view.Map)
	slices.SortFunc(members, func(a, b *ring.Node) int { return int(a.Disk) - int(b.Disk) })
	for _, node := range members {
		if hosts = slices.Compact(append(hosts, node.Host)); len(hosts) > count {
			break
		}
		retiring = append(retiring, node.ID)
	}
	if len(retiring) > 0 {
		f.applyChange(&ring.Change{Retire: retiring})
	}
}

// removeDrainedDisks forgets the disks that are retired, or have failed and are repaired.
func (f *modelFleet) removeDrainedDisks() {
	var drained []model.NodeID
	disks := f.mapDisks()
	for _, node := range f.controller.BuildStatus(f.now, f.view).DataNodes {
		disk := disks[node.ID]
		isRepaired := node.State == "dead" && !disk.isInOutage && node.VnodeCount+node.RetainedVnodes == 0
		if node.State == "retired" || isRepaired {
			drained, disk.isStopped = append(drained, node.ID), true
		}
	}
	if len(drained) == 0 {
		return
	}
	f.detectFailures()
	f.applyChange(&ring.Change{Forget: drained})
	f.disks = slices.DeleteFunc(f.disks,
		func(disk *modelDisk) bool { return f.view.Map.FindNodeByDisk(disk.registration.Disk) == nil })
}

func (f *modelFleet) stopRack(rack string) {
	for _, disk := range f.disks {
		if disk.registration.Rack == rack && !disk.isStopped {
			disk.isStopped, disk.isInOutage = true, true
		}
	}
	f.detectFailures()
}

func (f *modelFleet) restartRack() {
	for _, disk := range f.disks {
		if disk.isInOutage {
			disk.isStopped, disk.isInOutage = false, false
			disk.registration.StartID++
		}
	}
}
