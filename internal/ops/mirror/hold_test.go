package mirror

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAcceptanceCoversOnlyListedChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		blockedCtx, resumeUploads := context.WithCancel(t.Context())
		s := &mockSites{source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{}}
		var isBlocked atomic.Bool
		s.beforePut = func() {
			if isBlocked.Load() {
				<-blockedCtx.Done()
			}
		}
		m, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		defer resumeUploads()
		s.changeAndWait("lost", "last copy")
		isBlocked.Store(true)
		for index := range 2 * m.Concurrency {
			s.changeSource(fmt.Sprint("backlog", index), "content")
		}
		s.runLocked(func() { s.lostVersionCount++ })
		s.changeAndWait("lost", "")
		s.runLocked(func() { assert.True(t, s.report.IsScanning) })

		require.NoError(t, AcceptSource(m.Directory))
		time.Sleep(time.Minute)
		resumeUploads()
		time.Sleep(time.Minute)
		s.runLocked(func() {
			require.Contains(t, s.destination, "lost")
			require.False(t, s.report.IsScanning)
		})
		lines, err := os.ReadFile(filepath.Join(m.Directory, HeldKeysFile))
		require.NoError(t, err)
		require.Contains(t, string(lines), `"key":"lost"`)

		require.NoError(t, AcceptSource(m.Directory))
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Equal(t, s.source, s.destination) })
	})
}

func TestRestoreIsDetectedWithoutTheSourceBucket(t *testing.T) {
	t.Parallel()
	for name, isDeletePending := range map[string]bool{"pending delete": true, "revived object": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, _, stop := startMockMirror(t, 0)
				defer stop()
				s.setTargetLineage("1")
				s.changeAndWait("photo", "content")
				s.runLocked(func() { s.isUnreachable, s.isSourceBucketDeleted = isDeletePending, true })
				s.changeAndWait("photo", "")
				s.setTargetLineage("2")
				s.runLocked(func() { s.isUnreachable, s.destination["photo"] = false, "content" })
				time.Sleep(2 * targetCheckInterval)
				s.runLocked(func() {
					require.Contains(t, s.destination, "photo")
					require.NotEmpty(t, s.report.HoldReason)
				})
			})
		})
	}
}

func TestOneHoldCoversEveryBucketOfARestoredDestination(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mockSites{
			destination: map[string]string{}, configureMirror: func(m *mirror) { m.Buckets["avatars"] = "avatars" },
		}
		s.setTargetLineage("1")
		m, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		s.setTargetLineage("2")
		require.NoError(t, m.checkLineage(t.Context(), "photos"))
		time.Sleep(targetCheckInterval / 2)
		require.NoError(t, AcceptSource(m.Directory))
		time.Sleep(2 * targetCheckInterval)
		stored, _ := m.queue.getState()
		require.Empty(t, stored.HoldReason)
		require.Equal(t, "2", stored.Buckets["avatars"].TargetLineage)
	})
}

func TestUploadThatOutlastsARestoreOfTheSourceIsListed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mockSites{
			source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{},
			beforePut: func() { time.Sleep(requestTimeout / 2) },
		}
		m, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		require.NoError(t, m.beginHold("a test"))
		s.changeSource("video", "content")
		time.Sleep(logReadDuration + time.Second)
		s.runLocked(func() {
			clear(s.source)
			s.sourceLineage++
		})
		require.NoError(t, m.restartAtEndOfLog(t.Context(), true))
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Contains(t, s.destination, "video") })
		lines, err := os.ReadFile(filepath.Join(m.Directory, HeldKeysFile))
		require.NoError(t, err)
		require.Contains(t, string(lines), `{"action":"delete","bucket":"photos","key":"video"}`)
	})
}

func TestMissingBucketDoesNotProlongAHold(t *testing.T) {
	t.Parallel()
	for name, isSourceDeleted := range map[string]bool{"at both sites": true, "at the destination": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, m, stop := startMockMirror(t, 0)
				defer stop()
				s.runLocked(func() {
					s.isSourceBucketDeleted, s.interceptRequest = isSourceDeleted, respondNoSuchBucket
				})
				require.NoError(t, m.restartAtEndOfLog(t.Context(), true))
				require.NoError(t, AcceptSource(m.Directory))
				time.Sleep(2 * targetCheckInterval)
				s.runLocked(func() { require.Empty(t, s.report.HoldReason) })
			})
		})
	}
}

func respondNoSuchBucket(writer http.ResponseWriter, _ *http.Request) bool {
	writer.WriteHeader(http.StatusNotFound)
	fmt.Fprint(writer, "<Error><Code>NoSuchBucket</Code></Error>")
	return true
}

// refuseUploadBesideObsoleteObject makes the destination full while it has the key "obsolete".
func (s *mockSites) refuseUploadBesideObsoleteObject(writer http.ResponseWriter, request *http.Request) bool {
	isFull := isUpload(request) && s.destination["obsolete"] != ""
	if isFull {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	return isFull
}

func TestFullDestinationDoesNotProlongAnAcceptedHold(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		s.changeAndWait("obsolete", "content")
		require.NoError(t, m.beginHold("a test"))
		s.changeAndWait("obsolete", "")
		s.runLocked(func() {
			s.source = map[string]string{"first": "content", "second": "content"}
			s.interceptRequest = s.refuseUploadBesideObsoleteObject
		})
		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		time.Sleep(time.Minute)
		require.NoError(t, AcceptSource(m.Directory))
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Equal(t, s.source, s.destination) })
	})
}

func TestDeleteEndsIfBothSitesLackTheBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, _, stop := startMockMirror(t, 0)
		defer stop()
		s.setTargetLineage("1")
		s.changeAndWait("photo", "content")
		s.runLocked(func() { s.isSourceBucketDeleted, s.interceptRequest = true, respondNoSuchBucket })
		s.changeAndWait("photo", "")
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Zero(t, s.report.PendingCount+s.report.FailedCount+s.report.RecheckCount) })
	})
}

func TestHeldReplacementsDoNotBlockHeldDeletesAtAFullDestination(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		replaceObjects := func(content string) {
			for index := range 10 { // They outnumber the workers of laneHeld and laneScan.
				s.changeSource(fmt.Sprint("photo", index), content)
			}
		}
		replaceObjects("original")
		s.changeAndWait("obsolete", "content")
		require.NoError(t, m.beginHold("a test"))
		replaceObjects("overwritten")
		time.Sleep(2 * logReadDuration)
		s.changeAndWait("obsolete", "")
		s.runLocked(func() { s.interceptRequest = s.refuseUploadBesideObsoleteObject })
		require.NoError(t, AcceptSource(m.Directory))
		time.Sleep(time.Minute)
		s.runLocked(func() { require.Equal(t, s.source, s.destination) })
	})
}
