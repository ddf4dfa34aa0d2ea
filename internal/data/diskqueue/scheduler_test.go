package diskqueue

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/diskmodel"
)

const (
	testDiskBytes  = 1 << 40
	thumbnailBytes = 14_000
	photoBytes     = 2_000_000
)

var solidStateProfile = diskmodel.Profile{
	BytesPerSecond: 2e9, MinSeekTime: 80 * time.Microsecond, MaxSeekTime: 80 * time.Microsecond, QueueDepth: 1,
}

// modelFixture runs a Scheduler on the model of a disk and on a simulated clock.
type modelFixture struct {
	*Scheduler
	disk   *diskmodel.Disk
	random *rand.Rand
	now    time.Duration
	// completeRequest is nil while the disk is idle, and otherwise due at busyUntil.
	completeRequest func()
	busyUntil       time.Duration
}

func newModelFixture(profile diskmodel.Profile) *modelFixture {
	f := &modelFixture{
		Scheduler: NewScheduler(), disk: diskmodel.NewDisk(profile, testDiskBytes), random: rand.New(rand.NewPCG(1, 2)),
	}
	for range 10 {
		f.offerReads(50, time.Second)
		f.TakeSample(f.now)
	}
	f.runFor(time.Second)
	return f
}

func (f *modelFixture) submitOperation(operation Operation, finish func(error)) {
	operation.OnDispatch = func(err error) {
		if err != nil {
			finish(err)
			return
		}
		f.disk.SubmitRequest(diskmodel.Request{
			Offset: f.random.Int64N(testDiskBytes), Length: operation.Bytes,
			OnComplete: func() {
				f.CompleteOperation(f.now, &operation)
				finish(nil)
			},
		})
	}
	f.SubmitOperation(f.now, &operation)
}

func (f *modelFixture) runFor(duration time.Duration) {
	end := f.now + duration
	for {
		if f.completeRequest == nil {
			request, serviceTime, _ := f.disk.StartNext()
			f.completeRequest, f.busyUntil = request.OnComplete, f.now+serviceTime
		}
		if f.completeRequest == nil || f.busyUntil > end {
			f.now = end
			return
		}
		complete := f.completeRequest
		f.now, f.completeRequest = f.busyUntil, nil
		complete()
	}
}

type readResults struct {
	servedCount, refusedCount int
	maxLatency                time.Duration
}

// offerReads sends thumbnails and a tenth of photos at random times, with a timeout of one second.
func (f *modelFixture) offerReads(readsPerSecond float64, duration time.Duration) *readResults {
	results := &readResults{}
	for end := f.now + duration; f.now < end; {
		read, submittedAt := Operation{Bytes: thumbnailBytes, Timeout: time.Second}, f.now
		if f.random.IntN(10) == 0 {
			read.Bytes = photoBytes
		}
		f.submitOperation(read, func(err error) {
			if err != nil {
				results.refusedCount++
				return
			}
			results.servedCount, results.maxLatency = results.servedCount+1, max(results.maxLatency, f.now-submittedAt)
		})
		f.runFor(scaleDuration(time.Second, f.random.ExpFloat64()/readsPerSecond))
	}
	return results
}

// startEndlessJob always has one photo waiting, and returns its count of completions.
func (f *modelFixture) startEndlessJob(class Class) (completedCount *int) {
	completedCount = new(-1)
	var submitNext func(error)
	submitNext = func(error) {
		*completedCount++
		f.submitOperation(Operation{Class: class, Bytes: photoBytes}, submitNext)
	}
	submitNext(nil)
	return completedCount
}

// The simple disk serves a photo in 20 ms, and offerReads' mix at 123 reads a second.
const (
	photoSeconds = 0.020
	readCapacity = 123
)

func TestCostsAreLearnedOnEachKindOfDisk(t *testing.T) {
	for _, profile := range []diskmodel.Profile{diskmodel.Simple, solidStateProfile} {
		f := newModelFixture(profile)
		f.offerReads(50, 30*time.Second)
		for _, bytes := range []int64{thumbnailBytes, photoBytes} {
			expected := profile.MinSeekTime.Seconds() + float64(bytes)/profile.BytesPerSecond
			require.InEpsilon(t, expected, f.EstimateCost(Read, bytes).Seconds(), 0.1, "%d bytes", bytes)
		}
	}
}

func TestOverloadKeepsTheThroughputAndEndsWithTheExcess(t *testing.T) {
	for _, factor := range []float64{1.2, 5} {
		f := newModelFixture(diskmodel.Simple)
		overload := f.offerReads(factor*readCapacity, 30*time.Second)
		require.Greater(t, float64(overload.servedCount), 0.95*readCapacity*30)
		require.Less(t, overload.maxLatency, time.Second, "the disk served a read whose caller had left")
		f.offerReads(0.6*readCapacity, 2*time.Second)
		afterwards := f.offerReads(0.6*readCapacity, 30*time.Second)
		require.Zero(t, afterwards.refusedCount)
		require.Less(t, afterwards.maxLatency, 200*time.Millisecond)
	}
}

