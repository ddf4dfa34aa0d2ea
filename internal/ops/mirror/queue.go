package mirror

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/base/pebblecheck"
	"photostore/internal/base/pebblelog"
	"photostore/internal/base/pebblewipe"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
)

// lane is a part of the queue with its own workers. The values are stored.
type lane byte

const (
	// laneChanges has the keys of the log.
	laneChanges lane = iota
	// laneScan has the keys of listings.
	laneScan
	// laneRetries has the keys whose last attempt failed.
	laneRetries
	// laneRechecks has the keys that a write without a definite answer may still change.
	laneRechecks
	// laneDeletions has the deletions that wait for Config.DeleteDelay. Their time is the start of that
	// delay, so that a new value applies to them too.
	laneDeletions
	// laneHeld has the changes that wait for an operator.
	laneHeld
	laneCount
)

// The first byte of the other rows.
const (
	rowState    = 'S'
	rowCounters = 'C'
	// rowDeletion maps a key whose deletion waits to the start of its delay, which follows every stored
	// change that may have removed an object. At least one task names the key.
	rowDeletion = 'D'
	// rowReturned marks such a key if it may have had an object again since then.
	rowReturned = 'R'
	// rowHidden marks a key whose copy hideCopy may have moved into an upload. At least one task names the key.
	rowHidden = 'U'
	// rowHeld marks a key that has its one task in laneHeld.
	rowHeld = 'H'
	// rowHeldAction maps such a key to its newest action in HeldKeysFile.
	rowHeldAction = 'A'
	// rowCopied marks a key with a slash that has a copy, because MinIO does not list p/q while p exists.
	rowCopied = 'K'
	// rowFailed maps the digest of a key with tasks in laneRetries to a failedKey.
	rowFailed = 'F'
	// rowRetriedContent marks the task.ContentDigest and the row key of each task that has one.
	rowRetriedContent = 'N'
	// rowPassedProbe marks the digest of a probe that the destination has passed.
	rowPassedProbe = 'P'
	// rowRecentCopies is the one row of queue.recentCopies.
	rowRecentCopies = 'W'
	// rowChain begins the rows of pebblecheck.Chain.
	rowChain = 'L'
)

// objectName names an object of the source.
type objectName struct {
	_           struct{} `cbor:",toarray"`
	Bucket, Key string
}

func (n objectName) encodeRowKey(kind byte) []byte {
	return append([]byte{kind}, n.Bucket+"/"+n.Key...)
}

// task asks for one key to be made equal. Its row's key is its lane, its due time and a sequence number.
type task struct {
	Name objectName `cbor:"1,keyasint"`
	// ChangedAfter, a time of the source, precedes the oldest change of a task in laneChanges or laneRetries.
	ChangedAfter int64 `cbor:"2,keyasint,omitempty"`
	FailureCount int   `cbor:"3,keyasint,omitempty"`
	// IfAbsent means that there is nothing to do if the source has the key.
	IfAbsent bool `cbor:"4,keyasint,omitempty"`
	// IsFirstCopy means that the destination is not expected to have the key.
	IsFirstCopy bool `cbor:"5,keyasint,omitempty"`
	// MayHaveLateWrite means that the key needs its rechecks once the task has succeeded.
	MayHaveLateWrite bool `cbor:"6,keyasint,omitempty"`
	// FirstDelayedAt is zero unless the task continues one of laneDeletions. It is the time of the first of them.
	FirstDelayedAt int64 `cbor:"7,keyasint,omitempty"`
	// OverwrittenAfter is the earliest time of an overwrite that the task must find even if it has kept the ETag,
	// as bodies with a crafted MD5 digest do. Zero means any time.
	OverwrittenAfter int64 `cbor:"9,keyasint,omitempty"`
	// ChangesACL means that the task is for a command that sets an ACL.
	ChangesACL bool `cbor:"10,keyasint,omitempty"`
	// CountsInLag means that an attempt has met a full or overloaded destination, so the lag covers the retry.
	CountsInLag bool `cbor:"620,keyasint,omitempty"`
	// IsPlainDelete means that the task is only for commands that cannot have given the key an object.
	IsPlainDelete bool `cbor:"1600,keyasint,omitempty"`
	// MayHideVersion is changelog.ChangedKey.MayHideVersion of any of those commands.
	MayHideVersion bool `cbor:"1601,keyasint,omitempty"`
	// ContentDigest, unless zero, is that of the object that a task of laneRetries has yet to copy.
	ContentDigest uint64 `cbor:"1870,keyasint,omitempty"`
	// FitsAfterDelete means that the last upload of that object has failed with isRefusalWithinQuota.
	FitsAfterDelete bool `cbor:"1872,keyasint,omitempty"`
}

