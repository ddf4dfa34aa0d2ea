package reconcile

import (
	"cmp"
	"sync"
	"time"

	"photostore/internal/base/average"
)

const (
	// One step of backfill copies at most this much, and under an operator's cap at most what the cap
	// allows in cappedStepDuration.
	maxStepBytes       = 64 << 20
	maxStepBlobs       = 4096
	cappedStepDuration = 250 * time.Millisecond
	// While clients use the node, the window starts small, because all the nodes of a cluster begin to
	// copy at the same moment.
	minWindowBlobs, initialWindowBlobs, maxWindowBlobs = 16, 64, 2048
	windowGrowth                                       = 1.25
	// The network counts as congested when the mean round trip exceeds the baseline by this factor
	// and this margin.
	slowRoundTripFactor = 1.5
	slowRoundTripMargin = 2 * time.Millisecond
	// baselineSmoothing is the reciprocal of a sample's weight in the baseline.
	baselineSmoothing = 8
	// The window starts again after this many samples without a step.
	idleSampleLimit = 5
	// maxStepDelay bounds the delay after a step that has filled the window.
	maxStepDelay = 100 * time.Millisecond
)

// stepQuota is an amount of copying. The last blob may exceed it.
type stepQuota struct {
	bytes int64
	blobs int
}

func (q stepQuota) isEmpty() bool { return q.bytes <= 0 || q.blobs <= 0 }

// stepWindow bounds the blobs of one step of backfill by the delay in the host's network and processors.
//
// The disk's queue does not protect clients from that: a step of many small blobs connects to many
// sources at once, and a request waits behind that work. The node's heartbeats wait in the same queues, so
// their round trip is the signal. It does not bound the bytes, whose connections yield to the clients.
type stepWindow struct {
	mutex sync.Mutex
	// blobCount is zero while no client uses the node.
	blobCount int
	// baseline is the mean round trip in the samples without backfill.
	baseline time.Duration
	// idleSampleCount is the number of samples since the last step.
	idleSampleCount int
}

// ObserveLoad takes a sample of about one second: whether clients have used the node, and the mean round
// trip of its heartbeats, or zero if none was answered.
func (r *Reconciler) ObserveLoad(hasClients bool, roundTrip time.Duration) {
	r.window.observeSample(hasClients, roundTrip)
}

func (w *stepWindow) observeSample(hasClients bool, roundTrip time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isCopying := w.idleSampleCount == 0
	w.idleSampleCount++
	slowRoundTrip := time.Duration(slowRoundTripFactor*float64(w.baseline)) + slowRoundTripMargin
	switch {
	case !hasClients:
		w.blobCount = 0
	case w.idleSampleCount > idleSampleLimit || w.blobCount == 0:
		w.blobCount = initialWindowBlobs
	case isCopying && roundTrip > slowRoundTrip:
		w.blobCount = max(w.blobCount/2, minWindowBlobs)
	case isCopying:
		w.blobCount = min(int(float64(w.blobCount)*windowGrowth), maxWindowBlobs)
	}
	// At the smallest window, the round trip is as near to the baseline as this node can observe.
	if roundTrip > 0 && (!isCopying || w.blobCount == minWindowBlobs) {
		w.baseline = average.Move(w.baseline, roundTrip, 1.0/baselineSmoothing)
	}
}

func (w *stepWindow) hasClients() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.blobCount != 0
}

// beginStep returns the number of blobs that a step may copy, and whether clients use the node.
func (w *stepWindow) beginStep() (blobCount int, hasClients bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.idleSampleCount = 0
	return cmp.Or(w.blobCount, maxStepBlobs), w.blobCount != 0
}

// getStepBytes returns the bytes that a step of backfill may copy.
func (r *Reconciler) getStepBytes() int64 {
	limitBytes := min(maxStepBytes, cmp.Or(r.MaxStepBytes, maxStepBytes))
	if bytesPerSecond := r.settings.BackgroundBytesPerSecond; bytesPerSecond > 0 {
		return min(limitBytes, 1+int64(float64(bytesPerSecond)*cappedStepDuration.Seconds()))
	}
	return limitBytes
}
