package index

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/wait"
)

// compactionPollInterval is how often the scheduler asks for a waiting compaction without a reason, as Pebble's does.
const compactionPollInterval = 100 * time.Millisecond

// compactionScheduler grants no compaction before start, and then as many as the database allows itself. With
// Pebble's own scheduler, Open starts a compaction and waits for it, which takes seconds after a burst of writes.
type compactionScheduler struct {
	database     pebble.DBForCompaction
	ctx          context.Context
	cancel       context.CancelFunc
	isStarted    atomic.Bool
	granter      sync.WaitGroup
	wakeups      chan struct{}
	runningCount atomic.Int64
}

// deferCompactions returns a copy of options for one call of pebble.Open. Compactions begin at the call of start,
// which precedes the close, or when a write waits for them.
func deferCompactions(options *pebble.Options) (_ *pebble.Options, start func()) {
	scheduler := &compactionScheduler{wakeups: make(chan struct{}, 1)}
	scheduler.ctx, scheduler.cancel = context.WithCancel(context.Background())
	options = options.Clone()
	options.Experimental.CompactionScheduler = scheduler
	options.AddEventListener(pebble.EventListener{
		WriteStallBegin: func(pebble.WriteStallBeginInfo) { scheduler.start() },
	})
	return options, scheduler.start
}

func (s *compactionScheduler) start() {
	if !s.isStarted.Swap(true) {
		s.granter.Go(func() { wait.RunSteps(s.ctx, s.wakeups, s.grantWaitingCompactions) })
	}
}

func (s *compactionScheduler) grantWaitingCompactions() time.Duration {
	for s.ctx.Err() == nil {
		if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting || !s.acquireSlot() {
			break
		}
		if !s.database.Schedule(s) {
			s.runningCount.Add(-1)
			break
		}
	}
	return compactionPollInterval
}

func (s *compactionScheduler) acquireSlot() bool {
	if s.runningCount.Add(1) <= int64(s.database.GetAllowedWithoutPermission()) {
		return true
	}
	s.runningCount.Add(-1)
	return false
}

// The following methods implement pebble.CompactionScheduler and pebble.CompactionGrantHandle.

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

func (s *compactionScheduler) Unregister() {
	s.cancel()
	s.granter.Wait()
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.isStarted.Load() && s.ctx.Err() == nil && s.acquireSlot() {
		return true, s
	}
	return false, nil
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { wait.Notify(s.wakeups) }

func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	wait.Notify(s.wakeups)
}

func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
