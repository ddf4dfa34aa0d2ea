package mirror

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestStepOfTheClusterTimeMovesTheProgressButNotTheDeleteDelay(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			s, _, stop := startMockMirror(t, 2*logReadDuration)
			defer stop()
			s.changeAndWait("photo", "content")
			time.Sleep(time.Second) // The next read of the log is then minutes away.
			s.changeAndWait("photo", "")
			s.stepSourceClock(offset)
			time.Sleep(logReadDuration - time.Minute)
			s.runLocked(func() { require.Contains(t, s.destination, "photo") })
			time.Sleep(4 * logReadDuration)
			s.runLocked(func() {
				require.Empty(t, s.destination)
				require.InDelta(t, s.readSourceTime(), s.report.CurrentAt, 3*float64(logReadDuration.Milliseconds()))
				require.Less(t, s.report.CurrentAt, s.readSourceTime())
			})
		})
	}
}

// readSourceTime needs mutex.
func (s *mockSites) readSourceTime() int64 { return time.Now().Add(s.clockOffset).UnixMilli() }

func (s *mockSites) stepSourceClock(step time.Duration) {
	s.runLocked(func() {
		formerTime := s.readSourceTime()
		if s.clockOffset += step; step < 0 {
			s.clock.ClockResets = append(s.clock.ClockResets, model.ClockReset{
				Index: model.LogIndex(len(s.clock.ClockResets) + 1), FormerTime: formerTime, Time: s.readSourceTime(),
			})
		}
	})
}

func TestResetOfTheClusterTimeDoesNotHideTheLag(t *testing.T) {
	t.Parallel()
	for _, isStopped := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, m, stop := startMockMirror(t, 0)
			defer func() { stop() }()
			s.stepSourceClock(2 * time.Hour)
			s.changeAndWait("photo", "content")
			time.Sleep(2*logReadDuration + time.Second)
			s.runLocked(func() { s.isUnreachable = true })
			deletedAt := time.Now().UnixMilli()
			s.changeAndWait("photo", "")
			if isStopped {
				stop()
			}
			s.stepSourceClock(-time.Hour)
			s.stepSourceClock(-time.Hour)
			resetAt := time.Now().UnixMilli()
			if isStopped {
				_, stop = s.startMirror(t, m.Directory, 0)
			}
			time.Sleep(2 * logReadDuration)
			s.runLocked(func() {
				require.LessOrEqual(t, s.report.CurrentAt, deletedAt)
				require.LessOrEqual(t, s.report.ErasedUntil, resetAt)
				s.isUnreachable = false
			})
			time.Sleep(8 * logReadDuration)
			s.runLocked(func() { require.Greater(t, s.report.ErasedUntil, resetAt) })
		})
	}
}

func TestDowntimeCountsOnlyWithoutAReboot(t *testing.T) {
	t.Parallel()
	for rebootCount, expectedDowntime := range []time.Duration{time.Hour, 0} {
		synctest.Test(t, func(t *testing.T) {
			var stopped, started clock
			var stored clockState
			stopped.startSteadyClock(stored)
			stopped.saveSteadyTime(&stored)
			stored.MonotonicClockID += uint64(rebootCount)
			time.Sleep(time.Hour)
			started.startSteadyClock(stored)
			require.Equal(t, expectedDowntime.Milliseconds(), started.readSteadyTime()-stored.SteadyTime)
		})
	}
}
