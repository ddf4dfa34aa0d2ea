package dataclient

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"photostore/internal/cluster/ring"
)

// Node 1 owns half of the partitions, so a weight of 1.2 should give it 1.2/1.1 times its share: a gain of 9%.
const minWeightGain = 0.06

// measureWeightGain returns the relative increase of node 1's writes that a weight of 1.2 causes.
func measureWeightGain(t *testing.T, clientCount int) float64 {
	measureShare := func(weight float32) float64 {
		m := newSaturationModel(t, 2*slowCommitDuration, clientCount)
		m.runFor(t, m.commitDuration)
		for _, selector := range m.selectors {
			selector.SetWriteWeights(ring.WriteWeights{1, weight, 1, 1, 1, 1, 1})
		}
		m.measureSteadyState(t, 2000)
		return float64(m.disks[0].writeCount) / float64(m.storedCount)
	}
	return measureShare(1.2)/measureShare(1) - 1
}

func TestWriteWeightsApplyOnBusyDisks(t *testing.T) {
	for _, clientCount := range []int{2, 12} {
		assert.GreaterOrEqual(t, measureWeightGain(t, clientCount), minWeightGain, "%d clients", clientCount)
	}
}
