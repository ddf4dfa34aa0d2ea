// Package pacing decides how fast a data node's background work runs.
package pacing

import (
	"cmp"
	"sync"
	"time"

	"photostore/internal/cluster/model"
)

const (
	// While clients use the node, each background activity runs for a share of the time between
	// these bounds. The lower one guarantees that repair ends.
	minShare       = 1.0 / 16
	maxShare       = 1.0 / 2
	shareIncrement = 1.0 / 16
	// bulkShare replaces maxShare for a step of backfill whose blobs average minBulkBlobBytes. Such a step
	// mostly waits for connections that yield to the clients (rpc.Responder.LowerPriority).
	bulkShare        = 15.0 / 16
	minBulkBlobBytes = 256 << 10
	// Reads count as slowed when their mean latency exceeds the baseline by this factor and this
	// margin, and writes when theirs exceeds slowWriteLatency.
	slowReadFactor   = 1.25
	slowReadMargin   = time.Millisecond
	slowWriteLatency = 60 * time.Millisecond
	// The margin grows by the time that a mean read takes at this rate. The node's latency omits the transfers
	// to the gateway and to the client, which are most of what the client of a large read waits for.
	transferBytesPerSecond = 400e6
	// baselineSmoothing is the reciprocal of a sample's weight in a baseline.
	baselineSmoothing = 8
	// maxThrottleDelay bounds the delay after one step, whose duration may have been a peer's timeout.
	maxThrottleDelay = time.Second

	// One backfill step copies at most this much, less at a low share, and under an operator's cap
	// at most what the cap allows in cappedStepDuration.
	maxStepBytes       = 64 << 20
	maxStepBlobs       = 4096
	cappedStepDuration = 250 * time.Millisecond
)

// ForegroundSample summarizes the clients' requests of about one second.
type ForegroundSample struct {
	ReadCount, WriteCount     int64
	ReadLatency, WriteLatency time.Duration
	// ReadBytes is the total of the ReadCount reads.
	ReadBytes int64
	// RoundTrip is the mean of the node's heartbeats, or zero if none was answered.
	RoundTrip time.Duration
}

// StepQuota is an amount of copying. The last blob may exceed it.
type StepQuota struct {
	Bytes int64
	Blobs int
}

// IsEmpty reports whether the quota covers no blob.
func (q StepQuota) IsEmpty() bool { return q.Bytes <= 0 || q.Blobs <= 0 }

// Pacer spaces the steps of one background activity.
type Pacer struct {
	chargedAt, readyAt time.Time
	// bytesPerSecond is the cap from which readyAt follows. Another cap makes readyAt void: one large
	// blob under a low cap costs hours, which must not outlast that cap.
	bytesPerSecond int64
}

// Budget decides how fast background work runs. It hands out time and not bytes, so it needs no
// knowledge of the disk: after each step, an activity waits in proportion to the step's duration.
// The share is halved when the clients' latency rises, and otherwise grows by a constant. The
// operator's cap applies on top of it, to each activity. A Budget is safe for concurrent use.
type Budget struct {
	mutex  sync.Mutex
	share  float64
	window stepWindow
	// stepLimitBytes bounds the memory of one backfill step.
	stepLimitBytes int64
	// baseline is the mean latency of reads in the samples without background work.
	baseline       time.Duration
	wasCharged     bool
	bytesPerSecond int64
	isPaused       bool
	serving        Pacer
}

// NewBudget returns a budget without a cap.
func NewBudget() *Budget {
	window := stepWindow{fraction: maxShare, idleSampleCount: idleSampleLimit}
	return &Budget{share: maxShare, window: window, stepLimitBytes: maxStepBytes}
}

// LimitStepBytes bounds what one backfill step copies, apart from its last blob.
func (b *Budget) LimitStepBytes(limitBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stepLimitBytes = limitBytes
}

// SetLimits adopts the operator's cap and pause.
func (b *Budget) SetLimits(settings model.Settings) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bytesPerSecond, b.isPaused = settings.BackgroundBytesPerSecond, settings.BackgroundPaused
}

