package fsck

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

const (
	// A range of partitions has about rowsPerRange blobs of objects, and is at most 1/minRangeCount
	// of the ring, which bounds the rows of deleted objects that the first pass did not count.
	rowsPerRange  = 100_000
	minRangeCount = 64
	// partitionGroupSize and partitionPageSize bound the rows in one answer of the index.
	partitionGroupSize = 64
	partitionPageSize  = 1000
	// maxSuspects bounds the blobs of one worker that wait for their confirmation as orphans.
	maxSuspects = 250_000
	// collectionGenerations is the number of generations that the data nodes get to delete a copy
	// after it passes the floor or leaves the index. They act once a generation is over.
	collectionGenerations = 2
	recheckInterval       = time.Second
)

// partitionRange is the partitions from start, inclusive, to end, exclusive.
type partitionRange struct{ Start, End model.PartitionID }

func getSlotRange(group model.GroupID) partitionRange {
	return partitionRange{Start: group.GetSlotPartition(0), End: (group + 1).GetSlotPartition(0)}
}

// suspectSet holds blobs with the nodes that should have deleted their copies.
type suspectSet map[model.BlobID]*blobCopies

// listPartitionRanges divides the partitions and the slots of a cluster whose objects have blobCount blobs.
func listPartitionRanges(placementMap *ring.Map, blobCount int64) []partitionRange {
	partitionCount := int64(placementMap.GetPartitionCount())
	rangeSize := max(1, min(partitionCount/minRangeCount, rowsPerRange*partitionCount/max(1, blobCount)))
	var ranges []partitionRange
	for start := int64(0); start < partitionCount; start += rangeSize {
		ranges = append(ranges, partitionRange{
			Start: model.PartitionID(start), End: model.PartitionID(min(start+rangeSize, partitionCount)),
		})
	}
	for group := range placementMap.Groups() {
		ranges = append(ranges, getSlotRange(group.ID))
	}
	// A restored map may lack groups whose fragments the disks hold.
	firstUnknown := model.GroupID(placementMap.GetGroupCount())
	return append(ranges, partitionRange{Start: firstUnknown.GetSlotPartition(0), End: endOfSlots})
}

// scanRange compares what every node stores in a range of partitions with the index's blob rows.
func (a *audit) scanRange(ctx context.Context, partitions partitionRange, suspects suspectSet) error {
	placementMap, err := a.index.RefreshMap(ctx)
	if err != nil {
		return err
	}
	_, state, err := a.runQuery(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return err
	}
	rows, err := a.readRows(ctx, placementMap, partitions)
	if err != nil {
		return err
	}
	if err := a.waitForRate(ctx, len(rows)); err != nil {
		return err
	}
	var mutex sync.Mutex
	addPage := func(node model.NodeID, page []model.BlobRef) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, ref := range page {
			if !ref.ID.IsOfRecoveryLog() {
				a.report.Copies++
			}
			_, isIndexed := rows[ref.ID]
			if a.isDue(ref.ID, isIndexed, placementMap.LocateBlob(ref.ID).IsHolder(node), state.Floor) {
				if suspects[ref.ID] == nil {
					suspects[ref.ID] = &blobCopies{ref: ref}
				}
				suspects[ref.ID].nodes = append(suspects[ref.ID].nodes, node)
			}
		}
		if len(suspects) < maxSuspects {
			return nil
		}
		return a.confirmOrphans(ctx, suspects)
	}
	var listings errgroup.Group
	for node := range placementMap.Nodes() {
		// A retired node may be switched off with whatever it still holds.
		if node.State != ring.NodeRetired {
			listings.Go(func() error {
				return a.nodes.listCopies(ctx, node, partitions, func(page []model.BlobRef) error {
					return addPage(node.ID, page)
				})
			})
		}
	}
	return listings.Wait()
}

// isDue reports whether a node's copy of a blob should not be there. The generations of a lost lineage
// say nothing about a blob's age. While collection is off, an indexed blob may be on any node.
func (a *audit) isDue(id model.BlobID, isIndexed, isHolder bool, floor model.Generation) bool {
	if a.report.NeedsSalvage {
		return !isIndexed
	}
	isGarbage := !isIndexed || (!isHolder && a.report.CollectionEnabled)
	return isGarbage && uint64(id.GetGeneration())+collectionGenerations < uint64(floor)
}

