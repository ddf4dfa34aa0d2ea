package dataclient

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/gateway/admission"
)

const (
	// The model's disk serves diskReadRate reads of diskReadSize a second.
	diskReadRate, diskReadSize = 400, testPhotoSize / 8
	diskPhotoTime              = 8 * time.Second / diskReadRate
)

// overloadResult describes the reads of an open loop.
type overloadResult struct {
	rate float64
	// firstRefusalDelay counts from the first read, and is zero without a refusal.
	firstRefusalDelay time.Duration
	// latencies are sorted, and are those of the successful reads from 10 s on.
	latencies []time.Duration
}

func measureReadOverload(t *testing.T, link *linkModel, factor float64) (result overloadResult) {
	var mutex sync.Mutex
	start := time.Now()
	result.rate = offerTransfers(t, factor*diskReadRate, diskReadSize, func(ctx context.Context, size int) error {
		arrivedAt := time.Now()
		err := link.readBlob(ctx, size)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil && result.firstRefusalDelay == 0 {
			result.firstRefusalDelay = time.Since(start)
		} else if err == nil && arrivedAt.Sub(start) > 10*time.Second {
			result.latencies = append(result.latencies, time.Since(arrivedAt))
		}
		return err
	})
	slices.Sort(result.latencies)
	return result
}

func TestOverloadedDiskKeepsItsRateWithAShortQueue(t *testing.T) {
	t.Parallel()
	for _, factor := range []float64{1.2, 2.5, 5} {
		runLinkModel(t, func(t *testing.T, link *linkModel) {
			link.isDisk, link.photoTime, link.latency = true, diskPhotoTime, 5*time.Millisecond
			result := measureReadOverload(t, link, factor)
			assert.InEpsilon(t, diskReadRate, result.rate, 0.02, "factor %g", factor)
			assert.Less(t, result.latencies[len(result.latencies)*99/100], linkWindow/2, "factor %g", factor)
		})
	}
}

func TestGrowingBacklogIsRefusedBeforeItsWaitReachesTwoSeconds(t *testing.T) {
	t.Parallel()
	// A wait of 2 s takes 15 s, 4 s and 2.6 s.
	for factor, maxDelay := range map[float64]time.Duration{
		1.2: 7 * time.Second, 2.5: 2500 * time.Millisecond, 5: 1500 * time.Millisecond,
	} {
		runLinkModel(t, func(t *testing.T, link *linkModel) {
			link.photoTime = diskPhotoTime
			delay := measureReadOverload(t, link, factor).firstRefusalDelay
			assert.Positive(t, delay, "factor %g", factor)
			assert.Less(t, delay, maxDelay, "factor %g", factor)
		})
	}
}

func TestStallBelowTheCapacityOfADiskCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for stall := 300 * time.Millisecond; stall <= 1500*time.Millisecond; stall += 200 * time.Millisecond {
		runLinkModel(t, func(t *testing.T, link *linkModel) {
			link.isDisk, link.photoTime = true, diskPhotoTime
			time.AfterFunc(5*time.Second, func() {
				link.resource <- struct{}{}
				time.Sleep(stall)
				<-link.resource
			})
			assert.Zero(t, measureReadOverload(t, link, 0.9).firstRefusalDelay, "stall of %v", stall)
		})
	}
}

func TestClosedLoopsThatStartInTurnAreNotRefused(t *testing.T) {
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		link.isDisk, link.photoTime = true, diskPhotoTime
		var loops sync.WaitGroup
		defer loops.Wait()
		loops.Go(func() { repeatTransfers(t, 300, diskReadSize, 20*time.Second, link.readBlob) })
		time.Sleep(5 * time.Second)
		repeatTransfers(t, 300, diskReadSize, 10*time.Second, link.readBlob)
	})
}

func TestOverloadedGatewayKeepsMostOfItsShareBesideAnotherGatewaysQueue(t *testing.T) {
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		link.isDisk, link.photoTime = true, diskPhotoTime
		var otherGateway sync.WaitGroup
		defer otherGateway.Wait()
		otherGateway.Go(func() {
			repeatTransfers(t, diskReadRate/4, diskReadSize, 80*time.Second, func(_ context.Context, size int) error {
				link.transferBytes(size)
				return nil
			})
		})
		// The regular bound yields half of the disk, and a lasting reduction a seventh.
		assert.Greater(t, measureReadOverload(t, link, 1).rate, 0.3*diskReadRate)
	})
}

func TestFullUploadLogsLowerTheBoundAndTheDiskWaitOnlyDuringAnOverload(t *testing.T) {
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		const uploadRate = 100
		link.photoTime = time.Second / (3 * uploadRate)
		upload := func(ctx context.Context, size int) error {
			link.recordUploadLog(true)
			return link.uploadBlob(ctx, size)
		}
		measureShare := func() float64 {
			return float64(link.writes.GetCapacity()) / float64(link.writes.getRegularBytes())
		}
		getDiskWait := func(accessKey string) time.Duration {
			ctx := admission.WithRequest(t.Context(), &admission.Request{Name: accessKey})
			permit, diskWait, err := link.admitRead(ctx, diskReadSize)
			assert.NoError(t, err)
			permit.Release()
			return diskWait
		}
		repeatTransfers(t, uploadRate, testPhotoSize, 10*time.Second, upload)
		require.InDelta(t, 1, measureShare(), 0)
		require.Equal(t, maxDiskWait, getDiskWait(admission.Anonymous))
		time.AfterFunc(30*time.Second, func() {
			assert.Less(t, measureShare(), 0.5)
			assert.Equal(t, overloadedDiskWait, getDiskWait(admission.Anonymous))
			assert.Equal(t, maxDiskWait, getDiskWait("other"))
		})
		assert.InEpsilon(t, uploadRate, offerTransfers(t, 2*uploadRate, testPhotoSize, upload), 0.05)
	})
}
