package reconcile

import (
	"context"
	"iter"
	"math"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/data/blobstore"
)

const (
	// One read of the index has at most maxScansPerRead pages and about maxRowsPerRead rows, which
	// takes a metadata node a few milliseconds.
	maxScansPerRead = 512
	maxRowsPerRead  = 8192
	minPageSize     = 8
	maxPageSize     = 2048
	// unboundedGeneration ends the range of a scan that covers the newest blobs too.
	unboundedGeneration model.Generation = math.MaxUint32
)

// scan is the comparison of a range of one partition with the index, page by page.
type scan struct {
	partition model.PartitionID
	// The blobs from from on and below the generation until remain to be compared.
	from  model.BlobID
	until model.Generation
	// isProbing means that the blobs before from are compared by their digest. If it differs, the
	// scan starts again at the beginning of the partition.
	isProbing bool
	// includesOtherNodes makes each page name the nodes that are not holders, as further sources.
	includesOtherNodes bool
	pageSize           int
}

// comparison is the outcome of one page of a scan.
type comparison struct {
	page *indexquery.PartitionPage
	// owner is this node's entry in the partition's record, or nil.
	owner *ring.Owner
	// missing are in the index, and are absent or corrupt on the disk.
	missing []model.BlobRef
	// isDropDeferred means that the node is no holder, and keeps the indexed blobs because canDrop is false.
	isDropDeferred bool
	// next is where the scan continues, or nil if it is complete.
	next *model.BlobID
}

// newScan returns a scan whose first page is expected to cover its whole range.
func (r *Reconciler) newScan(partition model.PartitionID, from, until model.Generation, isProbing bool) scan {
	created := scan{
		partition: partition, from: model.FirstBlobID(from), until: until,
		isProbing: isProbing && from > 0, pageSize: minPageSize,
	}
	for range r.listStored(partition, created.from, model.FirstBlobID(until)) {
		created.pageSize++
		if created.pageSize == maxPageSize {
			break
		}
	}
	return created
}

// advance moves the scan past a page that it has dealt with.
func (s *scan) advance(next model.BlobID) {
	s.from, s.pageSize = next, min(4*s.pageSize, maxPageSize)
}

// listStored yields the partition's stored blobs from from on and before end.
func (r *Reconciler) listStored(partition model.PartitionID, from, end model.BlobID) iter.Seq[blobstore.Entry] {
	return func(yield func(blobstore.Entry) bool) {
		for count := 1; ; count = min(4*count, maxPageSize) {
			entries := r.Store.List(partition, from, count+1)
			for _, entry := range entries[:min(count, len(entries))] {
				if entry.Ref.ID.Compare(end) >= 0 || !yield(entry) {
					return
				}
			}
			if len(entries) <= count {
				return
			}
			from = entries[count].Ref.ID
		}
	}
}

// compareScans reads the next page of each scan from one view, and deletes the garbage in it.
func (r *Reconciler) compareScans(ctx context.Context, scans []*scan) (*view, []comparison, error) {
	queries := make([]indexquery.Query, len(scans))
	var probed []model.PartitionID
	for index, s := range scans {
		queries[index].Partition = &indexquery.PartitionQuery{
			Partition: s.partition, From: s.from, Limit: s.pageSize, IncludeDigest: s.isProbing,
			IncludeOtherNodes: s.includesOtherNodes,
		}
		if s.isProbing {
			probed = append(probed, s.partition)
		}
	}
	if len(probed) > 0 {
		// Blobs that were purged in the current generation would make the digests differ.
		slices.Sort(probed)
		deletions := &indexquery.DeletionsQuery{
			Generation: r.state.Generation, Partitions: slices.Compact(probed), Limit: maxRowsPerRead,
		}
		queries = append(queries, indexquery.Query{Deletions: deletions})
	}
	v, err := r.readView(ctx, queries)
	if err == nil && len(probed) > 0 {
		err = r.deletePurgedBlobs(v, v.results[len(scans)].Deletions.Blobs)
	}
	comparisons := make([]comparison, len(scans))
	for index := 0; index < len(scans) && err == nil; index++ {
		comparisons[index], err = r.comparePage(v, scans[index], v.results[index].Partition)
	}
	return v, comparisons, err
}

