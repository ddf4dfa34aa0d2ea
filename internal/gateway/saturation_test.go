package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSaturationNeedsSustainedDelayAndEndsWithIt(t *testing.T) {
	var detector saturationDetector
	recordDelays := func(count int, delay time.Duration) (isSaturated bool) {
		for range count {
			detector.recordDelay(delay)
		}
		return detector.isSaturated.Load()
	}
	assert.False(t, recordDelays(1, time.Minute), "one pause of the process")
	assert.False(t, recordDelays(100, saturatedDelay/2), "a busy process")
	assert.True(t, recordDelays(3, time.Second))
	assert.True(t, recordDelays(100, 2*recoveredDelay), "deferring has shortened the delay, and the cores are still busy")
	assert.False(t, recordDelays(int(time.Second/scanInterval)/2, 0))
}
