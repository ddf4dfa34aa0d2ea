package mirror

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// maxLoadedTasks bounds the tasks of one lane that are in flight or wait for another task of their key.
	maxLoadedTasks = 1 << 14
	takenTaskCount = 256
	// duePollInterval is how often a lane looks for tasks that have become due.
	duePollInterval = time.Second
	// maxChangeBytes bounds the blobs that laneChanges holds. The other lanes each get a backgroundDivisor-th
	// of that and of Config.Concurrency, so that a scan leaves most of the link to the changes.
	maxChangeBytes    = 256 << 20
	backgroundDivisor = 4
	// maxRememberedKeys bounds keyTable.syncedSequences, which is emptied when it is full.
	maxRememberedKeys = 1 << 17
)

// laneLimits bound the work of one lane.
type laneLimits struct{ tasks, bytes *semaphore.Weighted }

// loadedTask is a task that counts against the limits of its lane.
type loadedTask struct {
	storedTask
	limits *laneLimits
	// wasInterrupted means that an earlier process may have sent a write for the task.
	wasInterrupted bool
	// isOvertaking means that the task stays in the queue; see runOvertaking.
	isOvertaking bool
	// holdsUploadLock means that finishRename runs the task.
	holdsUploadLock bool
}

// keyTable gives each key one worker at a time. The zero value is empty.
type keyTable struct {
	mutex sync.Mutex
	// waiting has an entry for each key with a worker: the tasks that it will take next.
	waiting map[objectName][]loadedTask
	// syncedSequences has, for recent keys, the sequence number up to which their changes are mirrored.
	// A backlog with many changes of one key therefore costs one write.
	syncedSequences map[objectName]uint64
}

// claimKey makes the caller the key's worker, unless it has one.
func (t *keyTable) claimKey(name objectName) (syncedSequence uint64, isClaimed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, hasWorker := t.waiting[name]; hasWorker {
		return 0, false
	}
	if t.waiting == nil {
		t.waiting = map[objectName][]loadedTask{}
	}
	t.waiting[name] = nil
	return t.syncedSequences[name], true
}

// addTask reports false, and adds nothing, if the key has no worker.
func (t *keyTable) addTask(added loadedTask) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tasks, hasWorker := t.waiting[added.Name]
	if hasWorker {
		t.waiting[added.Name] = append(tasks, added)
	}
	return hasWorker
}

// takeTasks is called by the key's worker, which must end if it gets none.
func (t *keyTable) takeTasks(name objectName) (tasks []loadedTask, syncedSequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tasks, t.waiting[name] = t.waiting[name], nil; len(tasks) == 0 {
		delete(t.waiting, name)
	}
	return tasks, t.syncedSequences[name]
}

func (t *keyTable) recordSync(name objectName, sequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.syncedSequences == nil || len(t.syncedSequences) == maxRememberedKeys {
		t.syncedSequences = map[objectName]uint64{}
	}
	t.syncedSequences[name] = sequence
}

// dispatchTasks starts the workers of one lane in group.
func (m *mirror) dispatchTasks(ctx context.Context, group *errgroup.Group, selected lane) error {
	workerCount, byteCount := int64(m.Concurrency), int64(maxChangeBytes)
	if selected != laneChanges {
		workerCount, byteCount = max(1, workerCount/backgroundDivisor), byteCount/backgroundDivisor
	}
	limits := &laneLimits{tasks: semaphore.NewWeighted(maxLoadedTasks), bytes: semaphore.NewWeighted(byteCount)}
	workers := semaphore.NewWeighted(workerCount)
	startedAt := uint64(time.Now().UnixMilli())
	for loadedCount := 0; ; {
		tasks, err := m.awaitTasks(ctx, selected)
		if err != nil {
			return err
		}
		for _, stored := range tasks {
			if err := limits.tasks.Acquire(ctx, 1); err != nil {
				return err
			}
			// A lane is loaded in order, so what an earlier process had loaded is now at its head.
			wasInterrupted := stored.sequence <= m.inheritedSequence && loadedCount < maxLoadedTasks
			if dueAt, _ := decodeTaskKey(stored.rowKey); selected == laneRechecks && dueAt > startedAt {
				wasInterrupted = false // No earlier process has loaded it.
			}
			loadedCount++
			loaded := loadedTask{storedTask: stored, limits: limits, wasInterrupted: wasInterrupted}
			if err := m.assignTask(ctx, group, workers, loaded); err != nil {
				return err
			}
		}
	}
}

// assignTask gives a task to its key's worker, or waits for a new one. Until then, another lane can serve the key.
func (m *mirror) assignTask(
	ctx context.Context, group *errgroup.Group, workers *semaphore.Weighted, loaded loadedTask,
) error {
	for !m.keys.addTask(loaded) {
		if err := workers.Acquire(ctx, 1); err != nil {
			return err
		}
		if _, isClaimed := m.keys.claimKey(loaded.Name); !isClaimed {
			workers.Release(1)
			continue
		}
		m.keys.addTask(loaded)
		group.Go(func() error {
			defer workers.Release(1)
			return m.serveKey(ctx, loaded.Name)
		})
		break
	}
	return nil
}

func (m *mirror) awaitTasks(ctx context.Context, selected lane) ([]storedTask, error) {
	for {
		if stored, _ := m.queue.getState(); selected != laneHeld || stored.HoldReason == "" {
			if tasks, err := m.queue.takeDueTasks(selected, takenTaskCount); err != nil || len(tasks) > 0 {
				return tasks, err
			}
		}
		select {
		case <-m.queue.wakeups[selected]:
		case <-time.After(duePollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (m *mirror) serveKey(ctx context.Context, name objectName) error {
	for {
		tasks, syncedSequence := m.keys.takeTasks(name)
		if len(tasks) == 0 {
			return nil
		}
		if err := m.runTasks(ctx, tasks, syncedSequence); err != nil {
			return err
		}
		for _, finished := range tasks {
			finished.limits.tasks.Release(1)
		}
	}
}
