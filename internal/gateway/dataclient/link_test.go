package dataclient

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// countPhotosInFlight returns how many of 100 clients' reads a new Link admits at once after 2 s.
func countPhotosInFlight(t *testing.T, transferPhoto func()) int32 {
	const photoSize, duration = 2 << 20, 2 * time.Second
	link, startedAt := NewLink(64*photoSize, nil), time.Now()
	var inFlightCount atomic.Int32
	var clients sync.WaitGroup
	defer time.Sleep(time.Second) // The gate deletes its queues.
	defer clients.Wait()
	for range 100 {
		clients.Go(func() {
			for time.Since(startedAt) <= duration {
				permit, err := link.reads.acquireForTransfer(t.Context(), photoSize)
				assert.NoError(t, err)
				inFlightCount.Add(1)
				transferPhoto()
				inFlightCount.Add(-1)
				link.reads.recordTransfer(time.Since(startedAt), photoSize)
				permit.Release()
			}
		})
	}
	time.Sleep(duration)
	synctest.Wait()
	return inFlightCount.Load()
}

func TestBytesInFlightGrowForSlowDisksAndNotForASaturatedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		assert.EqualValues(t, 64, countPhotosInFlight(t, func() { time.Sleep(100 * time.Millisecond) }))

		wire := make(chan struct{}, 1)
		assert.EqualValues(t, 20, countPhotosInFlight(t, func() {
			wire <- struct{}{}
			time.Sleep(linkWindow / 20)
			<-wire
		}))
	})
}
