package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyATransferBelowTheMinimumRateStalls(t *testing.T) {
	const waitStart = time.Hour
	for rate, expected := range map[float64]bool{0: true, minTransferRate / 2: true, 2 * minTransferRate: false} {
		var detector stallDetector
		for wait := minEvictableWait; wait < time.Minute; wait += scanInterval {
			isStalled := detector.checkStalled(waitStart+wait, wait,
				func() uint64 { return uint64(rate * wait.Seconds()) })
			assert.Equal(t, expected && wait >= minEvictableWait+progressInterval, isStalled,
				"%g bytes a second for %s", rate, wait)
		}
		assert.False(t, detector.checkStalled(2*waitStart, minEvictableWait,
			func() uint64 { return detector.byteCount }), "the idle time before a wait does not count")
	}
}
