package simulation_test

import (
	"flag"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"photostore/test/simulation"
)

// quickSeedCount seeds must reach every rare path.
const quickSeedCount = 200

var (
	firstSeed         = flag.Uint64("first-seed", 0, "first seed")
	seedCount         = flag.Uint64("seeds", quickSeedCount, "number of seeds of TestSeeds")
	disasterSeedCount = flag.Uint64("disaster-seeds", 10, "number of seeds of each disaster and scripted schedule")
	protocolSeedCount = flag.Uint64("protocol-seeds", 200, "number of seeds of TestLogProtocol")
	replayCount       = flag.Uint64("replays", 20, "number of seeds of TestSeedGivesSameTrace")
	isTraced          = flag.Bool("trace-seeds", false, "print the faults, commits and logs of each seed")
	stopPattern       = flag.String("stop-at", "", "regular expression of a violation that ends the seeds")
)

func TestMain(m *testing.M) {
	// A run allocates far more than it keeps.
	debug.SetGCPercent(500)
	os.Exit(m.Run())
}

// runSeeds calls run for count seeds, on all cores.
func runSeeds(count uint64, run func(seed uint64)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range count {
		workers.Go(func() error { run(*firstSeed + offset); return nil })
	}
	_ = workers.Wait() // No worker returns an error.
}

func getTrace(t *testing.T) io.Writer {
	if *isTraced {
		return t.Output()
	}
	return nil
}

func matchesStopPattern(err error) bool {
	return *stopPattern != "" && regexp.MustCompile(*stopPattern).MatchString(err.Error())
}

func TestSeeds(t *testing.T) {
	var total simulation.Result
	var totalMutex sync.Mutex
	var isStopped atomic.Bool
	runSeeds(*seedCount, func(seed uint64) {
		if isStopped.Load() {
			return
		}
		result, err := simulation.Run(seed, getTrace(t))
		if err != nil {
			isStopped.CompareAndSwap(false, matchesStopPattern(err))
			t.Errorf("%v\nreplay: go test ./test/simulation -run TestSeeds -first-seed %d -seeds 1 -trace-seeds",
				err, seed)
		}
		totalMutex.Lock()
		defer totalMutex.Unlock()
		total.SimulatedTime += result.SimulatedTime
		total.StepCount += result.StepCount
		total.FaultCount += result.FaultCount
		total.MutationCount += result.MutationCount
		total.ReadCount += result.ReadCount
		for path, count := range result.PathCounts {
			total.PathCounts[path] += count
		}
	})
	t.Logf("seeds: %d\nsimulated seconds: %.0f\nsteps: %d\nfaults: %d\nacknowledged mutations: %d\nchecked reads: %d",
		*seedCount, total.SimulatedTime.Seconds(), total.StepCount,
		total.FaultCount, total.MutationCount, total.ReadCount)
	for path, count := range total.PathCounts {
		t.Logf("%v: %d", simulation.Path(path), count)
		assert.True(t, count > 0 || *seedCount < quickSeedCount || simulation.Path(path).IsScripted() ||
			simulation.Path(path).NeedsStripes(), "no seed reached the path %q", simulation.Path(path))
	}
}

func TestLogProtocol(t *testing.T) {
	var total simulation.ProtocolResult
	var totalMutex sync.Mutex
	var isStopped atomic.Bool
	runSeeds(*protocolSeedCount, func(seed uint64) {
		if isStopped.Load() {
			return
		}
		result, err := simulation.RunLogProtocol(seed)
		if err != nil {
			isStopped.CompareAndSwap(false, matchesStopPattern(err))
			t.Errorf("%v\nreplay: go test ./test/simulation -run TestLogProtocol -first-seed %d -protocol-seeds 1",
				err, seed)
		}
		totalMutex.Lock()
		defer totalMutex.Unlock()
		total.EpochCount += result.EpochCount
		total.AcknowledgedCount += result.AcknowledgedCount
		total.SetChangeCount += result.SetChangeCount
		total.FenceCount += result.FenceCount
		total.AuditCount += result.AuditCount
	})
	t.Logf("%+v", total)
	if *protocolSeedCount >= quickSeedCount {
		assert.Positive(t,
			min(total.EpochCount, total.AcknowledgedCount, total.SetChangeCount, total.FenceCount, total.AuditCount))
	}
}

func TestSeedGivesSameTrace(t *testing.T) {
	var seedsByTraceHash sync.Map
	runSeeds(*replayCount, func(seed uint64) {
		// TestSeeds reports the violations.
		first, _ := simulation.Run(seed, nil)
		second, _ := simulation.Run(seed, nil)
		assert.Equal(t, first, second, "seed %d", seed)
		other, isRepeated := seedsByTraceHash.LoadOrStore(first.TraceHash, seed)
		assert.False(t, isRepeated, "seeds %d and %v have the same trace", seed, other)
	})
}

func TestDisasters(t *testing.T) { runScenarios(t, simulation.ListDisasters()) }

func TestSchedules(t *testing.T) { runScenarios(t, simulation.ListSchedules()) }

func runScenarios(t *testing.T, scenarios []simulation.Scenario) {
	for _, scenario := range scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			runSeeds(*disasterSeedCount, func(seed uint64) {
				if _, err := scenario.Run(seed, getTrace(t)); err != nil {
					t.Errorf("%v\nreplay: go test ./test/simulation -run %s -first-seed %d -disaster-seeds "+
						"1 -trace-seeds", err, t.Name(), seed)
				}
			})
		})
	}
}
