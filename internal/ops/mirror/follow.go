package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// readBuckets returns the mirrored buckets that exist, and the state of the first lookup.
func (m *mirror) readBuckets(
	ctx context.Context,
) (buckets map[string]*model.Bucket, first *indexquery.State, err error) {
	err = m.repeatUntilSuccess(ctx, func() error {
		buckets, first = map[string]*model.Bucket{}, nil
		for name := range m.Buckets {
			resolution, err := m.Index.Resolve(ctx, "", name, "", model.LatestVersion)
			if err != nil {
				return fmt.Errorf("read the source bucket %s: %w", name, err)
			}
			if first == nil {
				first = resolution.State
			}
			if resolution.Bucket != nil {
				buckets[name] = resolution.Bucket
			}
		}
		return nil
	})
	return buckets, first, err
}

// prepareBuckets makes the stored state match Config.Buckets. Only a new target needs the destination.
func (m *mirror) prepareBuckets(ctx context.Context) error {
	sources, sourceState, err := m.readBuckets(ctx)
	if err != nil {
		return err
	}
	err = m.repeatUntilSuccess(ctx, func() error {
		result, _, err := m.Index.Query(ctx, indexquery.Query{Settings: true})
		if err == nil {
			m.historyStart = result.Settings.Format4UpgradedAt
		}
		return err
	})
	if err != nil {
		return err
	}
	stored, _ := m.queue.getState()
	isEmptyByName := map[string]bool{}
	for name := range m.Buckets {
		if stored.Buckets[name].Target == m.formatTarget(name) {
			continue
		}
		if sources[name] == nil {
			return fmt.Errorf("the source has no bucket %q; `photostore bucket list` shows its buckets", name)
		}
		if isEmptyByName[name], err = m.prepareTarget(ctx, sources[name]); err != nil {
			return err
		}
	}
	// The source must know of a copy before it exists, and may refuse the buckets that the stored state would lose.
	if err := m.registerTargets(ctx, sources, isEmptyByName); err != nil {
		return err
	}
	for name, isEmpty := range isEmptyByName {
		if isEmpty {
			continue
		}
		if err := m.beginHold(fmt.Sprintf("the destination bucket %s was not empty", m.Buckets[name])); err != nil {
			return err
		}
	}
	err = m.queue.updateState(func(s *state, u *update) {
		for name, bucket := range s.Buckets {
			if bucket.Target != m.formatTarget(name) {
				u.deleteCopiedKeys(name)
				u.editRecentCopies(name, func([]recentCopy) []recentCopy { return nil })
			}
		}
		maps.DeleteFunc(s.Buckets, func(name string, _ bucketState) bool { return m.Buckets[name] == "" })
		if s.ScanCoversAfter == 0 { // Release 0.3.0 does not store it.
			s.ScanCoversAfter = findOldestCreation(sources)
		}
		s.scanForCopiedKeys(u)
		for name, isEmpty := range isEmptyByName {
			s.Buckets[name] = bucketState{Target: m.formatTarget(name), IgnoresACLs: m.ignoresACLs(sources[name])}
			s.restartScan(u, name, sources[name].CreatedAt)
			s.editBucket(name, func(bucket *bucketState) { bucket.Scan.IsFirstCopy = isEmpty })
			s.ErasedUntil = 0
		}
		m.recordBuckets(s, u, sources)
		if s.FollowedAt == 0 {
			s.Lineage, s.Position = sourceState.Lineage, sourceState.Witness
			s.FollowedAt = m.queue.clock.markPresent()() // The scan covers the changes since sourceState.
			s.LostVersionCount = sourceState.LostVersionCount
		}
	})
	for name := range isEmptyByName {
		_ = m.checkLineage(ctx, name) // It spares a photostore the probes. runTargetChecks repeats it.
	}
	return err
}

// formatTarget returns bucketState.Target for the name of a source bucket.
func (m *mirror) formatTarget(name string) string {
	return m.Destination.Endpoint + "/" + m.Buckets[name]
}

func (m *mirror) prepareTarget(ctx context.Context, source *model.Bucket) (isEmpty bool, err error) {
	err = m.repeatUntilSuccess(ctx, func() (err error) {
		isEmpty, err = m.destination.prepareBucket(ctx, m.Buckets[source.Name], source)
		return err
	})
	return isEmpty, err
}

