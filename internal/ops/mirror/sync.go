package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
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
	// outcomeHeldAgain means that the key keeps its task in laneHeld.
	outcomeHeldAgain
)

// keySync makes one key equal, on behalf of all its loaded tasks.
type keySync struct {
	*mirror
	name  objectName
	bytes *semaphore.Weighted
	// ifAbsent is task.IfAbsent of all tasks.
	ifAbsent bool
	// mayBeEqual means that a comparison may save the write.
	mayBeEqual bool
	// mayHaveLateWrite means that a write had no definite answer.
	mayHaveLateWrite bool
	// delayedAt is the start of the delay of the key's deletion, or zero if the key has no rowDeletion.
	delayedAt int64
	// firstDelayedAt is the oldest storedTask.getFirstDelayTime of the tasks, or zero.
	firstDelayedAt int64
	// continuesDeletion means that every task is from laneDeletions.
	continuesDeletion bool
	// mayHaveHiddenCopy means that the key has rowHidden.
	mayHaveHiddenCopy bool
	// heldAction is the action of outcomeHeld or outcomeHeldAgain.
	heldAction string
	// hasHeldTask means that one of the tasks is from laneHeld.
	hasHeldTask bool
	// overwrittenAfter is the earliest task.OverwrittenAfter of the tasks.
	overwrittenAfter int64
	// reliesOnETag means that the last attempt took the bodies for equal without reading them.
	reliesOnETag bool
	// changesACL is task.ChangesACL of any task.
	changesACL bool
	// hasHidingTask is task.MayHideVersion of any task.
	hasHidingTask bool
	// mayHideVersion is hasHidingTask. A delete in a source bucket without versioning sets it too.
	mayHideVersion bool
	// mayReplaceVersion means that the source may have overwritten a version without keeping it, or that the tasks
	// stand for unknown changes.
	mayReplaceVersion bool
	// isFirstCopy is task.IsFirstCopy of all tasks.
	isFirstCopy bool
	// mayKeepHiddenACL means that the last attempt has skipped resetACL, or ignored a refusal in it.
	mayKeepHiddenACL bool
	// existsAtSource is the result of the last attempt's lookup.
	existsAtSource bool
	// sourceState is what that lookup has found, and lastSequence the highest sequence number of the tasks.
	sourceState  recentCopy
	lastSequence uint64
	// endsWithDelete means that the task with lastSequence is for nothing but a delete of the key.
	endsWithDelete bool
	// contentDigest is task.ContentDigest for the object of the last lookup, or of the tasks before it.
	contentDigest uint64
	// isStaleCopyPrivate means that restrictStaleCopy has succeeded.
	isStaleCopyPrivate bool
	// hasUploadedDuringHold means that the last attempt has found no change to hold, and begun an upload.
	hasUploadedDuringHold bool
	// mayContinueScan means that one of the tasks is from laneScan or laneRetries.
	mayContinueScan bool
	// isOvertaking and holdsUploadLock are those of the only task.
	isOvertaking, holdsUploadLock bool
	// claimedRetry is set from beginRename until finishRename.
	claimedRetry *storedTask
	// changedAfter and countsInLag are the fields of the retry.
	changedAfter int64
	countsInLag  bool
}

