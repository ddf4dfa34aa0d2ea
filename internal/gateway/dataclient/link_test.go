package dataclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"photostore/internal/cluster/model"
)

const testPhotoSize = 2 << 20

// linkModel is a Link in front of a resource that serves one transfer at a time, in virtual time.
type linkModel struct {
	*Link
	resource chan struct{}
	// photoTime is how long testPhotoSize bytes occupy the resource, and latency a delay that occupies nothing.
	photoTime, latency time.Duration
	// writeDelay is added to the latency of writes.
	writeDelay time.Duration
}

func runLinkModel(t *testing.T, check func(t *testing.T, link *linkModel)) {
	synctest.Test(t, func(t *testing.T) {
		link := &linkModel{Link: NewLink(64*testPhotoSize, nil), resource: make(chan struct{}, 1)}
		check(t, link)
		time.Sleep(time.Second) // The gates delete their queues.
		assert.Zero(t, link.reads.GetUtilization()+link.writes.GetUtilization())
		assert.False(t, link.reads.IsFull() || link.writes.IsFull())
	})
}

func (m *linkModel) transferBytes(size int) {
	m.resource <- struct{}{}
	time.Sleep(m.photoTime * time.Duration(size) / testPhotoSize)
	<-m.resource
	time.Sleep(m.latency)
}

func (m *linkModel) readBlob(ctx context.Context, size int) error {
	permit, _, err := m.admitRead(ctx, size)
	defer permit.Release()
	if err == nil {
		m.transferBytes(size)
		m.reads.recordTransfer(size)
	}
	return err
}

func (m *linkModel) uploadBlob(ctx context.Context, size int) error {
	const bodyTime, replicaCount = 50 * time.Millisecond, 3
	if err := m.AdmitUpload(ctx, size); err != nil {
		return err
	}
	time.Sleep(bodyTime)
	permit, err := m.writes.acquireForTransfer(ctx, size)
	defer permit.Release()
	if err == nil {
		time.Sleep(m.writeDelay)
		m.transferBytes(replicaCount * size)
		m.recordWrite(ctx, size)
	}
	return err
}

type transferFunc func(ctx context.Context, size int) error

// addRetries makes three attempts, with the mean backoff of the AWS SDKs.
func addRetries(transfer transferFunc) transferFunc {
	return func(ctx context.Context, size int) error {
		err := transfer(ctx, size)
		for backoff := time.Second / 2; err != nil && backoff <= time.Second; backoff *= 2 {
			time.Sleep(backoff)
			err = transfer(ctx, size)
		}
		return err
	}
}

// repeatTransfers requires that none is refused.
func repeatTransfers(t *testing.T, clientCount, size int, duration time.Duration, transfer transferFunc) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for end := time.Now().Add(duration); clientCount > 0; clientCount-- {
		clients.Go(func() {
			for time.Now().Before(end) && !t.Failed() {
				assert.NoError(t, transfer(t.Context(), size))
			}
		})
	}
}

// offerTransfers sends Poisson arrivals, and returns the successes per second after a warmup.
func offerTransfers(t *testing.T, perSecond float64, size int, transfer transferFunc) float64 {
	const warmup, duration = 20 * time.Second, 60 * time.Second
	random := rand.New(rand.NewPCG(uint64(perSecond), uint64(size)))
	start, end := time.Now().Add(warmup), time.Now().Add(warmup+duration)
	var requests sync.WaitGroup
	var successCount atomic.Int64
	for ; time.Now().Before(end); time.Sleep(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second))) {
		requests.Go(func() {
			if transfer(t.Context(), size) == nil && time.Now().After(start) && time.Now().Before(end) {
				successCount.Add(1)
			}
		})
	}
	requests.Wait()
	return float64(successCount.Load()) / duration.Seconds()
}

func TestBytesInFlightGrowForSlowDisksAndFallForASaturatedLink(t *testing.T) {
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		link.latency = linkWindow / 4
		repeatTransfers(t, 80, testPhotoSize, 2*time.Second, link.readBlob)
		assert.EqualValues(t, 64*testPhotoSize, link.reads.GetCapacity())

		link.latency, link.photoTime = 0, linkWindow/20
		repeatTransfers(t, 80, testPhotoSize, 20*time.Second, link.readBlob)
		assert.EqualValues(t, 20*testPhotoSize, link.reads.GetCapacity())

		link.latency, link.photoTime = linkWindow/4, 0
		repeatTransfers(t, 80, testPhotoSize, time.Second, link.readBlob)
		assert.EqualValues(t, 64*testPhotoSize, link.reads.GetCapacity())
	})
}