// findOldestCreation returns a time, in milliseconds since the Unix epoch, that precedes every object of sources.
func findOldestCreation(sources map[string]*model.Bucket) int64 {
	oldest := time.Now().UnixMilli()
	for _, source := range sources {
		oldest = min(oldest, source.CreatedAt)
	}
	return oldest
}

// recordBuckets notes a bucket that was created again, and a change to the effect of its objects' ACLs.
func (m *mirror) recordBuckets(s *state, u *update, sources map[string]*model.Bucket) {
	for name, source := range sources {
		s.recordACLSetting(u, name, m.ignoresACLs(source))
		s.editBucket(name, func(bucket *bucketState) {
			if !slices.Contains(bucket.IDs, source.ID) {
				bucket.IDs = append(slices.Clip(bucket.IDs), source.ID)
			}
		})
	}
}

// ignoresACLs keeps the destination from publishing an object that the source's settings hide.
func (m *mirror) ignoresACLs(source *model.Bucket) bool { return m.SkipsACLs || source.IgnoresACLs() }

func (m *mirror) followLog(ctx context.Context) error {
	for ctx.Err() == nil {
		stored, _ := m.queue.getState()
		getStartTime := m.queue.clock.markPresent()
		page, err := m.Log.ReadAfter(ctx, stored.Position)
		switch isRestored := errors.Is(err, changelog.ErrOtherHistory); {
		case !isRestored && errors.Is(err, changelog.ErrTruncated) && m.replayArchive(ctx, stored.Position):
			continue
		case isRestored && m.followNewGroup(ctx):
			continue
		case isRestored || errors.Is(err, changelog.ErrTruncated):
			m.Logger.Warn("the mirror cannot continue in the log, and compares every key again", "cause", err)
			err = m.restartAtEndOfLog(ctx, isRestored)
		case ctx.Err() != nil:
		case err != nil:
			m.recordFailure(fmt.Errorf("read the source's log: %w", err))
			err = wait.Sleep(ctx, changelog.PollInterval)
		default:
			if err = m.storePage(ctx, page, getStartTime); err == nil && page.IsCurrent {
				err = wait.Sleep(ctx, changelog.PollInterval)
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// awaitLogPosition returns once the queue has had a task for each change that source includes.
func (m *mirror) awaitLogPosition(ctx context.Context, source *indexquery.State) (state, error) {
	for {
		stored, _ := m.queue.getState()
		if !stored.followsHistory(source) {
			return stored, errOtherLineage
		}
		if stored.Position.Index >= source.Witness.Index {
			return stored, nil
		}
		if err := wait.Sleep(ctx, changelog.PollInterval); err != nil {
			return stored, err
		}
	}
}

// followNewGroup reports whether the source has continued its log in another Raft group, as an exact restore does.
// It keeps the position, which the next read verifies.
func (m *mirror) followNewGroup(ctx context.Context) bool {
	stored, _ := m.queue.getState()
	_, source, err := m.readBuckets(ctx)
	if err != nil || source.Lineage != stored.Lineage || source.Witness.Group == stored.Position.Group {
		return false
	}
	return m.queue.updateState(func(s *state, _ *update) { s.Position.Group = source.Witness.Group }) == nil
}

// replayArchive reports whether it has advanced from position.
func (m *mirror) replayArchive(ctx context.Context, position model.Witness) bool {
	if m.ReadArchive == nil {
		return false
	}
	err := m.ReadArchive(position, func(page changelog.Page) error {
		return m.storePage(ctx, page, m.queue.clock.markPresent())
	})
	stored, _ := m.queue.getState()
	m.Logger.Info("read the log from the archive", "entries", stored.Position.Index-position.Index, "error", err)
	return stored.Position != position
}

func (m *mirror) storePage(ctx context.Context, page changelog.Page, getRequestTime func() int64) error {
	stored, _ := m.queue.getState()
	if len(page.Entries) == 0 && getRequestTime() == stored.FollowedAt {
		return nil
	}
	// The buckets are read after the page, so they include each one that it has created.
	sources, _, err := m.readBuckets(ctx)
	if err != nil {
		return err
	}
	changedKeys := changelog.ListChangedKeys(page.Entries)
	return m.queue.updateState(func(s *state, u *update) {
		m.recordBuckets(s, u, sources)
		namesByID := map[model.BucketID]string{}
		for name, bucket := range s.Buckets {
			for _, id := range bucket.IDs {
				namesByID[id] = name
			}
		}
		var tasks []*task
		tasksByName, mayHaveReturned := map[objectName]*task{}, map[objectName]bool{}
		for _, changed := range changedKeys {
			name := objectName{Bucket: namesByID[changed.Bucket], Key: changed.Key}
			if name.Bucket == "" {
				continue
			}
			added := tasksByName[name]
			if added == nil {
				added = &task{Name: name, ChangedAfter: s.FollowedAt, OverwrittenAfter: changed.BatchTime}
				tasks, tasksByName[name] = append(tasks, added), added
			}
			added.OverwrittenAfter = min(added.OverwrittenAfter, changed.BatchTime)
			added.ChangesACL = added.ChangesACL || changed.ChangesACL
			source := sources[name.Bucket]
			isDestroyed := changed.IsPlainDelete && (source == nil || source.Versioning != model.VersioningEnabled)
			added.MayHideVersion = added.MayHideVersion || changed.MayHideVersion || isDestroyed
			mayHaveReturned[name] = mayHaveReturned[name] || !changed.IsPlainDelete
		}
		for _, added := range tasks {
			added.IsPlainDelete = !mayHaveReturned[added.Name]
			u.addTask(laneChanges, 0, *added)
			u.restartDeletionDelay(added.Name, mayHaveReturned[added.Name])
		}
		if s.Position.Index < s.LostIndex {
			s.LostSequence = u.counters.LastSequence
		}
		s.Position = page.End
		if page.IsCurrent && getRequestTime() != unknownTime {
			s.FollowedAt = getRequestTime()
		}
	})
}

// restartAtEndOfLog leaves the changes that the mirror has missed to a scan.
func (m *mirror) restartAtEndOfLog(ctx context.Context, isRestored bool) error {
	getStartTime := m.queue.clock.markPresent()
	sources, sourceState, err := m.readBuckets(ctx)
	if err != nil {
		return err
	}
	restoredTime := getStartTime()
	if stored, _ := m.queue.getState(); isRestored || stored.Lineage != sourceState.Lineage {
		if err := m.beginHold("the source was restored"); err != nil {
			return err
		}
		if restoredTime, err = m.readRestoredTime(ctx, stored.Lineage); err != nil {
			return err
		}
	}
	return m.queue.updateState(func(s *state, u *update) {
		for name := range s.Buckets {
			s.editBucket(name, func(bucket *bucketState) { bucket.IDs = nil })
			s.restartScan(u, name, s.FollowedAt)
		}
		s.ScanOverwrittenAfter = min(s.ScanOverwrittenAfter, restoredTime-maxClockSkew.Milliseconds())
		m.recordBuckets(s, u, sources)
		s.Lineage, s.Position, s.FollowedAt = sourceState.Lineage, sourceState.Witness, getStartTime()
		s.LostIndex = 0 // The scan covers those entries.
		s.GapEndedAt = m.queue.clock.readSteadyTime()
		s.LostVersionCount = min(s.LostVersionCount, sourceState.LostVersionCount) // A restore can lower it.
	})
}

// readRestoredTime returns the earliest time to which the source has returned since lineage, or zero if it has
// no record of that.
func (m *mirror) readRestoredTime(ctx context.Context, lineage model.Lineage) (restoredTime int64, err error) {
	err = m.repeatUntilSuccess(ctx, func() error {
		result, _, err := m.Index.Query(ctx, indexquery.Query{Restores: true})
		if err != nil {
			return fmt.Errorf("read the source's restores: %w", err)
		}
		restoredTime = result.Restores.GetLastPoint().Time
		for _, point := range result.Restores.Points {
			if point.Lineage >= lineage {
				restoredTime = min(restoredTime, point.Time)
			}
		}
		return nil
	})
	return restoredTime, err
}