func TestEachClassKeepsItsFloorInAnOverload(t *testing.T) {
	for class := Commit; class < classCount; class++ {
		f := newModelFixture(diskmodel.Simple)
		completedCount := f.startEndlessJob(class)
		f.offerReads(5*readCapacity, time.Minute)
		require.InEpsilon(t, 1/float64(floorDivisors[class]), float64(*completedCount)*photoSeconds/60, 0.3, class)
	}
}

func TestBackgroundWorkTakesTheIdleTime(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	repairCount, scrubCount := f.startEndlessJob(Repair), f.startEndlessJob(Routine)
	reads := f.offerReads(0.3*readCapacity, time.Minute)
	require.InDelta(t, 0.7, float64(*repairCount+*scrubCount)*photoSeconds/60, 0.03)
	require.Zero(t, reads.refusedCount)
	require.Less(t, reads.maxLatency, 100*time.Millisecond)
	require.Greater(t, f.GetUtilization(f.now).GetTotal(), 0.95)
}

type canceledFlag bool

func (c *canceledFlag) IsCanceled() bool { return bool(*c) }

func TestCanceledAndRedirectedReadsNeverReachTheDisk(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	var isCanceled canceledFlag
	var outcomes []error
	recordOutcome := func(err error) { outcomes = append(outcomes, err) }
	f.submitOperation(Operation{Bytes: 4 * photoBytes, MaxQueueTime: time.Millisecond}, recordOutcome)
	f.submitOperation(Operation{Caller: &isCanceled}, recordOutcome)
	f.submitOperation(Operation{MaxQueueTime: 10 * time.Millisecond}, recordOutcome)
	isCanceled = true
	f.runFor(time.Second)
	require.Equal(t, []error{ErrRedirected, errCallerLeft, nil}, outcomes)
}

func TestStalledDiskReportsAGrowingQueueAndDropsExpiredReads(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	f.disk.Slowdown = 1e4
	reads := f.offerReads(100, 3*time.Second)
	require.Greater(t, f.GetQueueTime(f.now), 2*time.Second)
	require.Greater(t, f.TakeSample(f.now).StallTime, 2*time.Second)
	require.Greater(t, reads.refusedCount, 200)
	require.Empty(t, f.waiting[ClientRead].operations)
}

func TestOnlyADiskThatIsSlowerThanItsPastIsSlow(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	f.offerReads(5*readCapacity, 5*time.Second)
	f.runFor(time.Second)
	require.False(t, f.TakeSample(f.now).IsSlowerBy(4), "an overloaded disk")
	require.Zero(t, f.GetQueueTime(f.now))

	f.disk.Slowdown = 10
	f.offerReads(10, time.Second)
	f.runFor(time.Second)
	require.True(t, f.TakeSample(f.now).IsSlowerBy(4))
	require.Greater(t, f.GetQueueTime(f.now), 20*time.Millisecond, "an idle disk that is slow")
	for range 20 {
		f.TakeSample(f.now)
	}
	require.Zero(t, f.GetQueueTime(f.now), "a disk that nobody has tried for 20 samples")
}

func TestCommitsWaitOnlyOnABusyDiskAndWithinTheLatencyGoal(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	for range 50 {
		f.submitOperation(Operation{Class: Commit, Kind: Write, Bytes: thumbnailBytes}, func(error) {})
		f.submitOperation(Operation{Class: Commit, Kind: Sync}, func(error) {})
	}
	f.runFor(10 * time.Second)
	backlog := CommitBacklog{ClientBytes: thumbnailBytes}
	idlePlan := f.PlanCommit(f.now, backlog)
	require.Zero(t, idlePlan.Delay)

	f.offerReads(0.7*readCapacity, 5*time.Second)
	busyPlan := f.PlanCommit(f.now, backlog)
	require.Greater(t, busyPlan.Delay, 50*time.Millisecond)
	require.Less(t, busyPlan.Delay, commitLatencyGoal)
	backlog.IdleTime = maxSlotIdleTime
	require.Zero(t, f.PlanCommit(f.now, backlog).Delay, "writes are rare")
	backlog.IdleTime, backlog.ClientWaitTime = maxSlotIdleTime/2, commitLatencyGoal
	require.Zero(t, f.PlanCommit(f.now, backlog).Delay)
}

