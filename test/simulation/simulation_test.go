package simulation_test

import (
	"flag"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/simulation"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", 200, "number of seeds of TestSeeds")
	isTraced  = flag.Bool("trace-seeds", false, "print the faults, commits and logs of each seed")
	duration  = flag.Duration("duration", 0, "start no further seed after this time; zero means no limit")
)

// minSeedsForAllPaths is the number of seeds from which every rare path must be reached.
const minSeedsForAllPaths = 200

func TestSeeds(t *testing.T) {
	t.Parallel()
	var trace io.Writer
	if *isTraced {
		trace = t.Output()
	}
	var total simulation.Result
	runCount, start := uint64(0), time.Now()
	for ; runCount < *seedCount && (*duration == 0 || time.Since(start) < *duration); runCount++ {
		seed := *firstSeed + runCount
		result, err := simulation.Run(seed, trace)
		if err != nil {
			t.Errorf("%v\nreplay: go test ./test/simulation -run TestSeeds -first-seed %d -seeds 1 -trace-seeds", err, seed)
		}
		total.SimulatedTime += result.SimulatedTime
		total.StepCount += result.StepCount
		total.FaultCount += result.FaultCount
		total.MutationCount += result.MutationCount
		total.ReadCount += result.ReadCount
		for path, count := range result.PathCounts {
			total.PathCounts[path] += count
		}
	}
	t.Logf("seeds: %d\nsimulated seconds: %.0f\nsteps: %d\nfaults: %d\nacknowledged mutations: %d\nchecked reads: %d",
		runCount, total.SimulatedTime.Seconds(), total.StepCount, total.FaultCount, total.MutationCount, total.ReadCount)
	for path, count := range total.PathCounts {
		t.Logf("%v: %d", simulation.Path(path), count)
		assert.True(t, count > 0 || runCount < minSeedsForAllPaths, "no seed reached the path %q", simulation.Path(path))
	}
}

func TestSeedGivesSameTrace(t *testing.T) {
	t.Parallel()
	traceHashes := map[uint64]bool{}
	for offset := range max(1, *seedCount/4) {
		first, _ := simulation.Run(*firstSeed+offset, nil)
		second, _ := simulation.Run(*firstSeed+offset, nil)
		assert.Equal(t, first, second, "seed %d", *firstSeed+offset)
		require.NotContains(t, traceHashes, first.TraceHash)
		traceHashes[first.TraceHash] = true
	}
}
