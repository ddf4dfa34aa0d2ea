package simulation_test

import (
	"flag"
	"sync/atomic"
	"testing"

	"photostore/test/simulation"
)

var replicaSeedCount = flag.Uint64("replica-seeds", 40, "number of seeds of TestReplicaChanges")

func TestReplicaChanges(t *testing.T) {
	var isStopped atomic.Bool
	runSeeds(*replicaSeedCount, func(seed uint64) {
		if isStopped.Load() {
			return
		}
		if _, err := simulation.RunReplicaChanges(seed, getTrace(t)); err != nil {
			isStopped.CompareAndSwap(false, matchesStopPattern(err))
			t.Errorf("%v\nreplay: go test ./test/simulation -run %s -first-seed %d -replica-seeds 1 -trace-seeds",
				err, t.Name(), seed)
		}
	})
}
