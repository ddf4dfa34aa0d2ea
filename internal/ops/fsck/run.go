package fsck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"photostore/internal/cluster/indexquery"
)

const (
	// splitsPerWorker makes the ranges of manifests short enough for all workers to end at about the same time.
	splitsPerWorker = 32
	// maxSuspectAge bounds how long suspects keep their ranges of partitions out of the progress.
	maxSuspectAge = 2 * time.Minute
	saveInterval  = 10 * time.Second
)

// run divides an audit among workers. Each checks a part with an audit of its own, and then adds the results and
// removes the part from the remaining work in one step. A stored progress therefore counts everything exactly once.
type run struct {
	// template has no results.
	template audit

	mutex    sync.Mutex
	progress progress
	savedAt  time.Time
}

// Run audits the cluster. It changes nothing, although a data node repairs a copy that the audit
// has shown to be corrupt. An error means that the index could not be read to its end.
func Run(ctx context.Context, index Index, options Options) (*Report, error) {
	options.WorkerCount = max(1, options.WorkerCount)
	r := &run{template: audit{index: index, nodes: newNodeClient(index.GetTransport()), options: options}}
	if options.MaxRate > 0 {
		r.template.limiter = rate.NewLimiter(rate.Limit(options.MaxRate), min(options.MaxRate, manifestBatchSize))
	}
	if err := r.start(ctx); err != nil {
		return nil, err
	}
	if err := r.checkObjects(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("check objects: %w", err), r.progress.save(options.ProgressFile))
	}
	if err := r.findOrphans(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("check disks for orphans: %w", err), r.progress.save(options.ProgressFile))
	}
	report := &r.progress.Report
	report.CollectionEnabled, report.NeedsSalvage = r.template.report.CollectionEnabled, r.template.report.NeedsSalvage
	report.Pending = max(0, report.Copies-r.progress.ReferencedCopies-report.Orphans)
	sortFindings(report.Findings)
	return report, removeProgress(options.ProgressFile)
}

// start loads the stored progress, or plans a new audit.
func (r *run) start(ctx context.Context) error {
	a := &r.template
	settings, state, err := a.runQuery(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return fmt.Errorf("read settings: %w", err)
	}
	a.report.CollectionEnabled = settings.Settings.CollectionEnabled
	a.report.NeedsSalvage = settings.Settings.NeedsSalvage(state.Lineage)
	a.sweepEndsAt = computeSweepEnd(settings.Settings, time.Now())
	scope := auditScope{
		Cluster: state.Cluster, Lineage: state.Lineage, Deep: a.options.Deep, NeedsSalvage: a.report.NeedsSalvage,
	}
	if isFound, err := r.progress.load(a.options.ProgressFile, scope); isFound || err != nil {
		return err
	}
	result, _, err := a.runQuery(ctx, indexquery.Query{
		Manifests: &indexquery.ManifestsQuery{Limit: 1, MaxSplitCount: splitsPerWorker * a.options.WorkerCount},
	})
	if err != nil {
		return fmt.Errorf("divide the index into ranges: %w", err)
	}
	r.progress = newProgress(scope, result.Manifests.Splits)
	return r.progress.save(a.options.ProgressFile)
}

func (r *run) newAudit() *audit {
	part := r.template
	part.findingCounts = map[Kind]int{}
	return &part
}

// mergePart adds the results of part. removeWork removes what part has checked from r.progress.
func (r *run) mergePart(ctx context.Context, part *audit, removeWork func()) error {
	// A cancelled call looks like an unreachable node, so the counts would be wrong.
	if err := ctx.Err(); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &r.progress.Report
	report.addPart(&part.report, part.options.MaxFindings)
	maps.Copy(report.UnreachableNodes, part.nodes.describeFailures())
	r.progress.BlobCount += part.blobCount
	r.progress.ReferencedCopies += part.referencedCopies
	removeWork()
	if part.options.OnProgress != nil {
		part.options.OnProgress(report.Objects, report.Copies)
	}
	if time.Since(r.savedAt) < saveInterval {
		return nil
	}
	r.savedAt = time.Now()
	return r.progress.save(part.options.ProgressFile)
}

// runWorkers passes each worker the same channel of the sorted keys of work.
func runWorkers[Work any](
	ctx context.Context, workerCount int, work map[int]Work, runWorker func(context.Context, <-chan int) error,
) error {
	ids := make(chan int, len(work))
	for _, id := range slices.Sorted(maps.Keys(work)) {
		ids <- id
	}
	close(ids)
	workers, ctx := errgroup.WithContext(ctx)
	for range workerCount {
		workers.Go(func() error { return runWorker(ctx, ids) })
	}
	return workers.Wait()
}

func (r *run) checkObjects(ctx context.Context) error {
	ranges := maps.Clone(r.progress.ManifestRanges)
	return runWorkers(ctx, r.template.options.WorkerCount, ranges, func(ctx context.Context, ids <-chan int) error {
		for id := range ids {
			err := r.template.walkManifests(ctx, ranges[id], func(ctx context.Context, batch manifestBatch) error {
				return r.checkBatch(ctx, id, batch)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *run) checkBatch(ctx context.Context, rangeID int, batch manifestBatch) error {
	part := r.newAudit()
	if err := part.waitForRate(ctx, len(batch.manifests)); err != nil {
		return err
	}
	if err := part.checkManifestBatch(ctx, batch.manifests); err != nil {
		return err
	}
	return r.mergePart(ctx, part, func() {
		ranges := r.progress.ManifestRanges
		if ranges[rangeID] = (manifestRange{Cursor: batch.next, Until: ranges[rangeID].Until}); len(batch.next) == 0 {
			delete(ranges, rangeID)
		}
	})
}

func (r *run) findOrphans(ctx context.Context) error {
	if r.progress.PartitionRanges == nil {
		placementMap, err := r.template.index.RefreshMap(ctx)
		if err != nil {
			return err
		}
		r.progress.PartitionRanges = maps.Collect(slices.All(listPartitionRanges(placementMap, r.progress.BlobCount)))
	}
	ranges := maps.Clone(r.progress.PartitionRanges)
	return runWorkers(ctx, r.template.options.WorkerCount, ranges, func(ctx context.Context, ids <-chan int) error {
		for len(ids) > 0 {
			if err := r.scanRanges(ctx, ranges, ids); err != nil {
				return err
			}
		}
		return nil
	})
}

// scanRanges merges one part. A confirmation may take Options.CollectionTimeout, so a part with suspects goes on to
// further ranges, which share it.
func (r *run) scanRanges(ctx context.Context, ranges map[int]partitionRange, ids <-chan int) error {
	part, suspects, startTime := r.newAudit(), suspectSet{}, time.Now()
	var scannedIDs []int
	for id := range ids {
		if err := part.scanRange(ctx, ranges[id], suspects); err != nil {
			return err
		}
		if scannedIDs = append(scannedIDs, id); len(suspects) == 0 || time.Since(startTime) > maxSuspectAge {
			break
		}
	}
	if err := part.confirmOrphans(ctx, suspects); err != nil {
		return err
	}
	return r.mergePart(ctx, part, func() {
		for _, id := range scannedIDs {
			delete(r.progress.PartitionRanges, id)
		}
	})
}

// waitForRate charges rowCount rows to Options.MaxRate.
func (a *audit) waitForRate(ctx context.Context, rowCount int) (err error) {
	for ; a.limiter != nil && rowCount > 0 && err == nil; rowCount -= a.limiter.Burst() {
		err = a.limiter.WaitN(ctx, min(rowCount, a.limiter.Burst()))
	}
	return err
}
