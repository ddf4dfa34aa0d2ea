// Package churn_test simulates years of a fleet: growth, joins and retirements, larger disks, failed disks,
// rack outages and a mass deletion. The default size suits CI; docs/sizing.md has the command for the full one.
package churn_test

import (
	"flag"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

var (
	yearCount        = flag.Float64("years", 1, "simulated time")
	initialHostCount = flag.Int("hosts", 30, "hosts of three disks at the start")
	partitionCount   = flag.Int("partitions", 4096, "partitions of the ring")
	copyRate         = flag.Float64("copy-rate", 30e6, "bytes a second that a disk receives by backfill")
	failureRate      = flag.Float64("failure-rate", 0.05, "fraction of the disks that fail in a year")
	seed             = flag.Uint64("seed", 1, "seed of the faults and the draws")
	steersWrites     = flag.Bool("steer", true, "pass the leader's write weights to the sampler")
	balancesBytes    = flag.Bool("balance-bytes", true, "show the controller the partitions' bytes")
)

const (
	initialFill  = 0.8
	yearlyGrowth = 0.18
	// A step lasts longStep, or shortStep while a partition lacks a copy.
	longStep  = 3 * time.Hour
	shortStep = 5 * time.Minute
	// drawsPerDisk is the number of uploads in a long step, for each disk.
	drawsPerDisk = 40
)

func TestBytesStayEvenThroughYearsOfChurn(t *testing.T) {
	f := newModelFleet(t)
	f.addHosts(*initialHostCount, firstDiskTerabytes)
	f.runController()
	meanBytes := initialFill * firstDiskTerabytes * 1e12 * float64(len(f.disks)) / replicaCount / float64(len(f.usage))
	for partition := range f.usage {
		f.addBytes(model.PartitionID(partition), meanBytes*(1+0.01*f.random.NormFloat64()))
	}
	start, duration := f.now, time.Duration(*yearCount*float64(year))
	events, seen := append(f.scheduleEvents(duration), event{at: 2 * duration}), observations{minSettledRatio: 1}
	for f.now.Sub(start) < duration {
		for ; events[0].at <= f.now.Sub(start); events = events[1:] {
			events[0].run()
		}
		f.runController()
		status, step := f.controller.BuildStatus(f.now, f.view), longStep
		if status.Partitions.ByCopyCount[replicaCount] < *partitionCount {
			step = shortStep
		}
		step = min(step, events[0].at-f.now.Sub(start))
		seen.recordSpread(f, status, step)
		seen.recordRedundancy(f, status, step)
		f.uploadBytes(f.sumBytes()*math.Log1p(yearlyGrowth)*float64(step)/float64(year),
			1+int(float64(drawsPerDisk*len(f.disks))*float64(step)/float64(longStep)), step)
		f.copyVnodes(step)
		f.now = f.now.Add(step)
	}

	t.Logf("%d disks hold %.1f PB at the end; settled for %.0f%% of the time",
		len(f.disks), replicaCount*f.sumBytes()/1e15, 100*float64(seen.settledTime)/float64(duration))
	t.Logf("bytes against the share: %.4f to %.4f while settled, at most %.4f at any time",
		seen.minSettledRatio, seen.maxSettledRatio, seen.maxRatio)
	t.Logf("copied %.2f PB, %.3f times the minimum", f.copiedBytes/1e15, f.copiedBytes/seen.minimumBytes)
	t.Logf("a new disk had at most %.3f times the reads of older ones of its size", seen.maxNewDiskLoad)
	t.Logf("below 3 copies: %.1f h for %d failed disks (%.0f min for the mean vnode), %.1f h for rack outages; "+
		"at 1 copy: %.1f h", seen.repairTime.Hours(), seen.failureCount,
		60*seen.repairPartitionHours/float64(seen.lostVnodeCount), seen.outageTime.Hours(), seen.singleCopyTime.Hours())
	require.Positive(t, seen.settledTime)
	require.InDelta(t, 1, seen.minSettledRatio, 0.02)
	require.InDelta(t, 1, seen.maxSettledRatio, 0.02)
	// The minimum leaves out the repairs during the long rack outages, and the copies back.
	require.Less(t, f.copiedBytes, 1.15*seen.minimumBytes)
	require.Less(t, seen.maxNewDiskLoad, 1.25)
}