// linkShares holds the completed rates, relative to those of a link that refuses all kinds in proportion.
type linkShares struct{ photos, thumbnails, uploads float64 }

// measureLinkShares offers factor times the capacity of the link.
func measureLinkShares(t *testing.T, factor float64) (shares linkShares) {
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		const readRate, uploadRate = 120, 16
		link.photoTime = time.Second / (readRate + 3*uploadRate)
		measureShare := func(rate float64, size int, transfer transferFunc) float64 {
			return offerTransfers(t, factor*rate, size, addRetries(transfer)) / (min(factor, 1) * rate)
		}
		var kinds sync.WaitGroup
		kinds.Go(func() { shares.photos = measureShare(readRate, testPhotoSize, link.readBlob) })
		kinds.Go(func() { shares.thumbnails = measureShare(readRate, 14_000, link.readBlob) })
		kinds.Go(func() { shares.uploads = measureShare(uploadRate, testPhotoSize, link.uploadBlob) })
		kinds.Wait()
	})
	return shares
}

func TestOverloadedLinkRefusesReadsAndUploadsInProportion(t *testing.T) {
	t.Parallel()
	for _, factor := range []float64{0.9, 1.2, 2.5, 5} {
		// Uploads are few, and the order of simultaneous goroutines moves their share by up to 12%.
		shares := measureLinkShares(t, factor)
		description := fmt.Sprintf("%+v at factor %g", shares, factor)
		assert.GreaterOrEqual(t, min(shares.photos, shares.thumbnails), 0.9, description)
		assert.LessOrEqual(t, max(shares.photos, shares.thumbnails), 1.1, description)
		assert.GreaterOrEqual(t, shares.uploads, 0.8, description)
		assert.LessOrEqual(t, shares.uploads, 1.2, description)
	}
}

func TestOverloadOfUploadsFormsNoBacklog(t *testing.T) {
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		const uploadRate = 10
		link.photoTime = time.Second / (3 * uploadRate)
		start := time.Now()
		completedRate := offerTransfers(t, 15*uploadRate, testPhotoSize, func(ctx context.Context, size int) error {
			arrivedAt := time.Now()
			err := link.uploadBlob(ctx, size)
			if arrivedAt.Sub(start) > 5*time.Second && !t.Failed() {
				assert.Less(t, time.Since(arrivedAt), 4*linkWindow, "admitted uploads form no backlog")
			}
			return err
		})
		assert.InEpsilon(t, uploadRate, completedRate, 0.02)
	})
}

// The AWS CLI uploads ten parts at once.
func TestMultipartUploadOnASlowLinkIsNotRefused(t *testing.T) {
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		link.photoTime = 30 * time.Millisecond
		repeatTransfers(t, 10, model.MaxContentSize, time.Minute, link.uploadBlob)
	})
}

func TestReadsContinueWhileNoWriteCompletes(t *testing.T) {
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		link.latency, link.writeDelay = 10*time.Millisecond, 2*time.Minute
		var uploads sync.WaitGroup
		defer uploads.Wait()
		uploads.Go(func() { assert.Zero(t, offerTransfers(t, 100, testPhotoSize, link.uploadBlob)) })
		repeatTransfers(t, 2, testPhotoSize, time.Minute, link.readBlob)
	})
}

func TestStallOfBusyWritesDelaysNoRead(t *testing.T) {
	runLinkModel(t, func(t *testing.T, link *linkModel) {
		link.latency = 10 * time.Millisecond
		var uploads sync.WaitGroup
		defer uploads.Wait()
		link.writes.recordTransfer(testPhotoSize)
		link.writeDelay = 3 * time.Second
		for range 200 {
			uploads.Go(func() { _ = link.uploadBlob(t.Context(), testPhotoSize) })
		}
		repeatTransfers(t, 2, testPhotoSize, 5*time.Second, func(ctx context.Context, size int) error {
			defer func(startedAt time.Time) { assert.Equal(t, link.latency, time.Since(startedAt)) }(time.Now())
			return link.readBlob(ctx, size)
		})
	})
}
