package diskmodel

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testDiskSize = 1 << 40

func TestSimpleProfileChargesSeeksTransfersAndFlushes(t *testing.T) {
	disk := NewDisk(Simple, testDiskSize)
	for index, step := range []struct {
		request              Request
		expectedMicroseconds int64
	}{
		{Request{Operation: Read, Offset: 1e9, Length: 150e3}, 7700},
		{Request{Operation: Flush}, 0},
		{Request{Operation: Write, Offset: 1e9 + 150e3, Length: 300e3}, 2000},
		{Request{Operation: Flush}, 4000},
		{Request{Operation: Read, Offset: 1e9 + 600e3, Length: 150e3}, 2000},
		{Request{Operation: Read, Offset: 1e9, Length: 150e3}, 7700},
	} {
		require.Equal(t, step.expectedMicroseconds, disk.ServeRequest(step.request).Microseconds(), "step %d", index)
	}
	require.Equal(t, Counters{
		BusyTime: 23400 * time.Microsecond, SeekCount: 2, FlushCount: 1, ReadBytes: 450e3, WrittenBytes: 300e3,
	}, disk.Counters)
	disk.Slowdown = 10
	require.Equal(t, 67*time.Millisecond, disk.ServeRequest(Request{Operation: Read}))
}

func measureRandomReadTime(profile Profile, queueDepth int) time.Duration {
	const readCount = 20000
	disk, random := NewDisk(profile, testDiskSize), rand.New(rand.NewPCG(1, 2))
	for index := range readCount + queueDepth - 1 {
		disk.SubmitRequest(Request{Operation: Read, Offset: random.Int64N(testDiskSize)})
		if index >= queueDepth-1 {
			disk.StartNext()
		}
	}
	return disk.Counters.BusyTime / readCount
}

func TestOnlyTheReorderingProfileGainsFromADeepQueue(t *testing.T) {
	const publishedSeekAndLatency = (7400 + 4160) * time.Microsecond
	require.InEpsilon(t, publishedSeekAndLatency, measureRandomReadTime(Reordering, 1), 0.01)
	require.Less(t, measureRandomReadTime(Reordering, 32), publishedSeekAndLatency/2)
	require.InEpsilon(t, Simple.MaxSeekTime, measureRandomReadTime(Simple, 32), 0.01)
}

func TestSequentialReadsDoNotStarveADistantOne(t *testing.T) {
	disk := NewDisk(Reordering, testDiskSize)
	disk.SubmitRequest(Request{Operation: Read, Offset: testDiskSize / 2})
	for index := range Reordering.QueueDepth + 1 {
		disk.SubmitRequest(Request{Operation: Read, Offset: int64(index) * 4096, Length: 4096})
		request, _, _ := disk.StartNext()
		require.Equal(t, index == Reordering.QueueDepth, request.Offset == testDiskSize/2)
	}
}

func TestFlushIsABarrier(t *testing.T) {
	disk := NewDisk(Reordering, testDiskSize)
	requests := []Request{{Operation: Write, Offset: testDiskSize / 2}, {Operation: Flush}, {Operation: Read}}
	for _, request := range requests {
		disk.SubmitRequest(request)
	}
	for _, expected := range requests {
		request, _, _ := disk.StartNext()
		require.Equal(t, expected, request)
	}
}
