package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// A backlog at 90% load drains for nine times as long as it grew. Its oldest waiter must not wait for that.
func TestShortPauseDelaysNoRequestByMoreThanItsLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause, holdTime, arrivalInterval = 3 * testTargetDelay / 2, 900 * time.Microsecond, time.Millisecond
		gate := NewGate(Config{Capacity: 1, TargetDelay: testTargetDelay})
		held, _ := gate.TryAcquire(1)
		time.AfterFunc(pause, held.Release)
		var requests sync.WaitGroup
		for range 20 * pause / arrivalInterval {
			requests.Go(func() {
				startedAt := time.Now()
				permit, err := gate.Acquire(t.Context(), 1)
				assert.NoError(t, err)
				assert.LessOrEqual(t, time.Since(startedAt), pause)
				time.Sleep(holdTime)
				permit.Release()
			})
			time.Sleep(arrivalInterval)
		}
		requests.Wait()
	})
}
