package mirror

import (
	"cmp"
	"crypto/sha256"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
)

// rebuiltTaskCount bounds the tasks in one write of rebuildFailedKeys.
const rebuiltTaskCount = 4096

// failedKey is the value of a rowFailed.
type failedKey struct {
	// TaskCount counts the key's tasks in laneRetries.
	TaskCount int64 `cbor:"1,keyasint,omitempty"`
	// ChangedAfter is zero unless one of them has task.CountsInLag. The lag then covers the key from that time.
	ChangedAfter int64 `cbor:"2,keyasint,omitempty"`
}

// failureTotals summarizes the rows of kind rowFailed.
type failureTotals struct {
	keyCount int64
	// overloadedKeyCount counts the rows with a ChangedAfter. oldestChange is at most each of those, or zero.
	overloadedKeyCount, oldestChange int64
}

// addRow adds row with sign 1, and subtracts it with sign -1.
func (t *failureTotals) addRow(row failedKey, sign int64) {
	if row.TaskCount == 0 {
		return
	}
	t.keyCount += sign
	if row.ChangedAfter != 0 {
		t.overloadedKeyCount += sign
		t.oldestChange = min(row.ChangedAfter, cmp.Or(t.oldestChange, row.ChangedAfter))
	}
	if t.overloadedKeyCount == 0 {
		t.oldestChange = 0
	}
}

// encodeFailedRowKey uses a digest, which bounds the size of the row.
func (n objectName) encodeFailedRowKey() []byte {
	digest := sha256.Sum256(n.encodeRowKey(rowFailed))
	return append([]byte{rowFailed}, digest[:16]...)
}

// countRetries records that the update changes the number of a key's tasks in laneRetries by delta.
func (u *update) countRetries(retry *task, delta int64) {
	if u.retryChanges == nil {
		u.retryChanges = map[objectName]failedKey{}
	}
	row := u.retryChanges[retry.Name]
	if row.TaskCount += delta; delta > 0 && retry.CountsInLag {
		row.ChangedAfter = min(retry.ChangedAfter, cmp.Or(row.ChangedAfter, retry.ChangedAfter))
	}
	u.retryChanges[retry.Name] = row
}

func (u *update) storeFailedKeys() {
	for name, row := range u.retryChanges {
		var previous failedKey
		rowKey := name.encodeFailedRowKey()
		u.err = errors.Join(u.err, u.queue.readRow(rowKey, &previous))
		if previous.ChangedAfter != 0 && (row.TaskCount != 0 || previous.TaskCount > 1) { // An earlier task remains.
			row.ChangedAfter = min(previous.ChangedAfter, cmp.Or(row.ChangedAfter, previous.ChangedAfter))
		}
		if row.TaskCount += previous.TaskCount; row.TaskCount == 0 {
			u.deleteRow(rowKey)
		} else if row != previous {
			u.setRow(rowKey, &row)
		}
		u.counters.failures.addRow(row, 1)
		u.counters.failures.addRow(previous, -1)
	}
}

// rebuildFailedKeys computes failureTotals, and the rows of kind rowFailed, which a queue of release 0.3.0 lacks.
func (q *queue) rebuildFailedKeys() error {
	rows, err := q.database.NewIter(
		&pebble.IterOptions{LowerBound: []byte{byte(laneRetries)}, UpperBound: []byte{byte(laneRetries + 1)}})
	if err != nil {
		return err
	}
	err = q.updateTasks(func(u *update) {
		u.err = u.batch.DeleteRange([]byte{rowFailed}, []byte{rowFailed + 1}, nil)
	})
	for rows.First(); rows.Valid() && err == nil; {
		err = q.updateTasks(func(u *update) {
			for ; rows.Valid() && u.err == nil && len(u.retryChanges) < rebuiltTaskCount; rows.Next() {
				var failed task
				u.err = codec.Unmarshal(rows.Value(), &failed)
				u.countRetries(&failed, 1)
			}
		})
	}
	return errors.Join(err, rows.Close())
}

// findLagStart returns the time from which the lag covers tasks, in milliseconds since the Unix epoch.
func (s *state) findLagStart(tasks []loadedTask) int64 {
	oldest := s.FollowedAt
	for _, loaded := range tasks {
		if loaded.lane == laneScan || loaded.lane == laneHeld {
			oldest = min(oldest, s.ScanCoversAfter)
		} else if loaded.ChangedAfter != 0 {
			oldest = min(oldest, loaded.ChangedAfter)
		}
	}
	return oldest
}
