package mirror

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexquery"
)

// checkDeletionDue reports whether the key, which is absent in source, has been so for Config.DeleteDelay.
// It updates keySync.delayedAt.
func (s *keySync) checkDeletionDue(ctx context.Context, source *indexquery.State) (bool, error) {
	isDue := func() bool {
		return s.delayedAt != 0 && s.queue.clock.readSteadyTime()-s.delayedAt >= s.DeleteDelay.Milliseconds()
	}
	if !isDue() {
		return false, nil
	}
	// The log that is still unread may hold a newer upload and deletion of the key.
	stored, err := s.awaitLogPosition(ctx, source)
	if err != nil {
		return false, err
	}
	delayedAt, err := s.queue.readDeletion(s.name)
	s.delayedAt = max(delayedAt, stored.GapEndedAt)
	return isDue(), err
}

// readDeletion returns the value of the key's rowDeletion, or zero.
func (q *queue) readDeletion(name objectName) (delayedAt int64, err error) {
	err = q.readRow(name.encodeRowKey(rowDeletion), &delayedAt)
	return delayedAt, err
}

func (u *update) hasDeletion(name objectName) bool {
	if u.counters.deletionCount == 0 {
		return false
	}
	delayedAt, err := u.queue.readDeletion(name)
	u.err = errors.Join(u.err, err)
	return delayedAt != 0
}

// delayDeletion adds a task for the delay that began at delayedAt, or for a new one if that is zero.
func (u *update) delayDeletion(added task, delayedAt int64) {
	if !u.hasDeletion(added.Name) {
		delayedAt = u.queue.clock.readSteadyTime()
		u.setRow(added.Name.encodeRowKey(rowDeletion), delayedAt)
		// An upload may have been stored since the lookup that found the key absent.
		u.setRow(added.Name.encodeRowKey(rowReturned), true)
		u.counters.deletionCount++
	}
	u.addTaskAt(laneDeletions, delayedAt+1, added)
}

// restartDeletionDelay is called for each key of a page of the log. mayHaveReturned is false if the page only
// deletes the key, which restarts nothing unless an earlier page may have brought it back.
func (u *update) restartDeletionDelay(name objectName, mayHaveReturned bool) {
	if !u.hasDeletion(name) {
		return
	}
	var hadReturned bool
	u.err = errors.Join(u.err, u.queue.readRow(name.encodeRowKey(rowReturned), &hadReturned))
	if mayHaveReturned || hadReturned {
		u.setRow(name.encodeRowKey(rowDeletion), u.queue.clock.readSteadyTime())
		u.setRow(name.encodeRowKey(rowReturned), mayHaveReturned)
	}
}

func (u *update) removeDeletion(name objectName) {
	if u.hasDeletion(name) {
		u.deleteRow(name.encodeRowKey(rowDeletion))
		u.deleteRow(name.encodeRowKey(rowReturned))
		u.counters.deletionCount--
	}
}

func (q *queue) countDeletions() (count int64, err error) {
	rows, err := q.database.NewIter(
		&pebble.IterOptions{LowerBound: []byte{rowDeletion}, UpperBound: []byte{rowDeletion + 1}})
	if err != nil {
		return 0, err
	}
	for hasRow := rows.First(); hasRow; hasRow = rows.Next() {
		count++
	}
	return count, rows.Close()
}

// getFirstDelayTime returns the time of the first task of laneDeletions that t is or continues, or zero.
func (t *storedTask) getFirstDelayTime() int64 {
	if t.lane != laneDeletions || t.FirstDelayedAt != 0 {
		return t.FirstDelayedAt
	}
	dueAt, _ := decodeTaskKey(t.rowKey)
	return int64(dueAt)
}

// findLastDeletion returns the row key of the last task of laneDeletions whose getFirstDelayTime is at most
// newestTime, or nil.
func (q *queue) findLastDeletion(newestTime int64) (rowKey []byte, err error) {
	rows, err := q.database.NewIter(
		&pebble.IterOptions{LowerBound: []byte{byte(laneDeletions)}, UpperBound: []byte{byte(laneDeletions + 1)}})
	if err != nil {
		return nil, err
	}
	for hasRow := rows.Last(); hasRow && rowKey == nil && err == nil; hasRow = rows.Prev() {
		stored := storedTask{lane: laneDeletions, rowKey: rows.Key()}
		if err = codec.Unmarshal(rows.Value(), &stored.task); stored.getFirstDelayTime() <= newestTime {
			rowKey = slices.Clone(rows.Key())
		}
	}
	return rowKey, errors.Join(err, rows.Close())
}