// storedTask is a task that the queue has handed out.
type storedTask struct {
	task
	lane     lane
	sequence uint64
	rowKey   []byte
}

// counters are stored with every write, so that a start does not read a long queue.
type counters struct {
	_            struct{} `cbor:",toarray"`
	LastSequence uint64
	TaskCounts   [laneCount]int64
	// deletionCount counts the rows of kind rowDeletion. It is not stored.
	deletionCount int64
	// failures is not stored either.
	failures failureTotals
}

// queue is the durable state of a mirror. It is safe for concurrent use.
type queue struct {
	database *pebble.DB
	chain    *pebblecheck.Chain
	eraser   *pebblewipe.Eraser
	wakeups  [laneCount]chan struct{}
	clock    clock
	// laneDelays is added to the times of each lane's tasks.
	laneDelays [laneCount]time.Duration

	mutex    sync.Mutex
	state    state
	counters counters
	// recentCopies has a list for each source bucket with a foreign destination. A list is replaced, never modified.
	recentCopies map[string][]recentCopy
	// No task of a lane precedes its floor. The tasks before its cursor have been handed out, and
	// every new one follows it. Both spare the reads the tombstones of finished tasks.
	floors, cursors [laneCount][]byte
}

func openQueue(directory string, logger *slog.Logger) (*queue, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	options := &pebble.Options{FS: vfs.Default, Logger: pebblelog.Logger{Target: logger, Database: "queue"}}
	options.Levels[0].BlockSize = queueBlockBytes
	databaseDirectory := filepath.Join(directory, "queue")
	eraser := pebblewipe.Configure(options, databaseDirectory)
	database, chain, err := pebblecheck.Open(databaseDirectory, options, []byte{rowChain})
	if pebble.IsCorruptionError(err) {
		return nil, fmt.Errorf("open the queue in %s: %w", directory, err)
	} else if err != nil {
		return nil, fmt.Errorf("open the queue in %s, which only one mirror may use: %w", directory, err)
	}
	q := &queue{database: database, chain: chain, eraser: eraser, state: state{Format: model.Format3}}
	for selected := range laneCount {
		q.wakeups[selected] = make(chan struct{}, 1)
		q.floors[selected], q.cursors[selected] = encodeTaskKey(selected, 0, 0), encodeTaskKey(selected, 0, 0)
	}
	q.recentCopies = map[string][]recentCopy{}
	err = errors.Join(q.readRow([]byte{rowState}, &q.state), q.readRow([]byte{rowCounters}, &q.counters),
		q.readRow([]byte{rowRecentCopies}, &q.recentCopies))
	if q.clock.startSteadyClock(q.state.Clock); err == nil {
		q.counters.deletionCount, err = q.countDeletions()
	}
	if err == nil && q.state.Format > model.NewestFormat {
		err = fmt.Errorf("the queue in %s has format %d, which needs a newer release", directory, q.state.Format)
	}
	if err == nil {
		err = q.rebuildFailedKeys()
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return q, nil
}

func encodeTaskKey(selected lane, dueAt, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(selected)}, dueAt), sequence)
}

func decodeTaskKey(rowKey []byte) (dueAt, sequence uint64) {
	return binary.BigEndian.Uint64(rowKey[1:]), binary.BigEndian.Uint64(rowKey[9:])
}

// readRow leaves value unchanged if the row does not exist.
func (q *queue) readRow(rowKey []byte, value any) error {
	encoded, closer, err := q.database.Get(rowKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	return codec.Unmarshal(encoded, value)
}

func (q *queue) getState() (state, counters) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.state, q.counters
}

// update is one atomic write of the queue.
type update struct {
	queue    *queue
	batch    *pebble.Batch
	counters counters
	err      error
	// retryChanges has a difference in each failedKey.TaskCount.
	retryChanges map[objectName]failedKey
}

func (u *update) setRow(rowKey []byte, value any) {
	u.err = errors.Join(u.err, u.batch.Set(rowKey, codec.Marshal(value), nil))
}

func (u *update) deleteRow(rowKey []byte) { u.err = errors.Join(u.err, u.batch.Delete(rowKey, nil)) }

// addTask makes a task without a delay independent of the clock.
func (u *update) addTask(selected lane, delay time.Duration, added task) {
	var earliest int64
	if delay > 0 {
		earliest = time.Now().Add(delay).UnixMilli()
	}
	u.addTaskAt(selected, earliest, added)
}

// addTaskAt takes a time in milliseconds since the Unix epoch.
func (u *update) addTaskAt(selected lane, earliest int64, added task) {
	dueAt, _ := decodeTaskKey(u.queue.cursors[selected])
	dueAt = max(dueAt, uint64(earliest))
	u.counters.LastSequence++
	u.counters.TaskCounts[selected]++
	if selected == laneRetries {
		u.countRetries(&added, 1)
	}
	rowKey := encodeTaskKey(selected, dueAt, u.counters.LastSequence)
	if u.setRow(rowKey, &added); added.ContentDigest != 0 {
		u.setRow(encodeContentRowKey(added.ContentDigest, rowKey), true)
	}
	wait.Notify(u.queue.wakeups[selected])
}

