package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstRateLeavesOutTheSecondInWhichCopyingBegan(t *testing.T) {
	t.Parallel()
	var estimator rateEstimator
	var rates []int64
	for second, total := range []int64{0, 0, 5, 105, 205, 305} {
		estimator.addSample(time.Unix(int64(second), 0), total)
		rates = append(rates, estimator.getRate())
	}
	require.Equal(t, []int64{0, 0, 0, 0, 100, 100}, rates)
}
