package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const targetCheckInterval = time.Minute

// sample is an object that was current at the source at a time, in milliseconds since the Unix epoch.
type sample struct {
	object *indexquery.ListedObject
	readAt int64
}

// runTargetChecks copies a bucket again if its destination has been removed or emptied, which no change in the
// log would show.
func (m *mirror) runTargetChecks(ctx context.Context) error {
	samples := map[string]sample{}
	for {
		sources, _, err := m.readBuckets(ctx)
		if err != nil {
			return err
		}
		for name, source := range sources {
			var isLost bool
			if isLost, samples[name], err = m.checkTarget(ctx, source, samples[name]); err != nil && ctx.Err() == nil {
				m.recordFailure(fmt.Errorf("check the destination bucket %s: %w", m.Buckets[name], err))
			}
			if !isLost {
				continue
			}
			m.Logger.Warn("the destination has lost mirrored objects, so the mirror compares every key again",
				"bucket", m.Buckets[name])
			err := m.queue.updateState(func(s *state, u *update) { s.restartScan(u, name, source.CreatedAt) })
			if err == nil {
				_, err = m.prepareTarget(ctx, source)
			}
			if err != nil {
				return err
			}
		}
		if err := wait.Sleep(ctx, targetCheckInterval); err != nil {
			return err
		}
	}
}

// checkTarget reports whether the destination lacks the bucket, or the object of previous although the mirror has
// sent every change up to it. It also returns the sample for the next call.
func (m *mirror) checkTarget(
	ctx context.Context, source *model.Bucket, previous sample,
) (isLost bool, next sample, err error) {
	_, err = m.destination.listKeys(ctx, m.Buckets[source.Name], "", 1)
	if getErrorCode(err) == string(model.CodeNoSuchBucket) {
		return true, next, nil
	}
	report, reportErr := m.buildReport()
	if err = errors.Join(err, reportErr); err != nil {
		return false, previous, err
	}
	var isMissing bool
	if previous.object != nil {
		if report.CurrentAt <= previous.readAt || report.FailedCount+report.RecheckCount > 0 {
			return false, previous, nil
		}
		header, err := m.destination.headObject(ctx, location{m.Buckets[source.Name], previous.object.Key})
		if err != nil {
			return false, previous, err
		}
		isMissing = header == nil
	}
	result, _, err := m.Index.Query(ctx, indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{
		Range: indexquery.ListRange{Bucket: source.ID, Limit: 1},
	}})
	if err != nil || len(result.Objects.Objects) == 0 {
		return false, next, err
	}
	next = sample{&result.Objects.Objects[0], time.Now().UnixMilli()}
	isLost = isMissing && next.object.Key == previous.object.Key && next.object.ModifiedAt == previous.object.ModifiedAt
	return isLost, next, nil
}
