package pacing

import "time"

const (
	// The window is a fraction of maxStepBlobs. It starts small, because all the nodes of a
	// cluster begin to copy at the same moment.
	minWindow, initialWindow = 1.0 / 256, 1.0 / 64
	windowGrowth             = 1.25
	// The network counts as congested when the mean round trip exceeds the baseline by this factor
	// and this margin.
	slowRoundTripFactor = 1.5
	slowRoundTripMargin = 2 * time.Millisecond
	// The window starts again after this many samples without a step.
	idleSampleLimit = 5
)

// stepWindow bounds the blobs of one step of backfill by the delay in the host's network and processors.
//
// The share of time does not protect clients from that: a step of many small blobs connects to many
// sources at once, and a request waits behind that work where the node's own measurements do not see
// it. The node's heartbeats wait in the same queues, so their round trip is the signal. It does not
// bound the bytes, whose connections yield to the clients by themselves.
type stepWindow struct {
	fraction float64
	// baseline is the mean round trip in the samples without backfill.
	baseline time.Duration
	// idleSampleCount is the number of samples since the last step.
	idleSampleCount int
}

func (w *stepWindow) observeSample(sample ForegroundSample) {
	isCopying := w.idleSampleCount == 0
	w.idleSampleCount++
	slowRoundTrip := time.Duration(slowRoundTripFactor*float64(w.baseline)) + slowRoundTripMargin
	switch {
	case sample.ReadCount+sample.WriteCount == 0:
		w.fraction = 1
	case w.idleSampleCount > idleSampleLimit:
		w.fraction = initialWindow
	case isCopying && sample.RoundTrip > slowRoundTrip:
		w.fraction = max(min(w.fraction, maxShare)/2, minWindow)
	case isCopying:
		w.fraction = min(w.fraction*windowGrowth, maxShare)
	}
	// At the smallest window, the round trip is as near to the baseline as this node can observe.
	if sample.RoundTrip > 0 && (!isCopying || w.fraction == minWindow) {
		w.baseline += (sample.RoundTrip - w.baseline) / baselineSmoothing
	}
}
