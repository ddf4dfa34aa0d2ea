package diskqueue

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/diskmodel"
	"photostore/test/knownbug"
)

func (f *modelFixture) stallDisk(duration time.Duration) {
	f.disk.SubmitRequest(diskmodel.Request{
		Length: int64(duration.Seconds() * f.disk.Profile.BytesPerSecond), OnComplete: func() {},
	})
}

// runCappedRepair runs 40 reads a second and a repair on a fast disk that a hypervisor stops for the rest of each
// interval in which it has served its share of 150 operations a second. The results omit the warmup.
func runCappedRepair(duration, warmup time.Duration) (maxReadLatency time.Duration, copiesPerSecond float64) {
	const interval, operationLimit, readInterval = 200 * time.Millisecond, 30, 25 * time.Millisecond
	f := newModelFixture(solidStateProfile)
	start, operationCount, copyCount := f.now, 0, 0
	countOperation := func() {
		if operationCount++; operationCount == operationLimit {
			f.stallDisk(interval - (f.now-start)%interval)
		}
	}
	copyAt, isCopying := f.now, false
	startCopy := func() {
		isCopying = true
		f.submitOperation(Operation{Class: Repair, Bytes: thumbnailBytes}, func(error) {
			countOperation()
			if isCopying, copyAt = false, f.now+f.ReserveOperation(f.now, Repair); f.now-start >= warmup {
				copyCount++
			}
		})
	}
	for ; f.now-start < duration; f.runFor(10 * time.Microsecond) {
		if (f.now-start)%interval == 0 {
			operationCount = 0
		}
		if !isCopying && f.now >= copyAt {
			startCopy()
		}
		if submittedAt := f.now; (f.now-start)%readInterval == 0 {
			f.ReserveOperation(f.now, ClientRead)
			f.submitOperation(Operation{Bytes: thumbnailBytes}, func(error) {
				if countOperation(); submittedAt-start >= warmup {
					maxReadLatency = max(maxReadLatency, f.now-submittedAt)
				}
			})
		}
	}
	return maxReadLatency, float64(copyCount) / (duration - warmup).Seconds()
}

func TestRepairLeavesTheReadsTheirOperationsOfACappedDisk(t *testing.T) {
	maxReadLatency, copiesPerSecond := runCappedRepair(10*time.Second, time.Second)
	require.Less(t, maxReadLatency, 10*time.Millisecond)
	require.Greater(t, copiesPerSecond, 65.0)
}

// The queue measures the limit again after each limitLifetime, in the same way as at the start.
func TestKnownBugMeasurementOfACappedDiskDelaysReads(t *testing.T) {
	var violation error
	if maxReadLatency, _ := runCappedRepair(2*time.Second, 0); maxReadLatency > 50*time.Millisecond {
		violation = fmt.Errorf("a read takes %s while the queue measures the limit", maxReadLatency)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestPausesOfAnUncappedDiskDoNotSlowTheRepair(t *testing.T) {
	for name, selectTimes := range map[string]func(*modelFixture) (pause, interval time.Duration){
		"short": func(*modelFixture) (_, _ time.Duration) { return 20 * time.Millisecond, 100 * time.Millisecond },
		"long":  func(*modelFixture) (_, _ time.Duration) { return 2 * time.Second, 2100 * time.Millisecond },
		"irregular": func(f *modelFixture) (_, _ time.Duration) {
			pause := scaleDuration(100*time.Millisecond, f.random.ExpFloat64())
			return pause, pause + scaleDuration(50*time.Millisecond, f.random.ExpFloat64())
		},
	} {
		f := newModelFixture(solidStateProfile)
		f.startEndlessJob(Repair)
		for range 50 {
			pause, interval := selectTimes(f)
			f.stallDisk(pause)
			f.runFor(interval)
			require.Zero(t, f.ReserveOperation(f.now, Repair)+f.ReserveOperation(f.now, Repair), name)
		}
	}
}

func TestRegularPausesOfAnIdleDiskAreNoLimit(t *testing.T) {
	f := newModelFixture(solidStateProfile)
	for range 50 {
		f.stallDisk(120 * time.Millisecond)
		for range 20 {
			f.submitOperation(Operation{Bytes: thumbnailBytes}, func(error) {})
			f.runFor(10 * time.Millisecond)
		}
		require.Zero(t, f.ReserveOperation(f.now, Repair)+f.ReserveOperation(f.now, Repair))
	}
}
