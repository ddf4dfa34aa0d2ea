package admission

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/average"
)

const (
	unlimitedWindow = math.MaxInt64 / 4
	// minWindow admits 16 small requests, or one large step.
	minWindow = 16 * RequestCost
	// windowTargetDelay is the wait before a refusal. It paces the clients that retry without a backoff.
	windowTargetDelay = time.Second

	// A round of measurement has at least minSampleCount requests, and counts for activityTimeout.
	minSampleCount  = 4
	maxSampleCount  = 512
	activityTimeout = 4 * time.Second
	// pressureQuantile of a round's latencies, as a share of their limits, is the round's pressure.
	pressureQuantile = 0.95
	// A key misses its limit on the p99 once maxLateShare of its rounds are late. That takes three in a row.
	maxLateShare    = 0.25
	lateShareWeight = 0.1
	// A throttled window aims at targetPressure. It shrinks above shrinkPressure, and otherwise grows.
	targetPressure = 0.3
	shrinkPressure = 0.5

	// The bounds of the factor by which one adjustment changes a window.
	minShrinkFactor    = 0.25
	minThrottledGrowth = 1.05
	maxThrottledGrowth = 1.25
	minGrowth          = 1.125
	maxGrowth          = 2
	// A window of writes grows by at most endedCostGrowth times the cost that has ended, or by its initial size.
	endedCostGrowth = 0.25
	// A window with room grows by headroomGrowth, up to headroomFactor times its recent peak. A burst then fits.
	headroomGrowth = 1.05
	headroomFactor = 4
	// A reduction is futile if it leaves more than improvedShare of the pressure and less than starvedShare of the
	// throughput.
	improvedShare = 0.75
	starvedShare  = 0.6

	// A window that stays full for floodTimeout shows a flood. throttleTimeout without a backlog ends a throttling.
	floodTimeout    = 125 * time.Millisecond
	throttleTimeout = 250 * time.Millisecond
	// feedbackTimeout bounds the wait for the excess of a window to end, and for a round.
	feedbackTimeout = 3 * time.Second
	// futileRoundCount late rounds in which no window can shrink raise the tolerance.
	futileRoundCount = 2

	// These factors apply to each adjustment. They halve window.peakCost in 1.7 s. They halve a tolerance in 7 s
	// while it is not needed, and otherwise in 3 min, after which a trial checks it.
	peakDecay            = 0.98
	unusedToleranceDecay = 0.995
	usedToleranceDecay   = 0.9998
	// throughputWeight makes window.usualThroughput cover about 3 s.
	throughputWeight = 1.0 / 64
)

// trial is a series of consecutive reductions of a window.
type trial struct {
	// initialCost was in progress before the first reduction, and pressure caused the last.
	initialCost, pressure float64
	// endedCost has ended in intervalCount adjustments since the excess of the last reduction did.
	endedCost, intervalCount float64
}

// isFutile reports whether the window was not the cause of the pressure. While its cost waits in a queue, a smaller
// window lowers the pressure and loses no throughput. Either measure alone is too noisy.
func (t trial) isFutile(capacity, pressure, usualThroughput float64) bool {
	return capacity <= t.initialCost/2 && pressure > improvedShare*t.pressure &&
		t.endedCost < starvedShare*usualThroughput*t.intervalCount
}