// ObserveForeground adapts the share to a sample, whose latencies are means.
func (b *Budget) ObserveForeground(sample ForegroundSample) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.window.observeSample(sample)
	// A node that joins has never served a read without background work.
	b.baseline = cmp.Or(b.baseline, sample.ReadLatency)
	transferTime := time.Duration(sample.ReadBytes/max(sample.ReadCount, 1)) * time.Second / transferBytesPerSecond
	slowReadLatency := time.Duration(slowReadFactor*float64(b.baseline)) + slowReadMargin + transferTime
	isSlowed := sample.ReadLatency > slowReadLatency || sample.WriteLatency > slowWriteLatency
	switch {
	case sample.ReadCount+sample.WriteCount == 0:
		b.share = min(2*b.share, 1)
	case isSlowed && b.wasCharged:
		b.share = max(min(b.share, maxShare)/2, minShare)
	default:
		b.share = min(b.share+shareIncrement, maxShare)
	}
	// At the lowest share, the latency is as near to the baseline as this node can observe.
	if sample.ReadCount > 0 && (!b.wasCharged || b.share == minShare) {
		b.baseline += (sample.ReadLatency - b.baseline) / baselineSmoothing
	}
	b.wasCharged = false
}

// GetShare returns the fraction of the time for which a background activity may run.
func (b *Budget) GetShare() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.share
}

// GetServingDelay returns how long a peer's fetch has to wait.
func (b *Budget) GetServingDelay(now time.Time) time.Duration {
	return max(0, b.GetReadyTime(&b.serving).Sub(now))
}

// GetReadyTime returns when the activity may take its next step.
func (b *Budget) GetReadyTime(p *Pacer) time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if p.bytesPerSecond != b.bytesPerSecond {
		return p.chargedAt
	}
	return p.readyAt
}

// ChargeServing accounts for a peer's fetch that read bytes between start and end.
func (b *Budget) ChargeServing(start, end time.Time, bytes int64) {
	b.Charge(&b.serving, start, end, bytes)
}

// Charge accounts for a step of p's activity that moved bytes between start and end.
func (b *Budget) Charge(p *Pacer, start, end time.Time, bytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.chargeAtShare(p, start, end, bytes, b.share)
}

// ChargeBackfill is Charge for a step that has copied bytes, and has asked for blobCount blobs.
func (b *Budget) ChargeBackfill(p *Pacer, start, end time.Time, bytes int64, blobCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share := b.share
	isBulk := bytes >= int64(blobCount)*minBulkBlobBytes
	if isBulk && share == maxShare {
		share = bulkShare
	}
	b.chargeAtShare(p, start, end, bytes, share)
}

func (b *Budget) chargeAtShare(p *Pacer, start, end time.Time, bytes int64, share float64) {
	b.wasCharged = true
	busy := end.Sub(start)
	period := busy + min(time.Duration(float64(busy)*(1/share-1)), maxThrottleDelay)
	if b.bytesPerSecond > 0 {
		period = max(period, time.Duration(float64(bytes)/float64(b.bytesPerSecond)*float64(time.Second)))
	}
	// Concurrent steps add up.
	if p.readyAt.Before(start) || p.bytesPerSecond != b.bytesPerSecond {
		p.readyAt = start
	}
	p.chargedAt, p.readyAt, p.bytesPerSecond = end, p.readyAt.Add(period), b.bytesPerSecond
}

// GetStepQuota returns what the step of backfill that begins now may copy.
func (b *Budget) GetStepQuota() StepQuota {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.window.idleSampleCount = 0
	available := StepQuota{
		Bytes: int64(maxStepBytes * min(b.share/maxShare, 1)),
		Blobs: int(maxStepBlobs * min(b.share, b.window.fraction)),
	}
	available.Bytes = min(available.Bytes, b.stepLimitBytes)
	if b.bytesPerSecond > 0 {
		available.Bytes = min(available.Bytes, 1+int64(float64(b.bytesPerSecond)*cappedStepDuration.Seconds()))
	}
	return available
}

// IsPaused reports whether the operator has paused the background work.
func (b *Budget) IsPaused() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isPaused
}
