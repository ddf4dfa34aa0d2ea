package mirror

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
)

// runOvertaking applies the deletes and the changes of ACLs in laneChanges while as many workers as it has wait for a
// full or overloaded destination.
// Those changes need no space, and the deletes may be what frees it. The delete of a renamed object still waits.
//
// It reads ahead in the lane and removes no task, so the lag and the proof of erasure are as without it. A worker
// later skips the task, or finds the key equal.
func (m *mirror) runOvertaking(ctx context.Context, group *errgroup.Group) error {
	limits := &laneLimits{bytes: semaphore.NewWeighted(maxChangeBytes / backgroundDivisor)}
	var cursor []byte
	for wait.Sleep(ctx, duePollInterval) == nil {
		for isAtEnd := false; !isAtEnd && m.overloadedWorkerCount.Load() >= int64(m.Concurrency); {
			tasks, err := m.queue.peekChanges(cursor, takenTaskCount)
			if err != nil {
				return err
			}
			isAtEnd = len(tasks) == 0
			for _, stored := range tasks {
				isDone, err := m.overtakeUploads(ctx, group, loadedTask{storedTask: stored, limits: limits})
				if err != nil {
					return err
				}
				if isAtEnd = !isDone; isAtEnd {
					break
				}
				cursor = append(stored.rowKey, 0)
			}
		}
	}
	return ctx.Err()
}

// overtakeUploads reports false if it must be called for the task again.
func (m *mirror) overtakeUploads(
	ctx context.Context, group *errgroup.Group, change loadedTask,
) (isDone bool, err error) {
	name := change.Name
	resolution, err := m.Index.Resolve(ctx, "", name.Bucket, name.Key, model.LatestVersion)
	if err != nil {
		return false, nil //nolint:nilerr // The workers report an outage of the source.
	}
	exists := resolution.Object != nil && !resolution.Object.IsDeleteMarker
	if exists && !change.ChangesACL {
		return true, nil
	}
	syncedSequence, isClaimed := m.keys.claimKey(name)
	if !isClaimed {
		// The key's worker finds a deletion at its next attempt, and then ends.
		return exists, nil
	}
	change.isOvertaking = true
	err = m.runTasks(ctx, []loadedTask{change}, syncedSequence)
	// Tasks that another lane has loaded meanwhile may have to wait for space.
	group.Go(func() error { return m.serveKey(ctx, name) })
	return true, err
}

// peekChanges returns tasks of laneChanges from start on, whether or not they have been handed out.
func (q *queue) peekChanges(start []byte, maxCount int) ([]storedTask, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if floor := q.floors[laneChanges]; slices.Compare(start, floor) < 0 {
		start = floor
	}
	return q.readDueTasks(laneChanges, start, maxCount)
}
