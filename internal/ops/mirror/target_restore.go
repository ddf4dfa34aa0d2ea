package mirror

import (
	"context"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const (
	// lineageLifetime is how long a check of the destination's lineage permits writes.
	lineageLifetime = time.Second
	// lineageHedgeInterval separates the concurrent requests of one check.
	lineageHedgeInterval = 500 * time.Millisecond
)

// requireRecentLineage precedes each attempt and write, so that none reaches a restored destination before its hold.
func (m *mirror) requireRecentLineage(ctx context.Context, name string) error {
	if stored, _ := m.queue.getState(); stored.Buckets[name].TargetLineage == "" {
		return nil
	}
	checkedAt, isChecked := m.lineageCheckTimes.Load(name)
	if isChecked && time.Since(checkedAt.(time.Time)) < lineageLifetime {
		return nil
	}
	return m.checkLineage(ctx, name)
}

// checkLineage begins a hold and a scan if the destination of the source bucket name is a photostore that was restored.
func (m *mirror) checkLineage(ctx context.Context, name string) error {
	_, err, _ := m.lineageChecks.Do(name, func() (any, error) {
		lineage, err := m.destination.readLineageHedged(ctx, m.Buckets[name])
		if lineage == "" {
			return nil, err
		}
		stored, _ := m.queue.getState()
		if previous := stored.Buckets[name].TargetLineage; previous != lineage {
			if err := m.recordLineage(ctx, name, previous, lineage); err != nil {
				return nil, err
			}
		}
		m.lineageCheckTimes.Store(name, time.Now())
		return nil, nil
	})
	return err
}

func (m *mirror) recordLineage(ctx context.Context, name, previous, lineage string) error {
	setLineage := func(bucket *bucketState) { bucket.TargetLineage = lineage }
	if previous == "" {
		return m.queue.updateState(func(s *state, _ *update) { s.editBucket(name, setLineage) })
	}
	sources, _, err := m.readBuckets(ctx)
	if err != nil {
		return err
	}
	source, _, err := m.Index.Query(ctx, indexquery.Query{LastID: true})
	if err != nil {
		return err
	}
	// A fail-over revokes the access key, and a restore can make it valid again.
	if err := m.beginHold("the destination was restored"); err != nil {
		return err
	}
	return m.queue.updateState(func(s *state, u *update) {
		// The lineage belongs to the destination's cluster, so one hold covers all its buckets.
		for restoredName, bucket := range s.Buckets {
			if bucket.TargetLineage == previous {
				m.Logger.Warn("the destination was restored, so the mirror compares every key again",
					"bucket", m.Buckets[restoredName])
				s.editBucket(restoredName, setLineage)
				s.restartScan(u, restoredName, findOldestCreation(sources))
			}
		}
		s.ErasedUntil, s.TargetRestoredAt = 0, m.queue.clock.estimatePresent()
		s.FirstNewVersion = model.VersionID(source.LastID + 1)
	})
}

// readLineageHedged returns an empty string if the store sends no model.LineageHeader. All workers wait for it, so it
// sends another request every lineageHedgeInterval, and takes the first answer.
func (d *destination) readLineageHedged(ctx context.Context, bucket string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	type lineageResult struct {
		lineage string
		err     error
	}
	results := make(chan lineageResult, 1)
	for {
		go func() {
			header, err := d.headBucket(ctx, bucket)
			select {
			case results <- lineageResult{header.Get(model.LineageHeader), err}:
			default:
			}
		}()
		select {
		case result := <-results:
			return result.lineage, result.err
		case <-time.After(lineageHedgeInterval):
		}
	}
}