func (r *Reconciler) comparePage(v *view, s *scan, page *indexquery.PartitionPage) (comparison, error) {
	r.metrics.listedRows.Add(float64(len(page.Blobs)))
	result := comparison{page: page, owner: page.Record.FindOwner(r.assignment.Node.ID)}
	if r.canDrop(page) {
		if r.hasBlobs(s.partition, v.state.Floor, s.until) {
			result.next = page.Next
		}
		return result, r.deleteMovedBlobs(v, page)
	}
	result.isDropDeferred = !isHolder(page, &r.assignment.Node)
	if s.isProbing {
		s.isProbing = false
		if page.DigestBefore != r.Store.ComputeDigestBelow(s.partition, s.from.GetGeneration()) {
			r.metrics.digestMismatches.Inc()
			result.next = &model.BlobID{}
			return result, nil
		}
	}
	end := model.FirstBlobID(s.until)
	if page.Next != nil && page.Next.Compare(end) < 0 {
		end, result.next = *page.Next, page.Next
	}
	indexedCount, _ := slices.BinarySearchFunc(page.Blobs, end, func(ref model.BlobRef, id model.BlobID) int {
		return ref.ID.Compare(id)
	})
	var unindexed []model.BlobID
	result.missing, unindexed = diffBlobs(page.Blobs[:indexedCount], r.listStored(s.partition, s.from, end))
	return result, r.deleteBlobs(v, unindexed, reasonOrphan)
}

// canDrop reports whether the node may delete indexed blobs of the page's partition (I5). The holders had
// N copies when the node was released, but may have lost all of them since.
func (r *Reconciler) canDrop(page *indexquery.PartitionPage) bool {
	return !isHolder(page, &r.assignment.Node) && !r.Clock().Before(r.earliestDropAt) && !page.IsGroupAtRisk &&
		(page.HasAllCopies() || r.areStoredBlobsConfirmed(page))
}

// deleteMovedBlobs requires canDrop. A blob that page lists needs no floor: it has been
// committed, so the partition's holders have it (I1, I3), and it cannot be committed again (I2).
func (r *Reconciler) deleteMovedBlobs(v *view, page *indexquery.PartitionPage) error {
	_, ids := diffBlobs(nil, r.listStored(page.Record.ID, model.BlobID{}, model.FirstBlobID(v.state.Floor)))
	for _, ref := range page.Blobs {
		if ref.ID.GetGeneration() >= v.state.Floor {
			ids = append(ids, ref.ID)
		}
	}
	return r.deleteBlobsBelow(v, ids, unboundedGeneration, reasonMoved)
}

// isHolder reports whether the node must keep the partition's blobs. It also matches by disk,
// because a node that was forgotten and registers again has a new ID. A partition without owners
// says nothing about who holds it.
func isHolder(page *indexquery.PartitionPage, node *ring.Node) bool {
	return len(page.Record.Owners) == 0 || page.Record.IsHolder(node.ID) ||
		slices.ContainsFunc(page.Holders, func(holder *ring.Node) bool { return holder.Disk == node.Disk })
}

// diffBlobs compares the same range of the index and of the disk, both in ID order. It returns the
// indexed blobs that have no intact copy, and the stored blobs that are not indexed.
func diffBlobs(
	indexed []model.BlobRef, stored iter.Seq[blobstore.Entry],
) (missing []model.BlobRef, unindexed []model.BlobID) {
	for entry := range stored {
		for len(indexed) > 0 && indexed[0].ID.Compare(entry.Ref.ID) < 0 {
			missing, indexed = append(missing, indexed[0]), indexed[1:]
		}
		if len(indexed) == 0 || indexed[0].ID != entry.Ref.ID {
			unindexed = append(unindexed, entry.Ref.ID)
			continue
		}
		if entry.Corrupt || entry.Ref != indexed[0] {
			missing = append(missing, indexed[0])
		}
		indexed = indexed[1:]
	}
	return append(missing, indexed...), unindexed
}
