package diskqueue

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/diskmodel"
	"photostore/test/knownbug"
)

// measureCappedReadLatency returns the longest read of a fast disk that a hypervisor stops for the rest of each
// interval in which it has served its share of 150 operations a second.
func measureCappedReadLatency(hasRepair bool) (maxLatency time.Duration) {
	const interval, operationLimit, readInterval = 200 * time.Millisecond, 30, 25 * time.Millisecond
	f := newModelFixture(solidStateProfile)
	start, operationCount := f.now, 0
	countOperation := func() {
		if operationCount++; operationCount == operationLimit {
			remaining := interval - (f.now-start)%interval
			f.disk.SubmitRequest(diskmodel.Request{
				Length: int64(remaining.Seconds() * solidStateProfile.BytesPerSecond), OnComplete: func() {},
			})
		}
	}
	var copyNext func(error)
	copyNext = func(error) {
		countOperation()
		f.submitOperation(Operation{Class: Repair, Bytes: thumbnailBytes}, copyNext)
	}
	if hasRepair {
		copyNext(nil)
	}
	for ; f.now-start < 10*time.Second; f.runFor(readInterval) {
		if (f.now-start)%interval == 0 {
			operationCount = 0
		}
		submittedAt := f.now
		f.submitOperation(Operation{Bytes: thumbnailBytes}, func(error) {
			countOperation()
			maxLatency = max(maxLatency, f.now-submittedAt)
		})
	}
	return maxLatency
}

func TestKnownBugRepairUsesUpTheOperationsOfACappedDisk(t *testing.T) {
	const latencyLimit = 100 * time.Millisecond
	require.Less(t, measureCappedReadLatency(false), latencyLimit)
	var violation error
	if latency := measureCappedReadLatency(true); latency > latencyLimit {
		violation = fmt.Errorf("a read took %s during a repair; the limit is %s", latency, latencyLimit)
	}
	knownbug.ExpectFailure(t, violation)
}
