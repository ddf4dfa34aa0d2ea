package simulation_test

import (
	"flag"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"photostore/test/simulation"
)

// The seeds must reach every path of erasure coding. About one seed in 60 reaches the rarest, and any change of the
// messages selects other ones. So further rounds of seeds follow while a path is missing.
const (
	quickStripeSeedCount = 16
	maxStripeRoundCount  = 32
)

var stripeSeedCount = flag.Uint64("stripe-seeds", quickStripeSeedCount, "number of seeds of TestStripes")

func TestStripes(t *testing.T) {
	var total simulation.Result
	var totalMutex sync.Mutex
	var isStopped atomic.Bool
	runSeed := func(seed uint64) {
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
	}
	for round := range uint64(maxStripeRoundCount) {
		runSeeds(*stripeSeedCount, func(seed uint64) { runSeed(seed + round**stripeSeedCount) })
		if t.Failed() || *stripeSeedCount < quickStripeSeedCount || hasEveryStripePath(&total) {
			break
		}
	}
	for number, count := range total.PathCounts {
		if path := simulation.Path(number); path.NeedsStripes() {
			t.Logf("%v: %d", path, count)
			assert.True(t, count > 0 || *stripeSeedCount < quickStripeSeedCount, "no seed reached the path %q", path)
		}
	}
}

func hasEveryStripePath(result *simulation.Result) bool {
	for number, count := range result.PathCounts {
		if count == 0 && simulation.Path(number).NeedsStripes() {
			return false
		}
	}
	return true
}