func TestCopiesAreWrittenBeforeTheirCommitWhileNoReadWaits(t *testing.T) {
	f, backlog := newModelFixture(diskmodel.Simple), CommitBacklog{ClientBytes: 1, BackgroundBytes: 10 * photoBytes}
	require.Positive(t, f.PlanCommit(f.now, backlog).EarlyBytes)

	for range 3 {
		f.submitOperation(Operation{Bytes: photoBytes}, func(error) {})
	}
	require.Zero(t, f.PlanCommit(f.now, backlog).EarlyBytes)

	f.runFor(time.Second)
	backlog.ClientWaitTime = commitLatencyGoal
	duePlan := f.PlanCommit(f.now, backlog)
	require.Zero(t, duePlan.EarlyBytes)
	require.Positive(t, duePlan.MaxBackgroundBytes)
}

func TestClassAboveItsFloorOvertakesNoRead(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	f.load.addDiskTime(f.now, &Operation{Class: Repair}, time.Second)
	var order []Class
	for _, class := range []Class{Commit, Repair, ClientRead} {
		operation := Operation{Class: class, Bytes: thumbnailBytes}
		if class == Commit {
			operation.Bytes = 20 * photoBytes
		}
		f.submitOperation(operation, func(error) { order = append(order, class) })
		f.runFor(100 * time.Millisecond)
	}
	f.runFor(time.Second)
	require.Equal(t, []Class{Commit, ClientRead, Repair}, order)
}

func TestRateCapDelaysOnlyUnderTheSameLimit(t *testing.T) {
	var limit RateCap
	start := time.Unix(1e9, 0)
	limit.ChargeBytes(start, 3000, 1000)
	limit.ChargeBytes(start, 2000, 1000)
	require.Equal(t, start.Add(5*time.Second), limit.GetReadyTime(1000))
	require.Zero(t, limit.GetReadyTime(0))
	limit.ChargeBytes(start, 3000, 0)
	require.Equal(t, start, limit.GetReadyTime(0))
}

// A frozen file system blocks writes and still serves reads.
func TestHungCommitIsAStallAndBlocksNoReads(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	f.SubmitOperation(f.now, &Operation{Class: Commit, Bytes: photoBytes, OnDispatch: func(error) {}})
	f.runFor(2 * hangTimeout)
	reads := f.offerReads(50, 3*time.Second)
	require.Zero(t, reads.refusedCount)
	require.Greater(t, reads.servedCount, 100)
	require.Greater(t, f.TakeSample(f.now).StallTime, 3*time.Second)
}

func TestMissIsHarmfulOnlyWhileReadsUseASlowDisk(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	require.True(t, f.isMissHarmful())
	f.startEndlessJob(Commit)
	f.runFor(5 * time.Second)
	require.False(t, f.isMissHarmful())
	require.False(t, newModelFixture(solidStateProfile).isMissHarmful())
}

func TestDisabledCommitDelayAppliesOnlyToClientWrites(t *testing.T) {
	queue := New()
	for range 100 {
		queue.scheduler.models[Sync].addSample(0, 15*time.Millisecond)
	}
	queue.scheduler.load.addDiskTime(0, &Operation{Class: Repair}, 3*time.Second)
	require.Positive(t, queue.scheduler.PlanCommit(0, CommitBacklog{ClientBytes: 1}).Delay)
	queue.DisableCommitDelay()
	require.Zero(t, queue.scheduler.PlanCommit(0, CommitBacklog{ClientBytes: 1}).Delay)
	require.Positive(t, queue.scheduler.PlanCommit(0, CommitBacklog{BackgroundBytes: 1}).Delay)
}

func TestReadIsRedirectedFromADiskWithABacklogOfWrites(t *testing.T) {
	for queuedBytes, expected := range map[int64]error{0: nil, 20 * photoBytes: ErrRedirected} {
		f := newModelFixture(diskmodel.Simple)
		f.queuedWriteBytes = queuedBytes
		var outcomes []error
		f.submitOperation(Operation{Class: Commit, Kind: Sync}, func(error) {})
		f.submitOperation(Operation{MaxQueueTime: 30 * time.Millisecond},
			func(err error) { outcomes = append(outcomes, err) })
		f.runFor(time.Second)
		require.Equal(t, []error{expected}, outcomes)
	}
}

func TestWritesThatWaitForFurtherOnesDoNotCountAsQueueTime(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	f.submitOperation(Operation{Bytes: photoBytes}, func(error) {})
	queueTime := f.GetQueueTime(f.now)
	f.queuedWriteBytes = photoBytes
	require.Positive(t, f.PlanCommit(f.now, CommitBacklog{ClientBytes: photoBytes, BackgroundBytes: 1}).Delay)
	require.Equal(t, queueTime, f.GetQueueTime(f.now))
	f.PlanCommit(f.now, CommitBacklog{ClientBytes: photoBytes, ClientWaitTime: commitLatencyGoal})
	require.Greater(t, f.GetQueueTime(f.now), queueTime)
}

