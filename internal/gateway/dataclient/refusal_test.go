package dataclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"photostore/test/knownbug"
)

const (
	// The model's disk serves diskReadRate reads of diskReadSize a second.
	diskReadRate, diskReadSize = 400, testPhotoSize / 8
	diskPhotoTime              = 8 * time.Second / diskReadRate
)

func TestClosedLoopClientsAreNotRefusedHoweverTheyStart(t *testing.T) {
	t.Parallel()
	// Each read takes 1.5 s once all clients have started.
	const clientCount, duration = 3 * diskReadRate / 2, 30 * time.Second
	for _, rampTime := range []time.Duration{2 * time.Second, 5 * time.Second, 20 * time.Second} {
		runLinkModel(t, func(t *testing.T, link *linkModel) {
			link.photoTime = diskPhotoTime
			var clients sync.WaitGroup
			defer clients.Wait()
			end := time.Now().Add(duration)
			for range clientCount {
				clients.Go(func() { repeatTransfers(t, 1, diskReadSize, time.Until(end), link.readBlob) })
				time.Sleep(rampTime / clientCount)
			}
		})
	}
}

// The bound on bytes in flight holds the reads of linkWindow, which are those of diskReadRate/2 clients.
func TestClosedLoopClientsWithinTheBoundAreNotRefusedAfterAnOverload(t *testing.T) {
	t.Parallel()
	assert.NoError(t, findRefusalAfterOverload(t, diskReadRate/2))
}

func TestKnownBugClosedLoopProlongsAnOverload(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, findRefusalAfterOverload(t, diskReadRate))
}

// findRefusalAfterOverload returns an error that one of clientCount waiting clients gets 5 to 25 s after an overload.
func findRefusalAfterOverload(t *testing.T, clientCount int) (refusal error) {
	const recoveredAfter, duration = 20 * time.Second, 40 * time.Second
	var recordRefusal sync.Once
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		link.photoTime = diskPhotoTime
		var clients sync.WaitGroup
		defer clients.Wait()
		start := time.Now()
		for range clientCount {
			clients.Go(func() {
				for elapsed := time.Duration(0); elapsed < duration; elapsed = time.Since(start) {
					if err := link.readBlob(t.Context(), diskReadSize); err != nil && elapsed >= recoveredAfter {
						recordRefusal.Do(func() { refusal = err })
					}
				}
			})
		}
		time.Sleep(5 * time.Second)
		var refusalCount atomic.Int64
		for ; time.Since(start) < 15*time.Second; time.Sleep(time.Second / (2 * diskReadRate)) {
			clients.Go(func() {
				if link.readBlob(t.Context(), diskReadSize) != nil {
					refusalCount.Add(1)
				}
			})
		}
		assert.Positive(t, refusalCount.Load())
	})
	return refusal
}

func TestStallBelowTheCapacityOfADiskCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for stall := 300 * time.Millisecond; stall <= 1500*time.Millisecond; stall += 200 * time.Millisecond {
		runLinkModel(t, func(t *testing.T, link *linkModel) {
			link.photoTime = diskPhotoTime
			time.AfterFunc(5*time.Second, func() {
				link.resource <- struct{}{}
				time.Sleep(stall)
				<-link.resource
			})
			offerTransfers(t, 0.9*diskReadRate, diskReadSize, func(ctx context.Context, size int) error {
				err := link.readBlob(ctx, size)
				assert.NoError(t, err, "stall of %v", stall)
				return err
			})
		})
	}
}
