package dataclient

import (
	"fmt"
	"testing"

	"photostore/internal/cluster/ring"
	"photostore/test/knownbug"
)

// Node 1 owns half of the partitions, so a weight of 1.2 should give it 1.2/1.1 times its share.
func TestKnownBugBusyDisksDefeatTheWriteWeights(t *testing.T) {
	measureShare := func(weight float32) float64 {
		m := newSaturationModel(t, 2*slowCommitDuration, 2)
		m.runFor(t, m.commitDuration)
		for _, selector := range m.selectors {
			selector.SetWriteWeights(ring.WriteWeights{1, weight, 1, 1, 1, 1, 1})
		}
		m.measureSteadyState(t, 2000)
		return float64(m.disks[0].writeCount) / float64(m.storedCount)
	}
	var violation error
	if gain := measureShare(1.2)/measureShare(1) - 1; gain < 0.06 {
		violation = fmt.Errorf("the node got %.1f%% more writes; expected 9%%", 100*gain)
	}
	knownbug.ExpectFailure(t, violation)
}
