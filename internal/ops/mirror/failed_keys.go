package mirror

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
)

// retryCounter counts the tasks of laneRetries for up to maxRememberedKeys keys. The zero value is empty.
type retryCounter struct {
	taskCounts map[objectName]int
	// totalCount is the sum of taskCounts.
	totalCount int
}

func (c *retryCounter) addTask(name objectName) {
	if c.taskCounts == nil {
		c.taskCounts = map[objectName]int{}
	}
	if c.taskCounts[name] > 0 || len(c.taskCounts) < maxRememberedKeys {
		c.taskCounts[name]++
		c.totalCount++
	}
}

func (c *retryCounter) removeTask(name objectName) {
	if c.taskCounts[name] == 0 {
		return
	}
	c.totalCount--
	if c.taskCounts[name]--; c.taskCounts[name] == 0 {
		delete(c.taskCounts, name)
	}
}

func (q *queue) loadRetries() error {
	rows, err := q.database.NewIter(
		&pebble.IterOptions{LowerBound: []byte{byte(laneRetries)}, UpperBound: []byte{byte(laneRetries + 1)}})
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil && len(q.retries.taskCounts) < maxRememberedKeys; rows.Next() {
		var failed task
		err = codec.Unmarshal(rows.Value(), &failed)
		q.retries.addTask(failed.Name)
	}
	return errors.Join(err, rows.Close())
}

// countFailedKeys counts a key beyond the first maxRememberedKeys once for each of its tasks.
func (q *queue) countFailedKeys() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.counters.TaskCounts[laneRetries] - int64(q.retries.totalCount-len(q.retries.taskCounts))
}
