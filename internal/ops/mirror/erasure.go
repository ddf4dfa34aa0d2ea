package mirror

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"photostore/internal/base/pebblewipe"
	"photostore/internal/base/wait"
)

// erasureInterval is the pause between two passes of runErasure.
const erasureInterval = 10 * time.Second

// erasureRate, in bytes a second, lengthens that pause, because a pass rewrites the rows of kind rowCopied.
const erasureRate = 1 << 20

// errHolding ends a pass, because a hold can move a task back into a lane that the pass has finished.
var errHolding = errors.New("the mirror holds changes back")

// runErasure advances state.ErasedUntil, on which `photostore check-erased` relies.
func (m *mirror) runErasure(ctx context.Context) error {
	for {
		getStartTime := m.queue.clock.markPresent()
		err := m.awaitChanges(ctx, getStartTime)
		if err == nil {
			err = m.eraseFinishedTasks(ctx)
		}
		if err == nil {
			err = m.queue.updateState(func(s *state, _ *update) { s.ErasedUntil = getStartTime() })
		}
		if err == nil || errors.Is(err, errHolding) {
			err = m.awaitNextErasure(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (m *mirror) awaitNextErasure(ctx context.Context) error {
	size, err := m.queue.database.EstimateDiskUsage([]byte{rowCopied}, []byte{rowCopied + 1})
	if err != nil {
		return err
	}
	return wait.Sleep(ctx, erasureInterval+time.Duration(size/erasureRate)*time.Second)
}

// awaitChanges returns when no task is left for the changes before a time, in milliseconds since the Unix epoch.
// It follows them through the lanes that delay a task, and waits for the other lanes to be empty in between.
func (m *mirror) awaitChanges(ctx context.Context, getEndTime func() int64) error {
	err := m.awaitSettledQueue(ctx, func() (bool, error) {
		endTime := getEndTime() // A step of the clock must not lower it after oldestChange has been read.
		oldestChange, err := m.queue.findOldestChange()
		return oldestChange >= endTime, err
	})
	if err == nil {
		err = m.awaitDeletions(ctx)
	}
	if err != nil {
		return err
	}
	lastRowKey, err := m.queue.findLastTask(laneRechecks, encodeTaskKey(laneRechecks+1, 0, 0))
	if err != nil || lastRowKey == nil {
		return err
	}
	if err := m.awaitTasksUpTo(ctx, laneRechecks, lastRowKey); err != nil {
		return err
	}
	// The object of a late write waits for its own delay.
	return m.awaitDeletions(ctx)
}

// awaitDeletions returns when the deletions that wait now have been sent. A later change of a key restarts
// the delay with another task, which is awaited too.
func (m *mirror) awaitDeletions(ctx context.Context) error {
	lastRowKey, err := m.queue.findLastTask(laneDeletions, encodeTaskKey(laneDeletions+1, 0, 0))
	if err != nil || lastRowKey == nil {
		return err
	}
	newestTime, _ := decodeTaskKey(lastRowKey)
	for err == nil && lastRowKey != nil {
		if err = m.awaitTasksUpTo(ctx, laneDeletions, lastRowKey); err == nil {
			lastRowKey, err = m.queue.findLastDeletion(int64(newestTime))
		}
	}
	return err
}

func (m *mirror) awaitTasksUpTo(ctx context.Context, selected lane, lastRowKey []byte) error {
	return m.awaitSettledQueue(ctx, func() (bool, error) {
		remaining, err := m.queue.findLastTask(selected, append(lastRowKey, 0))
		return remaining == nil, err
	})
}

// awaitSettledQueue returns when isDone holds, and afterwards no scan runs and no task has failed or is held.
func (m *mirror) awaitSettledQueue(ctx context.Context, isDone func() (bool, error)) error {
	for {
		isReached, err := isDone()
		stored, counts := m.queue.getState()
		switch {
		case err != nil:
			return err
		case stored.HoldReason != "":
			return errHolding
		case isReached && !stored.isScanning() &&
			counts.TaskCounts[laneScan]+counts.TaskCounts[laneRetries]+counts.TaskCounts[laneHeld] == 0:
			return nil
		}
		if err := wait.Sleep(ctx, duePollInterval); err != nil {
			return err
		}
	}
}

// eraseFinishedTasks removes their keys from every file of the mirror's directory.
func (m *mirror) eraseFinishedTasks(ctx context.Context) (err error) {
	for cursor := (pebblewipe.Cursor{}); !cursor.IsDone; {
		if cursor, err = m.queue.eraser.RunStep(ctx, m.queue.database, cursor); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	m.holdMutex.Lock()
	defer m.holdMutex.Unlock()
	if stored, _ := m.queue.getState(); stored.HoldReason != "" {
		return errHolding
	}
	return os.RemoveAll(filepath.Join(m.Directory, acceptedFile))
}
