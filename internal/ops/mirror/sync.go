package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
)

const (
	// maxAttempts bounds the attempts before a key moves to laneRetries, and frees its worker.
	maxAttempts = 4
	// maxAttemptDelay bounds the delay between the attempts at a destination that is overloaded or full.
	maxAttemptDelay = 10 * time.Second
	// The delay in laneRetries grows by retryDelayStep with each failure.
	retryDelayStep    = 2 * time.Second
	maxLaneRetryDelay = 10 * time.Minute
	// maxUncomparedSize is the largest changed object that is sent without a comparison. A larger one
	// is worth a round trip, since only its tags or its ACL may have changed.
	maxUncomparedSize = 256 << 10
)

// recheckDelays follow a write without a definite answer. A store refuses its signature after 15 minutes.
var recheckDelays = [...]time.Duration{5 * time.Second, time.Minute, 20 * time.Minute}

var errOtherLineage = errors.New("the source was restored, and the mirror has yet to follow its new log")

// outcome is the result of a successful attempt.
type outcome uint8

const (
	// outcomeSkipped means that no task needed the destination.
	outcomeSkipped outcome = iota
	outcomeEqual
	outcomeDeletionDelayed
	outcomeHeld
)

// keySync makes one key equal, on behalf of all its loaded tasks.
type keySync struct {
	*mirror
	name  objectName
	bytes *semaphore.Weighted
	// hasChanged means that the key may have changed since it was last made equal.
	hasChanged bool
	// ifAbsent is task.IfAbsent of all tasks.
	ifAbsent bool
	// mayBeEqual means that a comparison may save the write.
	mayBeEqual bool
	// mayHaveLateWrite means that a write had no definite answer.
	mayHaveLateWrite bool
	// isDeletionDue means that the key has a rowDeletion whose time has come.
	isDeletionDue bool
	// hasHeldTask means that one of the tasks is from laneHeld.
	hasHeldTask bool
}

