package simulation_test

import (
	"flag"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"photostore/test/simulation"
)

// quickStripeSeedCount seeds must reach every path of erasure coding.
const quickStripeSeedCount = 16

var stripeSeedCount = flag.Uint64("stripe-seeds", quickStripeSeedCount, "number of seeds of TestStripes")

func TestStripes(t *testing.T) {
	var total simulation.Result
	var totalMutex sync.Mutex
	var isStopped atomic.Bool
	runSeeds(*stripeSeedCount, func(seed uint64) {
		if isStopped.Load() {
			return
		}
		result, err := simulation.RunStripes(seed, getTrace(t))
		if err != nil {
			isStopped.CompareAndSwap(false, matchesStopPattern(err))
			t.Errorf("%v\nreplay: go test ./test/simulation -run %s -first-seed %d -stripe-seeds 1 -trace-seeds",
				err, t.Name(), seed)
		}
		totalMutex.Lock()
		defer totalMutex.Unlock()
		for path, count := range result.PathCounts {
			total.PathCounts[path] += count
		}
	})
	for number, count := range total.PathCounts {
		if path := simulation.Path(number); path.NeedsStripes() {
			t.Logf("%v: %d", path, count)
			assert.True(t, count > 0 || *stripeSeedCount < quickStripeSeedCount, "no seed reached the path %q", path)
		}
	}
}
