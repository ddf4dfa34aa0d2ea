package mirror

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// changeAndWait returns when the mirror has read the change and has had time to send it.
func (s *mockSites) changeAndWait(key, content string) {
	s.changeSource(key, content)
	time.Sleep(2 * logReadDuration)
}

func TestDeleteAfterAStopGetsItsOwnDelay(t *testing.T) {
	t.Parallel()
	for name, isUploadMirrored := range map[string]bool{"upload mirrored": true, "upload unread": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, time.Hour)
				s.changeAndWait("photo", "first")
				s.changeAndWait("photo", "")
				if isUploadMirrored {
					s.changeAndWait("photo", "second")
				}
				stop()
				s.changeSource("photo", "second")
				time.Sleep(2 * time.Hour)
				s.changeSource("photo", "")
				_, stop = s.startMirror(t, m.Directory, time.Hour)
				defer stop()
				time.Sleep(time.Hour - time.Second)
				s.runLocked(func() { require.Contains(t, s.destination, "photo") })
				time.Sleep(4 * logReadDuration)
				s.runLocked(func() { require.Empty(t, s.destination) })
			})
		})
	}
}

func TestDelayedCountIsTheNumberOfDeletedKeys(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 24*time.Hour)
		for range 3 {
			s.changeAndWait("photo", "content")
			s.runLocked(func() { require.Zero(t, s.report.DelayedCount) })
			s.changeAndWait("photo", "")
			s.runLocked(func() { require.EqualValues(t, 1, s.report.DelayedCount) })
		}
		stop()
		_, stop = s.startMirror(t, m.Directory, 24*time.Hour)
		defer stop()
		s.runLocked(func() { require.EqualValues(t, 1, s.report.DelayedCount) })
	})
}

func TestErasureWaitsForADeleteWhoseDelayRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, time.Hour)
		defer stop()
		s.changeAndWait("photo", "content")
		s.changeSource("photo", "")
		deletedAt := time.Now().UnixMilli()
		for range 6 {
			time.Sleep(time.Hour / 2)
			s.changeSource("photo", "content")
			s.changeSource("photo", "")
			s.runLocked(func() {
				require.Contains(t, s.destination, "photo")
				require.LessOrEqual(t, s.report.ErasedUntil, deletedAt)
			})
		}
		time.Sleep(2 * time.Hour)
		s.runLocked(func() { require.Greater(t, s.report.ErasedUntil, deletedAt) })
	})
}

func TestLagCoversObjectsThatTheScanHasNotCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mockSites{source: map[string]string{"photo": "content"}, writeStatus: http.StatusServiceUnavailable}
		writtenAt := time.Now().UnixMilli()
		_, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		time.Sleep(4 * logReadDuration)
		s.runLocked(func() {
			require.LessOrEqual(t, s.report.CurrentAt, writtenAt)
			s.writeStatus = 0
		})
		time.Sleep(2 * logReadDuration)
		s.runLocked(func() {
			require.Equal(t, s.source, s.destination)
			require.Greater(t, s.report.CurrentAt, writtenAt)
		})
	})
}

func TestLostDestinationIsFilledAgain(t *testing.T) {
	t.Parallel()
	for name, destination := range map[string]map[string]string{"removed": nil, "emptied": {}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 0)
				s.changeSource("other", "content")
				s.changeAndWait("photo", "content")
				stop()
				s.destination = destination
				_, stop = s.startMirror(t, m.Directory, 0)
				defer stop()
				time.Sleep(4 * logReadDuration)
				s.runLocked(func() { require.Equal(t, s.source, s.destination) })
			})
		})
	}
}

func TestHeldFileListsTheDeleteOfAHeldKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "first")
		require.NoError(t, m.beginHold("a test"))
		for _, content := range []string{"second", "third", ""} {
			s.changeAndWait("photo", content)
		}
		lines, err := os.ReadFile(filepath.Join(m.Directory, HeldKeysFile))
		require.NoError(t, err)
		require.Equal(t, `{"action":"replace","bucket":"photos","key":"photo"}`+"\n"+
			`{"action":"delete","bucket":"photos","key":"photo"}`+"\n", string(lines))
		s.runLocked(func() { require.EqualValues(t, 1, s.report.HeldCount) })
	})
}

