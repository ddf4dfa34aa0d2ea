package reconcile

import (
	"cmp"
	"context"
	"slices"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/data/blobstore"
)

// partitionPages has the holders of some partitions and slots, and none of their blobs.
type partitionPages map[model.PartitionID]*indexquery.PartitionPage

// readPartitions returns the pages of ids, which may repeat, and the epoch at which it has read them.
func (r *Reconciler) readPartitions(
	ctx context.Context, ids []model.PartitionID, includesOtherNodes bool,
) (partitionPages, model.Epoch, error) {
	var queries []indexquery.Query
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		query := &indexquery.PartitionQuery{Partition: id, IncludeOtherNodes: includesOtherNodes}
		queries = append(queries, indexquery.Query{Partition: query})
	}
	v, err := r.readView(ctx, queries)
	if err != nil {
		return nil, 0, err
	}
	pages := make(partitionPages, len(queries))
	for _, result := range v.results {
		pages[result.Partition.Record.ID] = result.Partition
	}
	return pages, v.state.Epoch, nil
}

// listSlots returns the slots of a group that has the code.
func listSlots(group model.GroupID, code model.StripeCode) (slots []model.PartitionID) {
	for slot := range code.GetSlotCount() {
		slots = append(slots, group.GetSlotPartition(slot))
	}
	return slots
}

func (r *Reconciler) getPartitionID(id model.BlobID) model.PartitionID {
	return id.Partition(r.assignment.Header.PartitionCount)
}

// newRead returns a pull into a buffer of bufferSize bytes. This node is a source like any other.
func (r *Reconciler) newRead(ref model.BlobRef, bufferSize uint32, page *indexquery.PartitionPage) *pull {
	sources, equalCount := listSources(page, 0)
	sources, equalCount = preferLocalSources(&page.Record, sources, equalCount, r.Zone)
	return &pull{ref: ref, sources: sources, equalCount: equalCount, destination: buffer.Get(int(bufferSize))}
}

// acceptRead copies a fetched blob to the pull's destination, unless it differs from what the index describes.
func (p *pull) acceptRead(blob *blobstore.Blob, source *ring.Node) {
	if crc := model.ComputeCRC(blob.Data); crc != p.ref.CRC {
		p.err = model.Errorf(model.CodeBlobCorrupt, "%s has sent the CRC %08x, expected %08x", source.Name, crc,
			p.ref.CRC)
		return
	}
	copy(p.destination.Bytes, blob.Data)
	p.isStored, p.err = true, nil
	p.label = stripecode.Label{Bucket: blob.Bucket, Key: blob.Key, Descriptor: blob.Descriptor}
}

// getContent returns the bytes of a read, or nil if it has failed.
func (p *pull) getContent() []byte {
	if p == nil || !p.isStored {
		return nil
	}
	return p.destination.Bytes[:p.ref.Size]
}

// getFailure returns the error of a pull that has asked all its sources without success.
func (p *pull) getFailure() error {
	return cmp.Or(p.err, errMissingEverywhere)
}
