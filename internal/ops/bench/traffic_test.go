package bench

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countArrivals returns the number of starts of each operation in each second.
func countArrivals(t *testing.T, workload Workload, rate float64, duration time.Duration) map[droppedArrivals]int {
	parsed, err := parseWorkload(workload)
	require.NoError(t, err)
	starts := newSchedule(Load{Rate: rate, Warmup: time.Second, Duration: duration, Start: time.Now()}, parsed)
	starts.dropExpiredStarts(time.Now().Add(2 * duration))
	return starts.droppedCounts
}

func TestBurstsMultiplyOnlyTheirOperationsAndSeconds(t *testing.T) {
	workload := newTestWorkload("get:60,put:20")
	workload.Bursts = "put:5@1s+2s,all:2@2s+1s/2s"
	counts := countArrivals(t, workload, 80_000, 6*time.Second)
	for second, expected := range [][2]int{{60, 20}, {60, 100}, {120, 200}, {60, 20}, {120, 40}, {60, 20}} {
		require.InEpsilon(t, 1000*expected[0], counts[droppedArrivals{second, OperationGet}], 0.06, second)
		require.InEpsilon(t, 1000*expected[1], counts[droppedArrivals{second, OperationPut}], 0.06, second)
	}
}

func TestVariationKeepsTheMeanRateAndVariesTheWriteShare(t *testing.T) {
	workload := newTestWorkload(DefaultMix)
	workload.Variation = 0.5
	parsed, err := parseWorkload(workload)
	require.NoError(t, err)
	const secondCount = 10_000
	var putShares []float64
	rateSum := 0.0
	for second := range secondCount {
		mix, rateFactor := parsed.computeTraffic(second)
		putShares, rateSum = append(putShares, mix.getShare(OperationPut)), rateSum+rateFactor
	}
	require.InEpsilon(t, 1, rateSum/secondCount, 0.02)
	slices.Sort(putShares)
	require.Less(t, putShares[secondCount/10], 0.06)
	require.Greater(t, putShares[secondCount*9/10], 0.22)
}

func TestLognormalSizesHaveTheirMedianAndDeviation(t *testing.T) {
	workload := newTestWorkload(DefaultMix)
	workload.Sizes = "2MB~0.5"
	parsed, err := parseWorkload(workload)
	require.NoError(t, err)
	objects := newObjectSet(parsed, "test", 1)
	sizes := make([]int64, 100_000)
	for index := range sizes {
		sizes[index] = objects.getObject(index).size
	}
	slices.Sort(sizes)
	require.InEpsilon(t, 2e6, sizes[50_000], 0.01)
	require.InEpsilon(t, 2e6*math.Exp(0.5), sizes[84_134], 0.01)
	require.LessOrEqual(t, sizes[len(sizes)-1], parsed.sizeRanges.values[0].maximum)
}

func FuzzWorkloadIsRefusedOrHasAPositiveRate(f *testing.F) {
	f.Add("2MB~0.5:3,1KB-2KB", "put:5@30s+10s,all:0.5@0s+5s/1m")
	f.Fuzz(func(t *testing.T, sizes, bursts string) {
		workload := newTestWorkload(DefaultMix)
		workload.Sizes, workload.Bursts = sizes, bursts
		parsed, err := parseWorkload(workload)
		if err != nil || len(parsed.bursts) > 50 {
			return
		}
		_, rateFactor := parsed.computeTraffic(30)
		require.Positive(t, rateFactor)
		require.InDelta(t, maxObjectSize/2, newObjectSet(parsed, "test", 1).getObject(0).size, maxObjectSize/2)
	})
}
