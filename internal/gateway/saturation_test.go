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
			detector.recordProbe(delay, 0)
		}
		return detector.isSaturated.Load()
	}
	assert.False(t, recordDelays(1, time.Minute), "one pause of the process")
	assert.False(t, recordDelays(100, saturatedDelay/2), "a busy process")
	assert.True(t, recordDelays(3, time.Second))
	assert.True(t, recordDelays(100, 2*recoveredDelay), "pacing has shortened the delay, and the cores are still busy")
	assert.False(t, recordDelays(int(time.Second/scanInterval)/2, 0))
}

func TestSaturationLastsWhileTheProcessUsesItsCores(t *testing.T) {
	var detector saturationDetector
	recordUtilization := func(count int, utilization float64) (isSaturated bool) {
		for range count {
			detector.recordProbe(0, utilization)
		}
		return detector.isSaturated.Load()
	}
	assert.False(t, recordUtilization(2, 1), "one garbage collection")
	assert.False(t, recordUtilization(100, 0.8))
	assert.True(t, recordUtilization(10, 1))
	assert.True(t, recordUtilization(100, 0.8), "pacing has freed a little CPU")
	assert.False(t, recordUtilization(5, 0.5))
}

func TestDelayIsReportedOnlyByABusyProcess(t *testing.T) {
	var detector saturationDetector
	for range 100 {
		detector.recordProbe(5*time.Millisecond, minBusyUtilization/2)
	}
	assert.Zero(t, detector.getBusyDelay())
	for range 100 {
		detector.recordProbe(5*time.Millisecond, 2*minBusyUtilization)
	}
	assert.InEpsilon(t, 5*time.Millisecond, detector.getBusyDelay(), 0.01)
}
