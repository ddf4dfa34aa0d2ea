package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRefusalDelayFollowsSustainedSaturationGradually(t *testing.T) {
	const probesPerSecond = int(time.Second / scanInterval)
	var detector saturationDetector
	recordDelays := func(count int, delay time.Duration) (refusalDelay time.Duration) {
		for range count {
			detector.recordDelay(delay)
		}
		return detector.getRefusalDelay()
	}
	assert.Zero(t, recordDelays(1, time.Minute), "one pause of the process")
	assert.Zero(t, recordDelays(100, saturatedDelay/2), "a busy process")
	assert.Less(t, recordDelays(3, time.Second), 4*minRefusalDelay, "a short saturation")
	assert.Equal(t, maxRefusalDelay, recordDelays(probesPerSecond, time.Second))
	assert.Greater(t, recordDelays(probesPerSecond/2, 0), maxRefusalDelay/2, "a sudden drop would refuse most waiters at once")
	assert.Zero(t, recordDelays(8*probesPerSecond, 0))
}
