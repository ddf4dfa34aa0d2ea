package admission

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/average"
)

const (
	// AdjustInterval separates the calls of Shares.AdjustWindows.
	AdjustInterval = 50 * time.Millisecond
	// initialWindowPerCore is what an access key may start at once beside another.
	initialWindowPerCore = 4 << 20
	// accountTimeout is how long an idle access key is remembered.
	accountTimeout = time.Minute
	// rateWeight makes account.rate cover about half a second.
	rateWeight = 0.1
)

// Shares keeps an access key from delaying the requests of the keys that use less than it.
//
// A flood fills queues that know no access key: the run queues of the gateway and of the other nodes, the log, the
// disks and the network. The gateway cannot reorder those, but it can bound what enters them. Each key therefore has
// a window, a limit on the cost of its requests in progress, and the excess waits at the gateway.
//
// No constant suits every cluster, so the window follows the latency of the lighter keys, those whose cost a second
// is lower:
//
//   - A key that is alone has no limit. Beside others, its window grows on demand while they keep their limits.
//   - Once they miss them, the window is throttled: it follows their latency until its own backlog has ended.
//   - If that costs the key its throughput and helps them nothing, the cause is another. Their latency is
//     then tolerated, and the throttling ends.
//
// Reads and writes have separate windows, and late writes throttle no reads, so stalled writes never delay them.
// journal/fair-shares.md has the measurements and the alternatives.
type Shares struct {
	initialWindow  int64
	recordRefusals func(queueName string, count int)
	// accounts maps a Request.Name to its *account.
	accounts sync.Map
	// hasActiveKey means that a new access key is not alone.
	hasActiveKey atomic.Bool
	// isDraining is set until the excess of a window that has shrunk has ended. Only then can a latency show the
	// effect. Only AdjustWindows uses it.
	isDraining bool
}

// account is the state of one access key. Only AdjustWindows uses rate and chargedAt.
type account struct {
	reads, writes *window
	// rate is the mean cost in an AdjustInterval. Work in progress counts again in each second, so that a key whose
	// flood completes nothing for a while does not look light.
	rate      float64
	chargedAt time.Time
}

// NewShares returns shares for a gateway with coreCount cores. recordRefusals may be nil.
func NewShares(coreCount int, recordRefusals func(queueName string, count int)) *Shares {
	return &Shares{initialWindow: int64(coreCount) * initialWindowPerCore, recordRefusals: recordRefusals}
}

func (s *Shares) getWindow(name string, isWrite bool) *window {
	found, isKnown := s.accounts.Load(name)
	if !isKnown {
		capacity := int64(unlimitedWindow)
		if s.hasActiveKey.Load() {
			capacity = s.initialWindow
		}
		found, _ = s.accounts.LoadOrStore(name, &account{
			reads: newWindow(false, capacity, s.recordRefusals), writes: newWindow(true, capacity, s.recordRefusals),
			chargedAt: time.Now(),
		})
	}
	if isWrite {
		return found.(*account).writes
	}
	return found.(*account).reads
}

// AdjustWindows is called every AdjustInterval, from one goroutine.
func (s *Shares) AdjustWindows(now time.Time) {
	accounts, activeCount := s.sampleAccounts(now)
	s.hasActiveKey.Store(activeCount > 0)
	var windows []*window
	for _, measured := range accounts {
		windows = append(windows, measured.reads, measured.writes)
	}
	for _, measured := range windows {
		if s.isDraining {
			measured.restartRound(now)
		} else {
			measured.measurePressure(now)
		}
	}
	// The feedback for each account is that of the lighter ones before it.
	var readFeedback, writeFeedback feedback
	for _, adjusted := range accounts {
		isAlone := activeCount == 0 || (activeCount == 1 && adjusted.isActive(now))
		adjusted.reads.adjustCapacity(now, &readFeedback, isAlone, s.initialWindow)
		adjusted.writes.adjustCapacity(now, &writeFeedback, isAlone, s.initialWindow)
		readFeedback.addWindow(now, adjusted.reads)
		writeFeedback.addWindow(now, adjusted.reads)
		writeFeedback.addWindow(now, adjusted.writes)
	}
	s.isDraining = false
	for _, adjusted := range windows {
		adjusted.adjustTolerance(now)
		s.isDraining = s.isDraining || adjusted.isDraining(now)
	}
}

// sampleAccounts deletes the idle accounts, and returns the others in ascending order of their rates.
func (s *Shares) sampleAccounts(now time.Time) (accounts []*account, activeCount int) {
	for name, value := range s.accounts.Range {
		sampled := value.(*account)
		cost := sampled.reads.takeSample(now) + sampled.writes.takeSample(now)
		usedCost := sampled.reads.usedCost + sampled.writes.usedCost
		sampled.rate = average.Move(sampled.rate, float64(cost)+usedCost*AdjustInterval.Seconds(), rateWeight)
		if cost > 0 || usedCost > 0 {
			sampled.chargedAt = now
		} else if now.Sub(sampled.chargedAt) > accountTimeout {
			s.accounts.Delete(name)
			continue
		}
		if accounts = append(accounts, sampled); sampled.isActive(now) {
			activeCount++
		}
	}
	slices.SortFunc(accounts, func(left, right *account) int { return cmp.Compare(left.rate, right.rate) })
	return accounts, activeCount
}

func (a *account) isActive(now time.Time) bool { return now.Sub(a.chargedAt) < activityTimeout }

// feedback sums up the latencies of a set of windows.
type feedback struct {
	// pressure is the highest of their last rounds.
	pressure float64
	// worst has the highest pressure among those whose round has just ended. It is nil if none has.
	worst *window
}

func (f *feedback) addWindow(now time.Time, added *window) {
	if now.Sub(added.measuredAt) >= activityTimeout {
		return
	}
	f.pressure = max(f.pressure, added.pressure)
	if added.measuredAt.Equal(now) && (f.worst == nil || added.pressure > f.worst.pressure) {
		f.worst = added
	}
}