func TestReportCountsRechecksUntilALateWriteIsImpossible(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.runLocked(func() { s.writeStatus = http.StatusGatewayTimeout })
		s.changeAndWait("photo", "content")
		s.runLocked(func() { s.writeStatus = 0 })
		s.changeAndWait("photo", "")
		s.runLocked(func() {
			s.destination["photo"] = "content" // The write without an answer arrives.
			require.Positive(t, s.report.RecheckCount)
		})
		time.Sleep(time.Hour)
		s.runLocked(func() {
			require.Zero(t, s.report.RecheckCount)
			require.Empty(t, s.destination)
		})
	})
}

func TestSecondHoldListsTheChangesThatAreStillHeld(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("photo", "content")
		require.NoError(t, m.beginHold("a test"))
		s.changeAndWait("photo", "")
		synctest.Wait()
		require.NoError(t, AcceptSource(m.Directory))
		require.NoError(t, m.beginHold("another test"))
		lines, err := os.ReadFile(filepath.Join(m.Directory, HeldKeysFile))
		require.NoError(t, err)
		require.Contains(t, string(lines), `"key":"photo"`)
	})
}

func TestReportedErrorNamesNoKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.runLocked(func() { s.failsObjectRequests = true })
		s.changeAndWait("Qz7kX2wV", "content")
		s.changeAndWait("Qz7kX2wV", "")
		report, err := m.buildReport()
		require.NoError(t, err)
		require.Contains(t, report.LastError, "connection refused")
		require.NotContains(t, report.LastError, "Qz7kX2wV")
	})
}

func TestRepeatedDeleteDoesNotPostponeItself(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, time.Hour)
		defer stop()
		s.changeAndWait("photo", "content")
		for range 8 {
			s.changeAndWait("photo", "")
		}
		s.runLocked(func() { require.Empty(t, s.destination) })
	})
}

func TestEmptiedDestinationIsNoticedWhileItsFirstKeyChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		s.changeSource("index", "first")
		s.changeAndWait("photo", "content")
		stop()
		clear(s.destination)
		s.changeSource("index", "second")
		_, stop = s.startMirror(t, m.Directory, 0)
		defer stop()
		time.Sleep(8 * logReadDuration)
		s.runLocked(func() { require.Equal(t, s.source, s.destination) })
	})
}

func TestErasureWaitsForTheDelayOfALateWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, logReadDuration)
		s.runLocked(func() { s.writeStatus = http.StatusGatewayTimeout })
		s.changeAndWait("photo", "content")
		stop()
		s.writeStatus = 0
		s.changeSource("photo", "")
		deletedAt := time.Now().UnixMilli()
		time.Sleep(time.Second)
		_, stop = s.startMirror(t, m.Directory, logReadDuration)
		defer stop()
		time.Sleep(4*logReadDuration - time.Minute)
		s.runLocked(func() { s.destination["photo"] = "content" })
		for range 360 {
			time.Sleep(10 * time.Second)
			s.runLocked(func() { require.True(t, len(s.destination) == 0 || s.report.ErasedUntil <= deletedAt) })
		}
		s.runLocked(func() { require.Greater(t, s.report.ErasedUntil, deletedAt) })
	})
}

func TestFailedCountIsTheNumberOfFailedKeys(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer func() { stop() }()
		s.runLocked(func() { s.writeStatus = http.StatusForbidden })
		for _, key := range []string{"photo", "photo", "other"} {
			s.changeAndWait(key, "content")
		}
		s.runLocked(func() { require.EqualValues(t, 2, s.report.FailedCount) })
		stop()
		_, stop = s.startMirror(t, m.Directory, 0)
		s.runLocked(func() {
			require.EqualValues(t, 2, s.report.FailedCount)
			s.writeStatus = 0
		})
		time.Sleep(maxLaneRetryDelay)
		s.runLocked(func() { require.Zero(t, s.report.FailedCount) })
	})
}