func (u *update) removeTask(removed storedTask) {
	u.counters.TaskCounts[removed.lane]--
	if removed.lane == laneRetries {
		u.countRetries(&removed.task, -1)
	}
	if u.deleteRow(removed.rowKey); removed.ContentDigest != 0 {
		u.deleteRow(encodeContentRowKey(removed.ContentDigest, removed.rowKey))
	}
}

// updateTasks is not synced. A crash can only bring back tasks that were done or replaced.
func (q *queue) updateTasks(edit func(*update)) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.commitUpdate(pebble.NoSync, edit)
}

// updateState is durable on return.
func (q *queue) updateState(edit func(*state, *update)) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	edited := q.state
	edited.Buckets = map[string]bucketState{}
	maps.Copy(edited.Buckets, q.state.Buckets)
	q.clock.saveSteadyTime(&edited.Clock)
	err := q.commitUpdate(pebble.Sync, func(u *update) {
		edit(&edited, u)
		u.setRow([]byte{rowState}, &edited)
	})
	if err == nil {
		q.state = edited
	}
	return err
}

func (q *queue) commitUpdate(options *pebble.WriteOptions, edit func(*update)) error {
	u := update{queue: q, batch: q.database.NewBatch(), counters: q.counters}
	defer u.batch.Close()
	edit(&u)
	u.storeFailedKeys()
	if u.setRow([]byte{rowCounters}, &u.counters); u.err == nil {
		u.err = q.chain.Commit(u.batch, options)
	}
	if u.err != nil {
		return fmt.Errorf("write the mirror's queue: %w", u.err)
	}
	q.counters = u.counters
	return nil
}

// takeDueTasks hands out each task once in the life of the process. The tasks stay stored.
func (q *queue) takeDueTasks(selected lane, maxCount int) ([]storedTask, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tasks, err := q.readDueTasks(selected, q.cursors[selected], maxCount)
	if len(tasks) > 0 {
		dueAt, sequence := decodeTaskKey(tasks[len(tasks)-1].rowKey)
		q.cursors[selected] = encodeTaskKey(selected, dueAt, sequence+1)
	}
	return tasks, err
}

// findOldestChange returns a time, in milliseconds since the Unix epoch, before which every change has left
// laneChanges.
func (q *queue) findOldestChange() (int64, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tasks, err := q.readDueTasks(laneChanges, q.floors[laneChanges], 1)
	if len(tasks) == 0 {
		q.floors[laneChanges] = q.cursors[laneChanges]
		return q.state.FollowedAt, err
	}
	q.floors[laneChanges] = tasks[0].rowKey
	if tasks[0].sequence <= q.state.Clock.StepSequence {
		return tasks[0].ChangedAfter - q.state.Clock.StepSize, err
	}
	return tasks[0].ChangedAfter, err
}

// findLastTask returns the row key of the lane's last task before end, or nil.
func (q *queue) findLastTask(selected lane, end []byte) (rowKey []byte, err error) {
	rows, err := q.database.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(selected)}, UpperBound: end})
	if err != nil {
		return nil, err
	}
	if rows.Last() {
		rowKey = slices.Clone(rows.Key())
	}
	return rowKey, rows.Close()
}

func (q *queue) readDueTasks(selected lane, start []byte, maxCount int) (tasks []storedTask, err error) {
	if q.counters.TaskCounts[selected] == 0 {
		return nil, nil
	}
	startTime, _ := decodeTaskKey(start)
	now := time.Now().UnixMilli()
	if selected == laneDeletions {
		now = q.clock.readSteadyTime()
	}
	dueTime := max(0, now-q.laneDelays[selected].Milliseconds())
	end := encodeTaskKey(selected, max(startTime, uint64(dueTime))+1, 0)
	rows, err := q.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nil, err
	}
	for hasRow := rows.First(); hasRow && err == nil; hasRow = len(tasks) < maxCount && rows.Next() {
		stored := storedTask{lane: selected, rowKey: slices.Clone(rows.Key())}
		_, stored.sequence = decodeTaskKey(stored.rowKey)
		err = codec.Unmarshal(rows.Value(), &stored.task)
		tasks = append(tasks, stored)
	}
	if err = errors.Join(err, rows.Close()); err != nil {
		return nil, fmt.Errorf("read the mirror's queue: %w", err)
	}
	return tasks, nil
}

// queueBlockBytes is zero for the default of Pebble. Every level inherits it, and only tests change it.
var queueBlockBytes int
