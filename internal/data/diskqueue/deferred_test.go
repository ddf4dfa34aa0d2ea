package diskqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newHardDiskScheduler knows a disk with seeks of 7 ms that transfers 100 MB/s.
func newHardDiskScheduler() *Scheduler {
	s := NewScheduler()
	for kind := range s.models {
		s.models[kind] = costModel{positioningNanoseconds: 7e6, nanosecondsPerByte: 10, sampleCount: 100}
	}
	return s
}

func TestDeferredWritesWaitForAPieceAndShareAnFsync(t *testing.T) {
	const logBytes, pieceBytes = 1 << 30, int64(deferredPieceTime/10) + 1
	piece, sync := DeferredPlan{PieceBytes: pieceBytes}, DeferredPlan{NeedsSync: true}
	for backlog, expected := range map[DeferredBacklog]DeferredPlan{
		{LogBytes: logBytes, ReadyBytes: 1000}:                                   {Delay: maxDeferredDelay},
		{LogBytes: logBytes, ReadyBytes: 1000, Age: maxDeferredDelay}:            piece,
		{LogBytes: logBytes, ReadyBytes: 1000, IsUrgent: true, UnsyncedBytes: 1}: piece,
		{LogBytes: logBytes, ReadyBytes: pieceBytes, UnsyncedBytes: 50 << 20}:    piece,
		{LogBytes: 4000, ReadyBytes: 1000}:                                       piece,
		{LogBytes: logBytes, UnsyncedBytes: 1000}:                                {Delay: maxUnsyncedTime},
		{LogBytes: logBytes, UnsyncedBytes: 1000, UnsyncedTime: maxUnsyncedTime}: sync,
		{LogBytes: logBytes, UnsyncedBytes: 1000, IsUrgent: true}:                sync,
		{LogBytes: logBytes, IsFull: true, ReadyBytes: 1000, UnsyncedBytes: 1000}: {
			PieceBytes: int64(fullLogPieceTime/10) + 1,
		},
		{LogBytes: logBytes, IsNearlyFull: true, ReadyBytes: 1, UnsyncedBytes: 50 << 20}: sync,
		{LogBytes: logBytes, IsFull: true, UnsyncedBytes: 1000}:                          sync,
		{LogBytes: 2000, UnsyncedBytes: 1200, ReadyBytes: 1000}:                          sync,
	} {
		require.Equal(t, expected, newHardDiskScheduler().PlanDeferredWrite(backlog), "%+v", backlog)
	}
}

func TestDeferredWriteYieldsToReadsUntilAClientWaitsOrItsTimeHasPassed(t *testing.T) {
	const readTime = 10 * time.Millisecond
	measureWait := func(queuedWriteBytes int64) (now time.Duration) {
		s := newHardDiskScheduler()
		s.queuedWriteBytes = queuedWriteBytes
		var active []*Operation
		submit := func(operation *Operation) {
			operation.OnDispatch = func(error) { active = append(active, operation) }
			s.SubmitOperation(now, operation)
		}
		submit(&Operation{Class: ClientRead, Bytes: 400_000})
		queueTime := s.GetQueueTime(now)
		submit(&Operation{Class: Commit, Kind: Write, Bytes: 4_000_000, IsDeferred: true})
		require.Equal(t, queuedWriteBytes == 0, s.GetQueueTime(now) == queueTime)
		for active[0].Class == ClientRead {
			now += readTime / 2
			submit(&Operation{Class: ClientRead, Bytes: 400_000})
			now += readTime / 2
			s.CompleteOperation(now, active[0])
			active = active[1:]
		}
		return now
	}
	require.InDelta(t, maxDeferredYieldTime, measureWait(0), float64(3*readTime))
	require.LessOrEqual(t, measureWait(1), 3*readTime)
}

func TestFillingLogLengthensTheQueueTimeWithinABound(t *testing.T) {
	queue := &Queue{origin: time.Now(), scheduler: newHardDiskScheduler()}
	for backlogBytes, expected := range map[int64]time.Duration{
		40e6: 0, 43e6: 30 * time.Millisecond / pressureDivisor, 100e6: maxPressureCost,
	} {
		queue.SetLoggedBytes(backlogBytes, 100e6)
		queue.lockScheduler()
		require.Equal(t, expected, queue.scheduler.getWriteBacklogCost())
		queue.unlockScheduler()
	}
}

func TestBackgroundWorkDoesNotStartBetweenThePiecesOfAFillingLog(t *testing.T) {
	for excessBytes, expected := range map[int64]bool{0: true, 1: false} {
		s := newHardDiskScheduler()
		s.commitsAtOnce, s.excessLoggedBytes = true, excessBytes
		piece := &Operation{Class: Commit, Kind: Write, Bytes: 4e6, IsDeferred: true, OnDispatch: func(error) {}}
		s.SubmitOperation(0, piece)
		isStarted := false
		s.SubmitOperation(0, &Operation{Class: Repair, Bytes: 2e6, OnDispatch: func(error) { isStarted = true }})
		s.CompleteOperation(piece.cost, piece)
		require.Equal(t, expected, isStarted)
		s.TakeSample(time.Second)
		require.True(t, isStarted)
	}
}

func TestBackgroundWritesShareTheFsyncOfAFillingLog(t *testing.T) {
	s := newHardDiskScheduler()
	s.commitsAtOnce = true
	backlog := CommitBacklog{BackgroundBytes: 1e6, IdleTime: maxUnsyncedTime / 2}
	require.Zero(t, s.PlanCommit(0, backlog).Delay)
	s.excessLoggedBytes = 1
	require.Equal(t, maxUnsyncedTime/2, s.PlanCommit(0, backlog).Delay)
	backlog.ClientBytes = 1
	require.Zero(t, s.PlanCommit(0, backlog).Delay)
}
