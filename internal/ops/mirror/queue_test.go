package mirror

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func takeKeys(t *testing.T, q *queue, selected lane, maxCount int) (keys []string, tasks []storedTask) {
	tasks, err := q.takeDueTasks(selected, maxCount)
	require.NoError(t, err)
	for _, taken := range tasks {
		keys = append(keys, taken.Name.Key)
	}
	return keys, tasks
}

func TestQueueHandsOutATaskOnceAndKeepsItUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	q, err := openQueue(directory, logger)
	require.NoError(t, err)
	require.NoError(t, q.updateState(func(s *state, u *update) {
		for index, key := range []string{"c", "a", "b"} {
			u.addTask(laneChanges, 0, task{Name: objectName{Key: key}, ChangedAfter: int64(index + 1)})
		}
		u.addTask(laneRetries, time.Hour, task{Name: objectName{Key: "later"}})
		s.FollowedAt = 4
	}))
	keys, tasks := takeKeys(t, q, laneChanges, 2)
	require.Equal(t, []string{"c", "a"}, keys)
	require.NoError(t, q.updateTasks(func(u *update) { u.removeTask(tasks[1]) }))
	keys, _ = takeKeys(t, q, laneChanges, 2)
	require.Equal(t, []string{"b"}, keys)
	oldest, err := q.findOldestChange()
	require.NoError(t, err)
	require.EqualValues(t, 1, oldest, "a task in flight counts toward the lag")
	require.NoError(t, q.database.Close())

	q, err = openQueue(directory, logger)
	require.NoError(t, err)
	defer q.database.Close()
	require.Equal(t, [laneCount]int64{laneChanges: 2, laneRetries: 1}, q.counters.TaskCounts)
	keys, _ = takeKeys(t, q, laneRetries, 10)
	require.Empty(t, keys)
	keys, tasks = takeKeys(t, q, laneChanges, 10)
	require.Equal(t, []string{"c", "b"}, keys)
	require.NoError(t, q.updateTasks(func(u *update) {
		u.removeTask(tasks[0])
		u.removeTask(tasks[1])
	}))
	oldest, err = q.findOldestChange()
	require.NoError(t, err)
	require.EqualValues(t, 4, oldest)
}

// After a return to release 0.4.0, that would list the destination from the token as if it were a key.
func TestScanCursorStoresNoTokenAsAKey(t *testing.T) {
	q, err := openQueue(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer q.database.Close()
	cursor := scanCursor{Phase: phaseDestination}
	require.NoError(t, q.updateState(func(s *state, _ *update) { s.Buckets["photos"] = bucketState{Scan: cursor} }))
	require.NoError(t, (&mirror{queue: q}).scanPage("photos", cursor, keyPage{nextKey: "token"}))
	stored, _ := q.getState()
	require.Equal(t, phaseDestination, stored.Buckets["photos"].Scan.Phase)
	require.Empty(t, stored.Buckets["photos"].Scan.After)
}