func TestBacklogOfWritesWaitsForNoCopyBetweenTwoCommits(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	f.commitsAtOnce, f.queuedWriteBytes = true, 20*photoBytes
	require.Negative(t, f.PlanCommit(f.now, CommitBacklog{ClientBytes: f.queuedWriteBytes}).MaxBackgroundBytes)
	f.submitOperation(Operation{Class: Commit, Kind: Sync}, func(error) {})
	repairCount := f.startEndlessJob(Repair)
	f.runFor(time.Second)
	require.Zero(t, *repairCount)

	f.TakeSample(f.now)
	f.runFor(time.Second)
	require.Positive(t, *repairCount, "the commit never came")
}

func TestBacklogOfWritesRefusesNoRead(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	f.queuedWriteBytes = 1000 * photoBytes
	f.startEndlessJob(Commit)
	require.Zero(t, f.offerReads(0.3*readCapacity, 10*time.Second).refusedCount)
}

func TestOnlyAHardDiskWithManyReadsIsSeekBound(t *testing.T) {
	isSeekBound := func(profile diskmodel.Profile, readsPerSecond float64) bool {
		f := newModelFixture(profile)
		for range 20 {
			f.submitOperation(Operation{Class: Commit, Kind: Write}, func(error) {})
			f.submitOperation(Operation{Class: Commit, Kind: Sync}, func(error) {})
			f.offerReads(readsPerSecond, 200*time.Millisecond)
		}
		return f.isSeekBound()
	}
	require.True(t, isSeekBound(diskmodel.Simple, 60))
	require.False(t, isSeekBound(diskmodel.Simple, 10))
	require.False(t, isSeekBound(solidStateProfile, 3000))
}

func TestCommitWaitsForTheEndOfItsSlot(t *testing.T) {
	f := newModelFixture(diskmodel.Simple)
	backlog := CommitBacklog{ClientBytes: photoBytes, IdleTime: maxSlotIdleTime / 2}
	backlog.HasSlot, backlog.SlotTime = true, 70*time.Millisecond
	require.Equal(t, backlog.SlotTime, f.PlanCommit(f.now, backlog).Delay)
	backlog.ClientWaitTime = commitLatencyGoal
	require.Zero(t, f.PlanCommit(f.now, backlog).Delay, "a write from before the slot has waited long enough")
}

func TestLargeRecordIsWrittenJustBeforeTheEndOfItsSlot(t *testing.T) {
	s := newHardDiskScheduler()
	backlog := CommitBacklog{ClientBytes: 1e6, HasSlot: true, SlotTime: 70 * time.Millisecond, HasLargeRecord: true}
	leadTime := s.EstimateCost(Write, backlog.ClientBytes) + earlyWriteMargin
	plan := s.PlanCommit(0, backlog)
	require.False(t, plan.WritesClientsEarly)
	require.Equal(t, backlog.SlotTime-leadTime, plan.Delay)

	backlog.SlotTime = leadTime
	plan = s.PlanCommit(0, backlog)
	require.True(t, plan.WritesClientsEarly)
	require.Equal(t, leadTime, plan.Delay, "the fsync waits for the slot's end")
	require.False(t, plan.EndsSlot)

	backlog.SlotTime = 0
	plan = s.PlanCommit(0, backlog)
	require.Zero(t, plan.Delay)
	require.True(t, plan.EndsSlot)
}

func TestNoLaterReadOvertakesACommitThatHasWaited(t *testing.T) {
	for _, hasWaited := range []bool{false, true} {
		s := newHardDiskScheduler()
		var started []*Operation
		submit := func(now time.Duration, operation *Operation) *Operation {
			operation.OnDispatch = func(error) { started = append(started, operation) }
			s.SubmitOperation(now, operation)
			return operation
		}
		active := submit(0, &Operation{Class: ClientRead, Bytes: 1e6})
		commit := submit(time.Millisecond, &Operation{Class: Commit, Kind: Sync, HasWaited: hasWaited})
		submit(2*time.Millisecond, &Operation{Class: ClientRead})
		s.CompleteOperation(active.cost, active)
		require.Equal(t, hasWaited, started[1] == commit)
	}
}

func TestOnlyLargeWritesOfASlotPrecedeItsEnd(t *testing.T) {
	s := newHardDiskScheduler()
	backlog := CommitBacklog{ClientBytes: 1e6, HasSlot: true, SlotTime: 70 * time.Millisecond}
	require.False(t, s.PlanCommit(0, backlog).WritesClientsEarly)
	backlog.ClientBytes = 3e6
	require.True(t, s.PlanCommit(0, backlog).WritesClientsEarly)
	backlog.ClientBytes, backlog.HasUnsyncedClients = 0, true
	plan := s.PlanCommit(0, backlog)
	require.False(t, plan.WritesClientsEarly)
	require.Equal(t, backlog.SlotTime, plan.Delay, "the fsync still waits for the slot's end")
}