// window bounds the cost in progress of one access key's reads, or of its writes, and measures their latency.
// Only Shares.AdjustWindows uses the fields after the samples.
type window struct {
	gate        *Gate
	isWrite     bool
	chargedCost atomic.Int64

	// mutex guards the round in progress: the latencies, relative to their limits, of requests since roundStart.
	mutex      sync.Mutex
	samples    []float64
	roundStart time.Time
	// isRoundFull lets a busy key skip the mutex.
	isRoundFull atomic.Bool

	// pressure is that of the round that ended at measuredAt, divided by tolerance.
	pressure, tolerance float64
	measuredAt          time.Time
	// lateShare is that of the recent rounds with a pressure above 1.
	lateShare float64
	// hasShrunkOther and hasMetFloor say what that round did to the windows of the heavier keys. futileCount counts
	// the consecutive rounds with only the latter.
	hasShrunkOther, hasMetFloor bool
	futileCount                 int

	// usedCost is the last sample of the cost in progress, and peakCost the highest recent one.
	usedCost, peakCost float64
	// endedCost has ended in the last AdjustInterval, and usualThroughput is its mean.
	endedCost, usualThroughput float64
	trial                      trial

	isThrottled bool
	// hasExcess is set from shrunkAt until the window has had room again.
	hasExcess                                 bool
	shrunkAt, adjustedAt, filledAt, hadRoomAt time.Time
}

func newWindow(isWrite bool, capacity int64, recordRefusals func(queueName string, count int)) *window {
	return &window{isWrite: isWrite, tolerance: 1, hadRoomAt: time.Now(), gate: NewGate(Config{
		Resource: "units of work for this access key, while other keys need their share", Units: BytesInFlight,
		Capacity: capacity, TargetDelay: windowTargetDelay, SpreadsRefusals: true, RecordRefusals: recordRefusals,
	})}
}

func (w *window) recordLatency(startedAt time.Time, shareOfLimit float64) {
	if w.isRoundFull.Load() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !startedAt.Before(w.roundStart) {
		w.samples = append(w.samples, shareOfLimit)
		w.isRoundFull.Store(len(w.samples) >= maxSampleCount)
	}
}

// takeSample returns the cost that was charged since the last call.
func (w *window) takeSample(now time.Time) (chargedCost int64) {
	chargedCost, usedCost := w.chargedCost.Swap(0), float64(w.gate.used.Load())
	endedCost := float64(chargedCost) + w.usedCost - usedCost
	w.usedCost, w.peakCost = usedCost, max(peakDecay*w.peakCost, usedCost)
	if !w.hasExcess {
		w.trial.endedCost, w.trial.intervalCount = w.trial.endedCost+endedCost, w.trial.intervalCount+1
	}
	w.endedCost, w.usualThroughput = endedCost, average.Move(w.usualThroughput, endedCost, throughputWeight)
	w.hasExcess = w.hasExcess && chargedCost == 0 && w.gate.used.Load() > w.gate.GetCapacity()
	if w.gate.IsFull() {
		w.filledAt = now
	} else {
		w.hadRoomAt = now
	}
	decay := usedToleranceDecay
	if w.pressure < improvedShare*targetPressure || now.Sub(w.measuredAt) >= activityTimeout {
		decay = unusedToleranceDecay
	}
	w.tolerance = max(1, decay*w.tolerance)
	return chargedCost
}

// measurePressure ends the round if it has enough requests.
func (w *window) measurePressure(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if count := len(w.samples); count >= minSampleCount {
		slices.Sort(w.samples)
		// One slow request is no evidence.
		w.pressure = w.samples[min(int(pressureQuantile*float64(count)), count-2)] / w.tolerance
		w.lateShare -= lateShareWeight * w.lateShare
		if w.pressure > 1 {
			w.lateShare += lateShareWeight
		}
		w.measuredAt, w.samples = now, w.samples[:0]
		w.isRoundFull.Store(false)
	}
}

func (w *window) missesLimit() bool { return w.pressure > 1 && w.lateShare >= maxLateShare }

