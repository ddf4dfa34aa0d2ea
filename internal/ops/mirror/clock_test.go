package mirror

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// freezeSourceClock makes every later sleep a forward step of the mirror's clock alone. It returns the source's time.
func (s *mockSites) freezeSourceClock(offset time.Duration) int64 {
	sourceTime := time.Now().Add(offset).UnixMilli()
	s.runLocked(func() { s.sourceTime = sourceTime })
	time.Sleep(2 * reportInterval)
	return sourceTime
}

func TestProgressDoesNotExceedTheSourceClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		sourceTime := s.freezeSourceClock(0)
		time.Sleep(4 * logReadDuration)
		s.runLocked(func() {
			require.InDelta(t, sourceTime, s.report.CurrentAt, float64(reportInterval.Milliseconds()))
			require.InDelta(t, sourceTime, s.report.ErasedUntil, float64(reportInterval.Milliseconds()))
		})
	})
}

func TestDeleteDelayMustPassOnBothClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, time.Hour)
		s.changeAndWait("photo", "content")
		s.changeAndWait("photo", "")
		stop()
		s.freezeSourceClock(0)
		time.Sleep(2 * time.Hour)
		_, stop = s.startMirror(t, m.Directory, time.Hour)
		defer stop()
		time.Sleep(time.Hour - 2*logReadDuration)
		s.runLocked(func() { require.Contains(t, s.destination, "photo") })
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() { require.Empty(t, s.destination) })
	})
}

func TestClockStepsDoNotChangeTheDeleteDelay(t *testing.T) {
	const step = 2 * time.Hour
	for _, offsets := range [][2]time.Duration{{-step, 0}, {0, -step}, {-step, -step}, {step, 0}, {0, step}} {
		t.Run(fmt.Sprint("host and source ", offsets), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 2*logReadDuration)
				defer stop()
				s.changeAndWait("photo", "content")
				m.queue.clock.hostOffset.Store(offsets[0].Milliseconds())
				s.freezeSourceClock(offsets[1])
				s.changeAndWait("photo", "")
				m.queue.clock.hostOffset.Store(0)
				s.freezeSourceClock(0)
				time.Sleep(logReadDuration - time.Minute)
				s.runLocked(func() { require.Contains(t, s.destination, "photo") })
				s.freezeSourceClock(2 * time.Minute)
				time.Sleep(2 * time.Minute)
				s.runLocked(func() { require.Empty(t, s.destination) })
			})
		})
	}
}

func TestCorrectionOfASharedClockDoesNotHideTheLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		m.queue.clock.hostOffset.Store(time.Hour.Milliseconds())
		s.changeAndWait("photo", "content")
		time.Sleep(2*logReadDuration + time.Second)
		s.runLocked(func() { s.isUnreachable = true })
		deletedAt := time.Now().UnixMilli()
		s.changeAndWait("photo", "")
		m.queue.clock.hostOffset.Store(0)
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() {
			require.LessOrEqual(t, s.report.CurrentAt, deletedAt)
			require.LessOrEqual(t, s.report.ErasedUntil, deletedAt)
			s.isUnreachable = false
		})
		time.Sleep(6 * logReadDuration)
		s.runLocked(func() { require.Greater(t, s.report.ErasedUntil, deletedAt) })
	})
}

func TestHoldIsDatedByTheLaterClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.setTargetLineage("1")
		s.changeAndWait("deleted", "content")
		sourceTime := s.freezeSourceClock(10 * time.Minute)
		s.setTargetLineage("2")
		s.runLocked(func() {
			s.changeTimes["deleted"] = sourceTime - 1
			clear(s.destination)
		})
		time.Sleep(2 * targetCheckInterval)
		s.runLocked(func() {
			require.Empty(t, s.destination)
			require.EqualValues(t, 1, s.report.HeldCount)
		})
	})
}

func TestDowntimeIsTheLesserAdvanceOfTheTwoClocks(t *testing.T) {
	const downtime = time.Minute
	// Each case has the offsets of the host's clock at the stop and at the start. The source's clock is correct.
	for _, offsets := range [][2]time.Duration{
		{time.Hour, time.Hour}, {-time.Hour, -time.Hour}, {-time.Hour, time.Hour}, {-time.Hour, 0}, {0, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			var stored state
			runMirror := func(hostOffset time.Duration) int64 {
				var q queue
				q.clock.hostOffset.Store(hostOffset.Milliseconds())
				q.clock.recordSourceTime(time.Now().UnixMilli())
				q.clock.startSteadyClock(stored.Clock)
				q.recordClocks(&stored)
				return q.clock.readSteadyTime()
			}
			stoppedAt := runMirror(offsets[0])
			time.Sleep(downtime)
			require.Equal(t, downtime.Milliseconds(), runMirror(offsets[1])-stoppedAt, "offsets=%v", offsets)
		})
	}
}

// A write of the state after the last current page of the log makes the step exceed state.FollowedAt.
func TestStartAtTheUnixEpochKeepsTheLogPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		time.Sleep(time.Minute)
		require.NoError(t, m.queue.updateState(func(*state, *update) {}))
		s.changeSource("photo", "content")
		m.queue.clock.hostOffset.Store(15_000 - time.Now().UnixMilli())
		require.NoError(t, m.prepareBuckets(t.Context()))
		m.queue.clock.hostOffset.Store(0)
		stored, _ := m.queue.getState()
		require.Zero(t, stored.Position.Index, "the mirror has not read the entry")
	})
}

func TestStepOfBothClocksDuringDowntimeKeepsTheDeleteDelay(t *testing.T) {
	for rebootCount := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			var stopped, started queue
			var stored state
			stopped.clock.startSteadyClock(stored.Clock)
			stopped.recordClocks(&stored)
			stored.Clock.MonotonicClockID += rebootCount
			stored.Clock.MonotonicTime -= int64(rebootCount) * time.Hour.Milliseconds()
			started.clock.hostOffset.Store(time.Hour.Milliseconds())
			started.clock.recordSourceTime(started.clock.readHostTime())
			started.clock.startSteadyClock(stored.Clock)
			require.Equal(t, stopped.clock.readSteadyTime(), started.clock.readSteadyTime())
		})
	}
}

func TestRestartedMirrorMarksItsErasureAsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		time.Sleep(2*logReadDuration + time.Minute)
		stop()
		correctedTime := s.report.ErasedUntil - time.Hour.Milliseconds()
		require.Positive(t, correctedTime)
		s.report.ErasedUntil, s.isUnreachable = correctedTime, true
		deletedAt := time.Now().UnixMilli()
		s.changeSource("photo", "")
		_, stop = s.startMirror(t, m.Directory, 0)
		defer stop()
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() {
			require.Equal(t, correctedTime, s.report.ErasedUntil)
			s.isUnreachable = false
		})
		time.Sleep(7 * logReadDuration)
		s.runLocked(func() { require.Greater(t, s.report.ErasedUntil, deletedAt) })
	})
}
