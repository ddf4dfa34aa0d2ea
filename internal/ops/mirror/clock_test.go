package mirror

import (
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
		s, _, stop := startMockMirror(t, time.Minute)
		defer stop()
		s.changeAndWait("photo", "content")
		s.freezeSourceClock(2 * logReadDuration)
		s.changeAndWait("photo", "")
		s.runLocked(func() { require.Contains(t, s.destination, "photo") })
		s.freezeSourceClock(2 * time.Minute)
		time.Sleep(2 * time.Minute)
		s.runLocked(func() { require.Empty(t, s.destination) })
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