// adjustCapacity takes the feedback of the lighter access keys.
func (w *window) adjustCapacity(now time.Time, lighter *feedback, isAlone bool, initialWindow int64) {
	if isAlone {
		w.isThrottled = false
		w.gate.SetCapacity(unlimitedWindow)
		return
	}
	isFull, worst := w.filledAt.Equal(now), lighter.worst
	if lighter.pressure == 0 || (now.Sub(w.filledAt) > throttleTimeout && now.Sub(w.shrunkAt) > throttleTimeout) {
		w.isThrottled = false
	}
	capacity := float64(w.gate.GetCapacity())
	// A burst soon fits a growing window. A flood does not, and is throttled before the others are late.
	hasBacklog := isFull && (w.isThrottled || now.Sub(w.hadRoomAt) >= floodTimeout)
	switch {
	case worst != nil && w.peakCost > minWindow &&
		(worst.missesLimit() || (hasBacklog && worst.pressure > shrinkPressure)):
		capacity = w.shrinkCapacity(now, min(capacity, w.peakCost), worst)
	case !w.isThrottled:
		w.trial = trial{}
		capacity = min(capacity*w.computeGrowth(isFull, lighter), headroomFactor*w.peakCost)
		capacity = max(capacity, float64(initialWindow))
	case worst != nil && lighter.pressure <= shrinkPressure:
		capacity *= w.computeGrowth(isFull, lighter)
		w.adjustedAt, w.trial = now, trial{}
	case now.Sub(w.adjustedAt) > feedbackTimeout:
		capacity *= w.computeGrowth(isFull, lighter)
	}
	if w.isWrite && lighter.pressure > 0 {
		// An upload's work follows its body, so the lighter keys' latency shows only that of the uploads that have
		// ended. Those therefore clock the growth, as acknowledgements do in TCP.
		capacity = min(capacity, float64(w.gate.GetCapacity())+max(endedCostGrowth*w.endedCost, float64(initialWindow)))
	}
	w.gate.SetCapacity(int64(min(capacity, unlimitedWindow)))
}

// computeGrowth returns the factor by which a window grows while the lighter keys are timely.
func (w *window) computeGrowth(isFull bool, lighter *feedback) float64 {
	lowest, highest := minGrowth, float64(maxGrowth)
	switch {
	case !isFull && w.isThrottled:
		return 1
	case !isFull:
		return headroomGrowth
	case w.isThrottled:
		lowest, highest = minThrottledGrowth, maxThrottledGrowth
	case lighter.worst == nil && lighter.pressure > 0:
		highest = maxThrottledGrowth // The lighter keys may be too late to have ended a round.
	}
	return min(max(targetPressure/lighter.pressure, lowest), highest)
}

// shrinkCapacity assumes that the latency of late is proportional to the cost in progress, until isFutile.
func (w *window) shrinkCapacity(now time.Time, capacity float64, late *window) float64 {
	w.adjustedAt = now
	if capacity > minWindow && !w.trial.isFutile(capacity, late.pressure, w.usualThroughput) {
		w.isThrottled, w.hasExcess, w.shrunkAt, late.hasShrunkOther = true, true, now, true
		w.trial = trial{initialCost: max(w.trial.initialCost, capacity), pressure: late.pressure}
		return max(minWindow, capacity*max(targetPressure/late.pressure, minShrinkFactor))
	}
	late.hasMetFloor = true
	if late.futileCount+1 < futileRoundCount {
		return float64(w.gate.GetCapacity())
	}
	w.isThrottled = false
	return max(w.trial.initialCost, capacity)
}

func (w *window) isDraining(now time.Time) bool {
	return w.hasExcess && now.Sub(w.shrunkAt) < feedbackTimeout
}

// adjustTolerance raises the tolerance if no window can help.
func (w *window) adjustTolerance(now time.Time) {
	if !w.measuredAt.Equal(now) {
		return
	}

	if w.futileCount++; !w.hasMetFloor || w.hasShrunkOther {
		w.futileCount = 0
	}
	if w.futileCount >= futileRoundCount {
		w.tolerance *= w.pressure / targetPressure
		w.pressure, w.lateShare, w.futileCount = targetPressure, 0, 0
	}
	if w.hasMetFloor {
		w.restartRound(now) // Futile rounds must not overlap, or one stall would count for several.
	}
	w.hasShrunkOther, w.hasMetFloor = false, false
}

func (w *window) restartRound(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples, w.roundStart = w.samples[:0], now
	w.isRoundFull.Store(false)
}
