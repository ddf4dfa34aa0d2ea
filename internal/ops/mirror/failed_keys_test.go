package mirror

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedCountIsExactForManyKeys(t *testing.T) {
	t.Parallel()
	const keyCount = maxRememberedKeys + 10
	q, err := openQueue(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer q.database.Close()
	require.NoError(t, q.updateTasks(func(u *update) {
		for index := range keyCount + 5 {
			u.addTask(laneRetries, 0, task{Name: objectName{Key: fmt.Sprint(min(index, keyCount-1))}})
		}
	}))
	require.EqualValues(t, keyCount, q.counters.failures.keyCount)
}

func TestFailedCountFollowsRetriesOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	q, err := openQueue(directory, logger)
	require.NoError(t, err)
	require.NoError(t, q.updateTasks(func(u *update) {
		for _, key := range []string{"a", "a", "b"} {
			u.addTask(laneRetries, 0, task{Name: objectName{Key: key}})
		}
		u.retryChanges = nil // Release 0.3.0 writes no rowFailed.
	}))
	require.NoError(t, q.database.Close())
	q, err = openQueue(directory, logger)
	require.NoError(t, err)
	defer q.database.Close()
	_, tasks := takeKeys(t, q, laneRetries, 10)
	for index, expectedCount := range []int64{2, 2, 1} {
		require.Equal(t, expectedCount, q.counters.failures.keyCount)
		require.NoError(t, q.updateTasks(func(u *update) { u.removeTask(tasks[index]) }))
	}
	require.Zero(t, q.counters.failures.keyCount)
}

func TestFullDestinationEndsAComparisonAndKeepsTheLag(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer func() { stop() }()
		startedAt := time.Now().UnixMilli()
		require.NoError(t, m.beginHold("a test"))
		s.runLocked(func() { s.source["photo"], s.writeStatus = "content", http.StatusServiceUnavailable })
		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		for range 3 {
			time.Sleep(logReadDuration + time.Second)
			s.runLocked(func() {
				require.False(t, s.report.IsScanning)
				require.LessOrEqual(t, s.report.CurrentAt, startedAt)
			})
			stop()
			_, stop = s.startMirror(t, m.Directory, 0)
		}
		s.runLocked(func() { s.writeStatus = 0 })
		time.Sleep(time.Minute)
		s.runLocked(func() {
			require.Equal(t, s.source, s.destination)
			require.Greater(t, s.report.CurrentAt, startedAt)
			require.Zero(t, s.report.FailedCount)
		})
	})
}

func TestRefusedDeleteEndsOnlyIfTheListingLacksTheKey(t *testing.T) {
	t.Parallel()
	for listedKey, expectedCount := range map[string]int64{"photo": 1, "photo2": 0} {
		synctest.Test(t, func(t *testing.T) {
			s, _, stop := startMockMirror(t, 0)
			defer stop()
			s.runLocked(func() {
				s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
					if strings.HasSuffix(request.URL.Path, "/photo") {
						writer.WriteHeader(http.StatusBadRequest)
					} else {
						fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", listedKey)
					}
					return true
				}
			})
			s.changeAndWait("photo", "")
			time.Sleep(time.Minute)
			s.runLocked(func() { require.Equal(t, expectedCount, s.report.FailedCount) })
		})
	}
}

func TestLagCoversAnOverloadedRetryAfterAnotherError(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m, stop := startMockMirror(t, 0)
		defer stop()
		startedAt := time.Now().UnixMilli()
		require.NoError(t, m.beginHold("a test"))
		s.runLocked(func() { s.source["photo"], s.writeStatus = "content", http.StatusServiceUnavailable })
		require.NoError(t, m.restartAtEndOfLog(t.Context(), false))
		time.Sleep(logReadDuration + time.Second)
		s.runLocked(func() { require.LessOrEqual(t, s.report.CurrentAt, startedAt) })
		for _, status := range []int{http.StatusForbidden, http.StatusServiceUnavailable} {
			s.runLocked(func() { s.writeStatus = status })
			time.Sleep(logReadDuration)
		}
		s.runLocked(func() {
			require.Empty(t, s.destination)
			require.EqualValues(t, 1, s.report.FailedCount)
			require.LessOrEqual(t, s.report.CurrentAt, startedAt)
		})
	})
}

// The uploads that wait for space occupy every worker of laneChanges, and further ones precede the delete in the queue.
func TestDeleteFreesAFullDestinationBehindWaitingUploads(t *testing.T) {
	t.Parallel()
	for _, queuedCount := range []int{0, takenTaskCount + 10} {
		synctest.Test(t, func(t *testing.T) {
			s, m, stop := startMockMirror(t, 0)
			defer stop()
			s.changeAndWait("obsolete", "obsolete content")
			s.runLocked(func() { s.interceptRequest = s.refuseUploadBesideObsoleteObject })
			for index := range m.Concurrency + queuedCount {
				s.changeSource(fmt.Sprint("photo-", index), "content")
			}
			time.Sleep(2 * logReadDuration)
			s.changeAndWait("obsolete", "")
			time.Sleep(time.Minute)
			s.runLocked(func() {
				require.Equal(t, s.source, s.destination)
				require.Zero(t, s.report.FailedCount)
			})
			_, counts := m.queue.getState()
			require.Zero(t, counts.TaskCounts[laneChanges])
		})
	}
}