// readRows returns the blobs of a range of partitions that are staged, live or pending deletion.
func (a *audit) readRows(
	ctx context.Context, placementMap *ring.Map, partitions partitionRange,
) (map[model.BlobID]struct{}, error) {
	var queries []indexquery.Query
	for id := partitions.Start; id < partitions.End && placementMap.HasPartition(id); id++ {
		queries = append(queries, indexquery.Query{
			Partition: &indexquery.PartitionQuery{Partition: id, Limit: partitionPageSize},
		})
	}
	rows := map[model.BlobID]struct{}{}
	for len(queries) > 0 {
		var unfinished []indexquery.Query
		err := a.runQueries(ctx, queries, partitionGroupSize, func(index int, result *indexquery.QueryResult) error {
			if result.Error != nil {
				return result.Error
			}
			for _, ref := range result.Partition.Blobs {
				rows[ref.ID] = struct{}{}
			}
			if next := result.Partition.Next; next != nil {
				unfinished = append(unfinished, indexquery.Query{
					Partition: &indexquery.PartitionQuery{
						Partition: queries[index].Partition.Partition, From: *next, Limit: partitionPageSize,
					},
				})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		queries = unfinished
	}
	return rows, nil
}

// computeSweepEnd returns when the data nodes have swept the garbage from the time in which collection was off.
// They spread that over half a generation.
func computeSweepEnd(settings *model.Settings, now time.Time) time.Time {
	resumedAt := time.UnixMilli(min(settings.CollectionResumedAt, now.UnixMilli()))
	if !settings.CollectionEnabled {
		return resumedAt
	}
	return resumedAt.Add(settings.GCGrace / model.GenerationsPerGrace)
}

// confirmOrphans records the suspects that are neither committed nor collected within CollectionTimeout, and empties
// the set. It waits longer for a node whose collection is behind.
func (a *audit) confirmOrphans(ctx context.Context, suspects suspectSet) error {
	if len(suspects) == 0 {
		return nil
	}
	defer clear(suspects)
	placementMap, err := a.index.RefreshMap(ctx)
	if err != nil {
		return err
	}
	_, state, err := a.runQuery(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return err
	}
	if err := a.dropRecentlyPurged(ctx, placementMap, state, suspects); err != nil {
		return err
	}
	collectors := a.newCollectorMonitor(placementMap, state)
	deadline := time.Now().Add(max(0, time.Until(a.sweepEndsAt)) + a.options.CollectionTimeout)
	for len(suspects) > 0 {
		isLastRound := !time.Now().Before(deadline)
		if isLastRound && collectors.isAnyCatchingUp(ctx, suspects) {
			deadline, isLastRound = time.Now().Add(min(recheckInterval, a.options.CollectionTimeout)), false
		}
		if err := a.recheckSuspects(ctx, placementMap, suspects); err != nil {
			return err
		}
		if isLastRound || len(suspects) == 0 {
			break
		}
		if err := wait.Sleep(ctx, min(recheckInterval, time.Until(deadline))); err != nil {
			return err
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(suspects), model.BlobID.Compare) {
		blob := suspects[id]
		a.report.Orphans += int64(len(blob.nodes))
		if a.reserveFinding(KindOrphan) {
			bucket, key := a.nodes.readName(ctx, placementMap, blob)
			a.report.Findings = append(a.report.Findings, Finding{
				Kind: KindOrphan, Bucket: bucket, Key: key, Blob: id.String(),
				Nodes: getNodeNames(placementMap, blob.nodes),
			})
		}
	}
	return nil
}

// dropRecentlyPurged removes the suspects that left the index within the last collectionGenerations.
func (a *audit) dropRecentlyPurged(
	ctx context.Context, placementMap *ring.Map, state indexquery.State, suspects suspectSet,
) error {
	var partitions []model.PartitionID
	for id := range suspects {
		partitions = append(partitions, id.Partition(placementMap.GetPartitionCount()))
	}
	slices.Sort(partitions)
	partitions = slices.Compact(partitions)
	firstGeneration := state.Generation - min(state.Generation, collectionGenerations)
	for generation := firstGeneration; generation <= state.Generation; generation++ {
		for after := (*model.BlobID)(nil); ; {
			result, _, err := a.runQuery(ctx, indexquery.Query{
				Deletions: &indexquery.DeletionsQuery{
					Generation: generation, Partitions: partitions, After: after, Limit: wire.MaxAuditCount,
				},
			})
			if err != nil {
				return err
			}
			purged := result.Deletions.Blobs
			for _, id := range purged {
				delete(suspects, id)
			}
			if !result.Deletions.IsTruncated {
				break
			}
			after = &purged[len(purged)-1]
		}
	}
	return nil
}

// recheckSuspects drops the copies that are gone, and those that the index accounts for by now.
func (a *audit) recheckSuspects(ctx context.Context, placementMap *ring.Map, suspects suspectSet) error {
	blobs := slices.Collect(maps.Values(suspects))
	a.nodes.checkCopies(ctx, placementMap, blobs, false)
	queries := make([]indexquery.Query, len(blobs))
	for index, blob := range blobs {
		queries[index].Partition = &indexquery.PartitionQuery{
			Partition: blob.ref.ID.Partition(placementMap.GetPartitionCount()), From: blob.ref.ID, Limit: 1,
		}
	}
	return a.runQueries(ctx, queries, lookupGroupSize, func(index int, result *indexquery.QueryResult) error {
		if result.Error != nil {
			return result.Error
		}
		blob, page := blobs[index], result.Partition
		blob.nodes = blob.selectNodes(isStored)
		if len(page.Blobs) > 0 && page.Blobs[0].ID == blob.ref.ID {
			blob.nodes = slices.DeleteFunc(blob.nodes, func(node model.NodeID) bool {
				return page.Record.IsHolder(node) || !a.report.CollectionEnabled ||
					page.IsGroupAtRisk || !page.HasAllCopies()
			})
		}
		if len(blob.nodes) == 0 {
			delete(suspects, blob.ref.ID)
		}
		return nil
	})
}
