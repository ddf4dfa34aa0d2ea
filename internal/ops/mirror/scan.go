package mirror

import (
	"context"
	"slices"
	"strings"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const (
	// maxScanBacklog keeps a scan from copying a whole listing into the queue.
	maxScanBacklog   = 10 * model.MaxListCount
	scanPollInterval = 200 * time.Millisecond
	// maxClockSkew is the difference between two clocks beyond which an S3 store refuses a signature.
	maxClockSkew = 15 * time.Minute
)

// runScans adds a task for each key of a scanned bucket: those of the source, and then those of the destination.
func (m *mirror) runScans(ctx context.Context) (err error) {
	for err == nil {
		stored, counts := m.queue.getState()
		isIdle, delay := true, scanPollInterval
		for _, name := range stored.listBucketNames() {
			cursor := stored.Buckets[name].Scan
			if isIdle && cursor.Phase != phaseDone && counts.TaskCounts[laneScan] < maxScanBacklog {
				page, listErr := m.listScanPage(ctx, name, cursor)
				if listErr == nil {
					isIdle, err = false, m.scanPage(name, cursor, page)
				} else if ctx.Err() == nil { // The scans of the other buckets continue.
					m.recordFailure(listErr)
					delay = maxRetryDelay
				}
			}
		}
		if isIdle {
			err = wait.Sleep(ctx, delay)
		}
	}
	return err
}

// keyPage is a page of a listing. The next one starts after nextKey, which is empty on the last.
type keyPage struct {
	keys    []string
	nextKey string
}

func (m *mirror) listScanPage(ctx context.Context, name string, cursor scanCursor) (keyPage, error) {
	if cursor.Phase == phaseCopiedKeys {
		return m.queue.listCopiedKeys(name, cursor.After)
	}
	if cursor.Phase == phaseDeletedKeys {
		return m.restrictDeletedKeys(ctx, name, cursor.After)
	}
	if cursor.Phase == phaseSource {
		return m.listSourceKeys(ctx, name, cursor.After)
	}
	page, err := m.destination.listKeysFrom(ctx, m.Buckets[name], cursor.Token)
	page.keys = slices.DeleteFunc(page.keys,
		func(key string) bool { return strings.Contains(key, m.destination.probePrefix) })
	if getErrorCode(err) == string(model.CodeNoSuchBucket) && m.canSkipMissingTarget(ctx, name) {
		return keyPage{}, nil
	}
	return page, err
}

// canSkipMissingTarget reports whether a scan takes a missing destination bucket for empty. It otherwise waits for
// repairTarget, which creates no bucket that the source lacks, and whose failure must not prolong a hold.
func (m *mirror) canSkipMissingTarget(ctx context.Context, name string) bool {
	if stored, _ := m.queue.getState(); stored.HoldReason != "" && stored.Buckets[name].NeedsCreation {
		return true
	}
	resolution, err := m.Index.Resolve(ctx, "", name, "", model.LatestVersion)
	return err == nil && resolution.Bucket == nil
}

func (m *mirror) scanPage(name string, cursor scanCursor, page keyPage) error {
	next := cursor
	if next.After = page.nextKey; cursor.Phase == phaseDestination {
		next.After, next.Token = "", page.nextKey
	}
	if cursor.Phase == phaseSource {
		next.ListedCount += int64(len(page.keys))
	}
	switch {
	case page.nextKey != "":
	case cursor.Phase == phaseSource && !cursor.IsFirstCopy:
		next.Phase = phaseDestination
	case cursor.Phase == phaseDestination:
		next.Phase = phaseCopiedKeys
	case cursor.Phase == phaseCopiedKeys:
		next.Phase = phaseDeletedKeys
	default:
		next.Phase = phaseDone
	}
	return m.queue.updateState(func(s *state, u *update) {
		if s.Buckets[name].Scan != cursor {
			return // The scan has been restarted.
		}
		for _, key := range page.keys {
			u.addTask(laneScan, 0, task{
				Name: objectName{Bucket: name, Key: key}, IsFirstCopy: cursor.IsFirstCopy,
				IfAbsent:         cursor.Phase != phaseSource,
				OverwrittenAfter: s.ScanOverwrittenAfter,
			})
		}
		s.editBucket(name, func(bucket *bucketState) { bucket.Scan = next })
	})
}

func (m *mirror) listSourceKeys(ctx context.Context, name, after string) (page keyPage, err error) {
	resolution, err := m.Index.Resolve(ctx, "", name, "", model.LatestVersion)
	if err != nil || resolution.Bucket == nil {
		return page, err
	}
	result, _, err := m.Index.Query(ctx, indexquery.Query{ListObjects: &indexquery.ListObjectsQuery{
		Range: indexquery.ListRange{Bucket: resolution.Bucket.ID, After: after, Limit: model.MaxListCount},
	}})
	if err != nil {
		return page, err
	}
	for _, object := range result.Objects.Objects {
		page.keys = append(page.keys, object.Key)
	}
	if result.Objects.IsTruncated {
		page.nextKey = result.Objects.NextKey
	}
	return page, nil
}