// runTasks replaces tasks, which belong to one key, with whatever remains to be done. It fails only
// if ctx ends or the queue fails.
func (m *mirror) runTasks(ctx context.Context, tasks []loadedTask, syncedSequence uint64) error {
	s := keySync{mirror: m, name: tasks[0].Name, bytes: tasks[0].limits.bytes, ifAbsent: true}
	isNeeded, failureCount := false, 0
	for _, loaded := range tasks {
		s.mayHaveLateWrite = s.mayHaveLateWrite || loaded.wasInterrupted || loaded.MayHaveLateWrite
		s.hasHeldTask = s.hasHeldTask || loaded.lane == laneHeld
		if loaded.lane != laneChanges || loaded.sequence > syncedSequence {
			isNeeded, failureCount = true, max(failureCount, loaded.FailureCount)
			s.hasChanged = s.hasChanged || loaded.ChangedAfter != 0
			s.mayBeEqual = s.mayBeEqual || (loaded.lane != laneChanges && !loaded.IsFirstCopy) ||
				loaded.wasInterrupted
			s.ifAbsent = s.ifAbsent && loaded.IfAbsent
		}
	}
	_, before := m.queue.getState()
	var result outcome
	var err error
	if isNeeded && m.Buckets[s.name.Bucket] != "" {
		result, err = s.runAttempts(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err == nil && result == outcomeEqual {
		m.keys.recordSync(s.name, before.LastSequence)
	}
	return m.queue.updateTasks(func(u *update) {
		for _, finished := range tasks {
			u.removeTask(finished.storedTask)
		}
		s.addFollowingTasks(u, result, err, failureCount)
	})
}

func (s *keySync) addFollowingTasks(u *update, result outcome, err error, failureCount int) {
	// Rechecks of a key that keeps failing would each add further ones.
	if s.mayHaveLateWrite && err == nil {
		for _, delay := range recheckDelays {
			u.addTask(laneRechecks, delay, task{Name: s.name})
		}
	}
	if s.hasHeldTask {
		u.deleteRow(s.name.encodeRowKey(rowHeld))
	}
	switch {
	case err != nil:
		retry := task{Name: s.name, FailureCount: failureCount + 1, MayHaveLateWrite: s.mayHaveLateWrite}
		if s.hasChanged {
			retry.ChangedAfter = time.Now().UnixMilli()
		}
		u.addTask(laneRetries, min(retryDelayStep*time.Duration(retry.FailureCount), maxLaneRetryDelay), retry)
	case result == outcomeHeld:
		u.setRow(s.name.encodeRowKey(rowHeld), true)
		u.deleteRow(s.name.encodeRowKey(rowDeletion))
		u.addTask(laneHeld, 0, task{Name: s.name})
	case result == outcomeDeletionDelayed:
		u.setRow(s.name.encodeRowKey(rowDeletion), time.Now().UnixMilli())
		u.addTask(laneDeletions, time.Millisecond, task{Name: s.name, IfAbsent: true})
	case s.isDeletionDue:
		u.deleteRow(s.name.encodeRowKey(rowDeletion))
	}
}

// runAttempts waits out an outage of either store, so that an outage does not rewrite the queue.
func (s *keySync) runAttempts(ctx context.Context) (outcome, error) {
	var backoff wait.Backoff
	for attempt := 1; ; attempt++ {
		result, err := s.attemptSync(ctx)
		if err == nil || ctx.Err() != nil {
			return result, err
		}
		s.recordFailure(fmt.Errorf("mirror %s/%q: %w", s.name.Bucket, s.name.Key, err))
		if attempt >= maxAttempts && !isOverload(err) {
			return result, err
		}
		s.mayBeEqual = true
		_ = wait.Sleep(ctx, backoff.Advance(minRetryDelay, maxAttemptDelay)) // The next attempt reports the end of ctx.
		s.awaitStores(ctx, s.name.Bucket)
	}
}

// awaitStores returns when both stores answer for a source bucket, or ctx ends.
func (m *mirror) awaitStores(ctx context.Context, bucket string) {
	_, _, _ = m.probes.Do(bucket, func() (any, error) {
		return nil, m.repeatUntilSuccess(ctx, func() error {
			if _, err := m.Index.Resolve(ctx, "", bucket, "", model.LatestVersion); err != nil {
				return fmt.Errorf("read the source: %w", err)
			}
			_, err := m.destination.listKeys(ctx, m.Buckets[bucket], "", 1)
			return err
		})
	})
}

func (s *keySync) attemptSync(ctx context.Context) (outcome, error) {
	resolution, err := s.Index.Resolve(ctx, "", s.name.Bucket, s.name.Key, model.LatestVersion)
	if err != nil {
		return 0, err
	}
	// A hold begins before the stored lineage changes.
	stored, _ := s.queue.getState()
	if resolution.State.Lineage != stored.Lineage || resolution.State.Witness.Group != stored.Position.Group {
		return 0, errOtherLineage
	}
	var delayedAt int64
	if s.DeleteDelay > 0 || s.ifAbsent {
		if err := s.queue.readRow(s.name.encodeRowKey(rowDeletion), &delayedAt); err != nil {
			return 0, err
		}
	}
	s.isDeletionDue = delayedAt != 0 && time.Since(time.UnixMilli(delayedAt)) >= s.DeleteDelay

	exists, isHolding := resolution.Object != nil && !resolution.Object.IsDeleteMarker, stored.HoldReason != ""
	switch {
	case exists && s.ifAbsent:
		return outcomeSkipped, nil
	case exists:
		object := *resolution.Object
		object.Attributes.IsPublic = object.Attributes.IsPublic && !s.ignoresACLs(resolution.Bucket)
		return s.syncObject(ctx, &object, isHolding)
	case isHolding:
		// The operator must see the deletion in HeldKeysFile. Its delay starts when the hold ends.
	case s.DeleteDelay > 0 && (s.hasChanged || delayedAt == 0):
		return outcomeDeletionDelayed, nil
	case s.DeleteDelay > 0 && !s.isDeletionDue:
		return outcomeSkipped, nil // The newest deletion has its own task.
	}
	return s.syncDeletion(ctx, isHolding)
}

func (s *keySync) getTarget() location { return location{s.Buckets[s.name.Bucket], s.name.Key} }

func (s *keySync) syncObject(ctx context.Context, object *model.Object, isHolding bool) (outcome, error) {
	found := difference{isMissing: true}
	if s.mayBeEqual || isHolding || object.Size > maxUncomparedSize {
		var err error
		if found, err = s.destination.compareObject(ctx, s.getTarget(), object); err != nil {
			return 0, err
		}
	}
	switch {
	case found == difference{}:
		return outcomeEqual, nil
	case isHolding && !found.isMissing:
		return s.holdChange("replace")
	case !found.isMissing && !found.inContent:
		return outcomeEqual, s.recordWrite(s.destination.updateObject(ctx, s.getTarget(), object, found))
	}
	content := sourceContent{object: object, open: s.OpenContent, bytes: s.bytes}
	return outcomeEqual, s.recordWrite(s.destination.putObject(ctx, s.getTarget(), content))
}

func (s *keySync) syncDeletion(ctx context.Context, isHolding bool) (outcome, error) {
	// In a bucket with versioning, each needless delete would add a marker.
	if s.mayBeEqual || isHolding {
		header, err := s.destination.headObject(ctx, s.getTarget())
		if err != nil || header == nil {
			return outcomeEqual, err
		}
	}
	if isHolding {
		return s.holdChange("delete")
	}
	return outcomeEqual, s.recordWrite(s.destination.deleteObject(ctx, s.getTarget()))
}

func (s *keySync) holdChange(action string) (outcome, error) {
	var isHeld bool
	if err := s.queue.readRow(s.name.encodeRowKey(rowHeld), &isHeld); err != nil || (isHeld && !s.hasHeldTask) {
		return outcomeSkipped, err
	}
	return outcomeHeld, s.recordHeldChange(s.name, action)
}

// recordWrite takes and returns the error of a write to the destination.
func (s *keySync) recordWrite(err error) error {
	s.mayHaveLateWrite = s.mayHaveLateWrite || (err != nil && !isRefusal(err))
	return err
}