// runTasks replaces tasks, which belong to one key, with whatever remains to be done. It fails only
// if ctx ends or the queue fails.
func (m *mirror) runTasks(ctx context.Context, tasks []loadedTask, syncedSequence uint64) error {
	s := keySync{mirror: m, name: tasks[0].Name, bytes: tasks[0].limits.bytes, ifAbsent: true, continuesDeletion: true}
	s.overwrittenAfter, s.isOvertaking, s.mayBeEqual = math.MaxInt64, tasks[0].isOvertaking, tasks[0].isOvertaking
	s.isFirstCopy, s.holdsUploadLock = true, tasks[0].holdsUploadLock
	isNeeded, failureCount := false, 0
	for _, loaded := range tasks {
		s.mayHaveLateWrite = s.mayHaveLateWrite || loaded.wasInterrupted || loaded.MayHaveLateWrite
		if s.countsInLag = s.countsInLag || loaded.CountsInLag; loaded.sequence > s.lastSequence {
			s.lastSequence, s.endsWithDelete = loaded.sequence, loaded.IsPlainDelete || loaded.lane == laneDeletions
		}
		s.contentDigest = cmp.Or(loaded.ContentDigest, s.contentDigest)
		s.hasHeldTask = s.hasHeldTask || loaded.lane == laneHeld
		s.mayContinueScan = s.mayContinueScan || loaded.lane == laneScan || loaded.lane == laneRetries
		s.continuesDeletion = s.continuesDeletion && loaded.lane == laneDeletions
		if delayedAt := loaded.getFirstDelayTime(); delayedAt != 0 {
			s.firstDelayedAt = min(delayedAt, cmp.Or(s.firstDelayedAt, delayedAt))
		}
		// The sync that has covered a task did not know its MayHideVersion, and has left the noncurrent copies.
		isCovered := loaded.lane == laneChanges && loaded.sequence <= syncedSequence
		if !isCovered || loaded.MayHideVersion {
			isNeeded, failureCount = true, max(failureCount, loaded.FailureCount)
			s.mayBeEqual = s.mayBeEqual || (loaded.lane != laneChanges && !loaded.IsFirstCopy) ||
				loaded.wasInterrupted || isCovered
			s.changesACL = s.changesACL || loaded.ChangesACL || loaded.lane == laneHeld
			s.hasHidingTask = s.hasHidingTask || loaded.MayHideVersion
			s.ifAbsent, s.isFirstCopy = s.ifAbsent && loaded.IfAbsent, s.isFirstCopy && loaded.IsFirstCopy
			s.overwrittenAfter = min(s.overwrittenAfter, loaded.OverwrittenAfter)
		}
	}
	s.mayHideVersion, s.mayReplaceVersion = s.hasHidingTask, s.hasHeldTask || s.mayContinueScan && !s.isFirstCopy
	initial, before := m.queue.getState()
	var result outcome
	var err error
	if isNeeded && m.Buckets[s.name.Bucket] != "" {
		result, err = s.runAttempts(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil && !s.isWaitingForSpace(err) {
		if err := m.recordFailedKey(s.name); err != nil {
			return err
		}
	}
	s.changedAfter = initial.findLagStart(tasks)
	s.countsInLag = (s.countsInLag || isOverload(err) || errors.Is(err, errAwaitsUpload)) &&
		!errors.Is(err, errKeyNotStorable)
	// A task that is still in the queue may be for an earlier overwrite or change of the ACL.
	if err == nil && result == outcomeEqual && !s.reliesOnETag && !s.mayKeepHiddenACL {
		m.keys.recordSync(s.name, before.LastSequence)
	}
	return m.queue.updateTasks(func(u *update) {
		for _, finished := range tasks {
			if !finished.isOvertaking {
				u.removeTask(finished.storedTask)
			}
		}
		s.addFollowingTasks(u, result, err, failureCount)
	})
}

func (s *keySync) addFollowingTasks(u *update, result outcome, err error, failureCount int) {
	// Rechecks of a key that keeps failing would each add further ones.
	if s.mayHaveLateWrite && err == nil {
		for index, delay := range recheckDelays {
			recheck := task{Name: s.name, OverwrittenAfter: math.MaxInt64}
			if index == len(recheckDelays)-1 { // Only the last one downloads the copy.
				recheck.OverwrittenAfter = s.overwrittenAfter
			}
			u.addTask(laneRechecks, delay, recheck)
		}
	}
	if err == nil && (result == outcomeEqual || s.existsAtSource) {
		s.recordCopy(u)
	}
	if err != nil || result != outcomeSkipped {
		s.recordRecentCopy(u, err == nil && result == outcomeEqual)
	}
	if s.hasHeldTask {
		u.deleteRow(s.name.encodeRowKey(rowHeld))
		u.deleteRow(s.name.encodeRowKey(rowHeldAction))
	}
	switch {
	case err != nil:
		retry := task{
			Name: s.name, FailureCount: failureCount + 1, MayHaveLateWrite: s.mayHaveLateWrite,
			FirstDelayedAt: s.firstDelayedAt, OverwrittenAfter: s.overwrittenAfter, ChangesACL: s.changesACL,
			ChangedAfter: s.changedAfter, CountsInLag: s.countsInLag, MayHideVersion: s.mayHideVersion,
		}
		if !errors.Is(err, errKeyNotStorable) {
			retry.ContentDigest, retry.FitsAfterDelete = s.contentDigest, isRefusalWithinQuota(err)
		}
		u.addTask(laneRetries, min(retryDelayStep*time.Duration(retry.FailureCount), maxLaneRetryDelay), retry)
		if result == outcomeDeletionDelayed && s.delayedAt == 0 { // A refused ACL must not prevent the deletion.
			u.delayDeletion(task{Name: s.name, IfAbsent: true, FirstDelayedAt: s.firstDelayedAt}, 0)
		}
	case result == outcomeHeld || result == outcomeHeldAgain:
		u.setRow(s.name.encodeRowKey(rowHeld), true)
		u.setRow(s.name.encodeRowKey(rowHeldAction), s.heldAction)
		u.removeDeletion(s.name)
		if result == outcomeHeld {
			u.addTask(laneHeld, 0, task{Name: s.name})
		}
	case result == outcomeDeletionDelayed:
		u.delayDeletion(task{Name: s.name, IfAbsent: true, FirstDelayedAt: s.firstDelayedAt}, s.delayedAt)
	case result == outcomeEqual || s.Buckets[s.name.Bucket] == "":
		u.removeDeletion(s.name)
		if s.mayHaveHiddenCopy || result != outcomeEqual {
			u.deleteRow(s.name.encodeRowKey(rowHidden))
		}
	}
}

// runAttempts waits out an outage of either store, so that an outage does not rewrite the queue.
func (s *keySync) runAttempts(ctx context.Context) (outcome, error) {
	var backoff wait.Backoff
	var isOverloaded bool
	defer func() {
		if isOverloaded {
			s.overloadedWorkerCount.Add(-1)
		}
	}()
	for attempt := 1; ; attempt++ {
		before, _ := s.queue.getState()
		result, err := s.attemptSync(ctx)
		if s.claimedRetry != nil {
			err = cmp.Or(s.finishRename(ctx, err == nil), err)
		}
		if err == nil && (result == outcomeEqual || result == outcomeDeletionDelayed) {
			err = s.restrictNoncurrentCopies(ctx)
		}
		if err == nil && result == outcomeEqual && s.mayHaveHiddenCopy {
			err = s.removeHiddenCopy(ctx)
		}
		after, _ := s.queue.getState()
		// The scan after a restore of the source may have listed the destination before the write arrived.
		if err == nil && (after.Lineage != before.Lineage || after.Position.Group != before.Position.Group) {
			s.mayBeEqual = true
			continue
		}
		if err == nil || ctx.Err() != nil {
			return result, err
		}
		if !errors.Is(err, errAwaitsUpload) || attempt >= maxAttempts { // Each rename may wait briefly.
			s.recordFailure(fmt.Errorf("mirror an object of %s: %w", s.name.Bucket, err), "key", s.name.Key)
		}
		if isRefusalWithinQuota(err) { // beginRename needs the key without a worker.
			return result, err
		}
		// The held deletes may have to free that space, and they wait for the end of the comparison.
		if errors.Is(err, errKeyNotStorable) || attempt >= maxAttempts && !isOverload(err) ||
			s.isWaitingForSpace(err) && s.isSourceAccepted() {
			return result, err
		}
		// The operator needs the complete HeldKeysFile before an acceptance.
		if attempt >= maxAttempts && s.isWaitingForSpace(err) {
			if _, _, isComparing, _ := s.queue.readComparison(); isComparing { // runReports fails for that error.
				return result, err
			}
		}
		// After the hold, they wait for a worker of laneHeld.
		if stored, counts := s.queue.getState(); stored.HoldReason == "" && counts.TaskCounts[laneHeld] > 0 &&
			s.existsAtSource && isOverload(err) {
			return result, err
		}
		// An overtaking task must not wait for space itself.
		if s.isOvertaking && (s.existsAtSource || errors.Is(err, errAwaitsUpload)) {
			return result, err
		}
		if !isOverloaded && isOverload(err) {
			isOverloaded = true
			s.overloadedWorkerCount.Add(1)
		}
		s.mayBeEqual = true
		_ = wait.Sleep(ctx, backoff.Advance(minRetryDelay, maxAttemptDelay)) // The next attempt reports the end of ctx.
		s.awaitStores(ctx, s.name.Bucket)
	}
}

func (s *keySync) isWaitingForSpace(err error) bool {
	return s.hasUploadedDuringHold && isOverload(err)
}

// awaitStores returns when both stores answer for a source bucket, or ctx ends. A destination that refuses this
// bucket and serves another has no outage, and that other bucket needs the workers.
func (m *mirror) awaitStores(ctx context.Context, bucket string) {
	_, _, _ = m.probes.Do(bucket, func() (any, error) {
		return nil, m.repeatUntilSuccess(ctx, func() error {
			resolution, err := m.Index.Resolve(ctx, "", bucket, "", model.LatestVersion)
			if err != nil {
				return fmt.Errorf("read the source: %w", err)
			}
			_, err = m.destination.listOneKey(ctx, m.Buckets[bucket])
			if resolution.Bucket == nil && getErrorCode(err) == string(model.CodeNoSuchBucket) {
				return nil // repairTarget creates no bucket that the source lacks.
			}
			if isRefusal(err) && !isOverload(err) && m.canListOtherTarget(ctx, bucket) {
				m.refusedBuckets.Store(bucket, true)
				return nil
			}
			return err
		})
	})
}

// recheckRefusedBucket keeps the bodies of a refused bucket from occupying the link.
func (m *mirror) recheckRefusedBucket(ctx context.Context, bucket string) error {
	if _, isRefused := m.refusedBuckets.Load(bucket); !isRefused {
		return nil
	}
	_, err := m.destination.listOneKey(ctx, m.Buckets[bucket])
	if err == nil {
		m.refusedBuckets.Delete(bucket)
	}
	return err
}

func (m *mirror) canListOtherTarget(ctx context.Context, excludedBucket string) bool {
	for name, targetName := range m.Buckets {
		if name == excludedBucket {
			continue
		}
		if _, err := m.destination.listOneKey(ctx, targetName); err == nil {
			return true
		}
	}
	return false
}

func (s *keySync) attemptSync(ctx context.Context) (outcome, error) {
	s.hasUploadedDuringHold = false
	resolution, err := s.Index.Resolve(ctx, "", s.name.Bucket, s.name.Key, model.LatestVersion)
	if err != nil {
		return 0, err
	}
	// A deletion in a missing bucket needs no write. guardWrites repeats the check before any write.
	if err := s.requireRecentLineage(ctx, s.name.Bucket); getStatus(err) == http.StatusNotFound {
		s.mayBeEqual = true
	} else if err != nil {
		return 0, err
	}
	// A hold begins before the stored lineage changes.
	stored, _ := s.queue.getState()
	if !stored.followsHistory(resolution.State) {
		return 0, errOtherLineage
	}
	if resolution.State.LostVersionCount > stored.LostVersionCount {
		if stored, err = s.holdForLostVersions(resolution.State); err != nil {
			return 0, err
		}
	}
	ctx = context.WithValue(s.guardWrites(ctx, s.name.Bucket, stored), keySyncKey{}, s)
	if s.delayedAt, err = s.queue.readDeletion(s.name); err != nil {
		return 0, err
	}
	if err := s.queue.readRow(s.name.encodeRowKey(rowHidden), &s.mayHaveHiddenCopy); err != nil {
		return 0, err
	}
	exists, isHolding := resolution.Object != nil && !resolution.Object.IsDeleteMarker, stored.HoldReason != ""
	s.existsAtSource, s.sourceState = exists, newRecentCopy(s.name.Key, resolution.Object)
	s.sourceState.HasVerifiedTags = exists // Every way to outcomeEqual but an upload reads the tags.
	if s.contentDigest = 0; exists {
		s.contentDigest = newContentID(resolution.Object.Size, resolution.Object.FormatETag()).computeDigest()
	}
	if s.mayDestroyVersion(resolution.Bucket) {
		s.mayHideVersion, s.mayReplaceVersion = s.mayHideVersion || !exists, true
	}
	switch {
	case s.delayedAt == 0 && (s.continuesDeletion || exists && s.ifAbsent):
		return outcomeSkipped, nil
	case isHolding && s.mayHaveHiddenCopy && exists:
		return s.holdChange("replace")
	case isHolding && s.mayHaveHiddenCopy:
		return s.holdChange("delete")
	case exists:
		object, ignoresACLs := *resolution.Object, s.ignoresACLs(resolution.Bucket)
		if object.Attributes.IsPublic && ignoresACLs != stored.Buckets[s.name.Bucket].IgnoresACLs {
			err := s.queue.updateState(func(edited *state, u *update) {
				edited.recordACLSetting(u, s.name.Bucket, ignoresACLs)
			})
			if err != nil {
				return 0, err
			}
		}
		object.Attributes.IsPublic = object.Attributes.IsPublic && !ignoresACLs
		if !s.SendsStorageClasses {
			object.StorageClass = model.ClassStandard
		}
		result, err := s.syncObject(ctx, &object, &stored)
		if err != nil && !object.Attributes.IsPublic && !isHolding && (!s.SkipsACLs || s.mayContinueScan) {
			_ = s.restrictStaleCopy(ctx) // The next attempt repeats it.
		}
		return result, err
	case isHolding:
		// The operator must see the deletion in HeldKeysFile. Its delay starts when the hold ends.
	case s.DeleteDelay > 0:
		if isDue, err := s.checkDeletionDue(ctx, resolution.State); err != nil {
			return 0, err
		} else if !isDue {
			return s.restrictDelayedCopy(ctx)
		}
	}
	return s.syncDeletion(ctx, resolution.State, isHolding)
}

func (s *keySync) getTarget() location { return location{s.Buckets[s.name.Bucket], s.name.Key} }

func (s *keySync) syncObject(ctx context.Context, object *model.Object, stored *state) (outcome, error) {
	isHolding := stored.HoldReason != ""
	if err := s.recheckRefusedBucket(ctx, s.name.Bucket); err != nil {
		return 0, err
	}
	isForeign, mayExist := s.isForeign(), true
	if isForeign {
		var err error
		if mayExist, err = s.destination.findCopy(ctx, s.getTarget()); err != nil {
			return 0, err
		}
	}
	content := sourceContent{object: object, open: s.OpenContent, bytes: s.bytes, transfers: &s.transfers}
	found, isOverwritten := difference{isMissing: true}, max(object.ModifiedAt, object.PromotedAt) >= s.overwrittenAfter
	var copied copyState
	s.reliesOnETag, s.mayKeepHiddenACL = false, false
	if needsComparison := s.mayBeEqual || isHolding; mayExist && (needsComparison || !isOverwritten) {
		var err error
		if found, copied, err = s.destination.compareObject(ctx, s.getTarget(), object); err != nil {
			return 0, err
		}
		switch {
		case found.isMissing, found.inContent:
		case isOverwritten && !isHolding && copied.precedesObject(object):
			found.inContent = true
		// After a restore, only the time of the copy shows an overwrite that the source has lost.
		case isOverwritten, needsComparison && copied.modifiedAt.UnixMilli() >= s.overwrittenAfter,
			s.destination.needsSplit(object):
			if found.inContent, err = s.destination.compareBody(ctx, s.getTarget(), content); err != nil {
				return 0, err
			}
		default:
			s.reliesOnETag = true
		}
	}
	var isACLUnknown bool
	if copied.mayHidePublicACL && !found.inContent {
		var err error
		switch {
		case !isHolding:
			found.inContent, err = s.resetACL(ctx, object, copied)
		case s.changesACL:
			isACLUnknown = true
		default:
			s.mayKeepHiddenACL = true // The scan that endAcceptedHold starts resets the ACL.
			isACLUnknown, err = s.destination.mayIgnorePublicACLs(ctx, s.Buckets[s.name.Bucket])
		}
		if err != nil {
			return 0, err
		}
	}
	switch {
	case found == difference{} && isACLUnknown:
		return s.holdChange(unknownAction)
	case found == difference{} && isOverwritten && copied.hasExpiry && copied.precedesObject(object):
		// The bodies are equal, so even during a hold the upload only postpones the expiry.
	case found == difference{} && object.Attributes.IsPublic && s.mustSupersedeWrite(isHolding): // Or resetACL has.
		return outcomeEqual, s.updateCopy(ctx, object, updateACL)
	case found == difference{}:
		return outcomeEqual, nil
	case found.isMissing && stored.precedesTargetRestore(object):
		return s.holdChange("add")
	case isHolding && !found.isMissing:
		return s.holdChange("replace")
	case !found.isMissing && !found.inContent:
		if err := s.updateAttributes(ctx, object, found); !errors.Is(err, errKeyNotStorable) {
			return outcomeEqual, err
		}
	}
	s.hasUploadedDuringHold, s.sourceState.HasVerifiedTags = isHolding, false
	upload := func() error {
		if err := s.putObject(ctx, content); err != nil || !isForeign {
			return err
		}
		return s.destination.confirmCopy(ctx, s.getTarget(), object.Size)
	}
	if !s.holdsUploadLock {
		lock := s.getUploadLock(s.name.Bucket)
		if err := lock.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer lock.Release(1)
	}
	if !mayExist {
		return outcomeEqual, s.destination.createObject(ctx, s.getTarget(), upload)
	}
	return outcomeEqual, upload()
}

func (s *keySync) syncDeletion(ctx context.Context, source *indexquery.State, isHolding bool) (outcome, error) {
	// In a bucket with versioning, each needless delete would add a marker.
	if (s.mayBeEqual || isHolding || s.isForeign()) && !s.mustSupersedeWrite(isHolding) {
		if exists, err := s.findDeletedCopy(ctx); !exists || err != nil {
			return outcomeEqual, err
		}
	}
	if isHolding {
		return s.holdChange("delete")
	}
	err := s.requireNoPendingRename(ctx, source)
	if errors.Is(err, errAwaitsUpload) {
		err = s.restrictRenamedCopy(ctx)
	}
	if err != nil {
		return 0, err
	}
	err = s.recordWrite(s.destination.deleteObject(ctx, s.getTarget()))
	if getErrorCode(err) == string(model.CodeNoSuchBucket) || s.isRefusedAndUnlisted(ctx, err) {
		return outcomeEqual, nil
	}
	return outcomeEqual, err
}

func (s *keySync) holdChange(action string) (outcome, error) {
	var isHeld bool
	var listedAction string
	s.heldAction = action
	err := errors.Join(s.queue.readRow(s.name.encodeRowKey(rowHeld), &isHeld),
		s.queue.readRow(s.name.encodeRowKey(rowHeldAction), &listedAction))
	switch {
	case err != nil:
		return 0, err
	case !isHeld || s.hasHeldTask:
		return outcomeHeld, s.recordHeldChange(s.name, action)
	case listedAction != action:
		return outcomeHeldAgain, s.recordHeldChange(s.name, action)
	}
	return outcomeHeldAgain, nil
}
