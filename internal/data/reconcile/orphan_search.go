package reconcile

import (
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// The checkpoint of a disk that joined after a restore under release 0.3.0 equals that of a disk that an earlier
// release took through the restore, so inferNeedsSalvage flags both. The flag protects only blobs that the index
// lacks. A disk without FormerNumbering therefore compares its earlier blobs with the index once the restore is
// finished, and clears the flag if the index has all of them.

// orphanSearchRetryDelay follows a page with an orphan, which may belong to a write that is not committed yet.
const orphanSearchRetryDelay = time.Minute

// orphanSearch is the position of that comparison. The index has every stored blob before it.
type orphanSearch struct {
	partition model.PartitionID
	from      model.BlobID
	retryAt   time.Time
}

func (r *Reconciler) getOrphanSearchDueTime() time.Time {
	// An unfinished restore may still drop versions, and salvage exports their remaining blobs.
	if !r.checkpoint.NeedsSalvage || r.checkpoint.FormerNumbering != (wire.NodeNumbering{}) ||
		r.checkpoint.EarlierLineageEnd == 0 || r.settings.NeedsSalvage(r.state.Lineage) {
		return dueNever
	}
	return r.collection.orphanSearch.retryAt
}

// searchForOrphans compares one page of the blobs below EarlierLineageEnd with the index.
func (r *Reconciler) searchForOrphans(ctx context.Context) error {
	search, partitions := &r.collection.orphanSearch, r.Store.ListPartitions()
	slices.Sort(partitions)
	index, _ := slices.BinarySearch(partitions, search.partition)
	if index < len(partitions) && partitions[index] != search.partition {
		*search = orphanSearch{partition: partitions[index]}
	}
	query := &indexquery.PartitionQuery{Partition: search.partition, From: search.from, Limit: maxPageSize}
	v, err := r.readView(ctx, []indexquery.Query{{Partition: query}})
	if err != nil {
		return err
	}
	page, end := v.results[0].Partition, model.FirstBlobID(r.checkpoint.EarlierLineageEnd)
	hasNextPage := page.Next != nil && page.Next.Compare(end) < 0
	if hasNextPage {
		end = *page.Next
	}
	_, orphans := diffBlobs(page.Blobs, r.listStored(search.partition, search.from, end))
	switch {
	case len(orphans) > 0:
		search.retryAt = r.Clock().Add(orphanSearchRetryDelay)
	case hasNextPage:
		search.from = end
	case index+1 < len(partitions):
		*search = orphanSearch{partition: partitions[index+1]}
	default:
		r.Logger.Info("the index has every blob that may precede the last restore; this disk needs no salvage")
		r.checkpoint.NeedsSalvage = false
	}
	return nil
}
