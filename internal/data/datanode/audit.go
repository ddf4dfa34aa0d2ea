package datanode

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

const (
	// maxCheckDuration is the time after which a data node answers a call that reads the disk in part.
	maxCheckDuration = time.Second
	// maxPageLabelBytes is the size of the names and descriptors at which a page of records ends.
	maxPageLabelBytes = 2 << 20
)

// auditServer is the data node's side of fsck.
type auditServer struct{ store *blobstore.Store }

// registerAuditHandlers serves the audit methods from store.
func registerAuditHandlers(server *rpc.Server, store *blobstore.Store) {
	disk := auditServer{store: store}
	wire.MethodCheckCopies.Handle(server, disk.checkCopies)
	wire.MethodListCopies.Handle(server, disk.listCopies)
	wire.MethodListRecords.Handle(server, disk.listRecords)
	wire.MethodReadCopyName.Handle(server, disk.readCopyName)
}

func (d auditServer) checkDiskID(expected model.DiskID) error {
	if actual := d.store.GetIdentity().DiskID; actual != expected {
		return model.Errorf(model.CodeWrongCluster, "this node has disk %x, not %x", actual, expected)
	}
	return nil
}

func (d auditServer) checkCopies(
	_ context.Context, request *wire.CheckCopiesRequest,
) (*wire.CheckCopiesResponse, error) {
	if err := d.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	response, auditor, startTime := &wire.CheckCopiesResponse{}, d.store.NewAuditor(), time.Now()
	if len(request.Blobs) == 0 {
		response.Uncertainty = describeUncertainty(d.store.CheckCatalog())
	}
	for _, ref := range request.Blobs {
		switch err := auditor.CheckBlob(ref, request.Deep); model.CodeOf(err) {
		case "":
			response.States = append(response.States, wire.CopyPresent)
		case model.CodeBlobMissing:
			response.States = append(response.States, wire.CopyMissing)
		case model.CodeBlobCorrupt:
			response.States = append(response.States, wire.CopyCorrupt)
		default:
			uncertainty, state := describeUncertainty(err), wire.CopyUnknown
			if uncertainty.Kind == wire.UncertaintyReplacedLog {
				state = wire.CopyMissing
			}
			response.States = append(response.States, state)
			response.Uncertainty.RaiseTo(uncertainty)
		}
		if time.Since(startTime) > maxCheckDuration {
			break
		}
	}
	return response, nil
}

func describeUncertainty(cause error) wire.Uncertainty {
	kind := wire.UncertaintyUnavailableDevice
	switch {
	case cause == nil:
		return wire.Uncertainty{}
	case errors.Is(cause, blobstore.ErrReplacedLog):
		kind = wire.UncertaintyReplacedLog
	case errors.Is(cause, blobstore.ErrUnreadablePages):
		kind = wire.UncertaintyUnreadablePages
	}
	return wire.Uncertainty{Kind: kind, Reason: cause.Error()}
}

// listPage returns up to limit of the copies that request selects, and the position of the next one.
func (d auditServer) listPage(
	request *wire.ListCopiesRequest, limit int,
) (page []blobstore.Entry, next *wire.CopyPosition) {
	for partition := range d.selectPartitions(request.From.Partition, request.EndPartition) {
		var from model.BlobID
		if partition == request.From.Partition {
			from = request.From.ID
		}
		page = append(page, d.store.List(partition, from, limit+1-len(page))...)
		if len(page) > limit {
			return page[:limit], d.getPosition(page[limit])
		}
	}
	return page, nil
}

// selectPartitions yields at least the partitions from start to end, exclusive, that hold blobs. A range of slots may
// have two million IDs.
func (d auditServer) selectPartitions(start, end model.PartitionID) iter.Seq[model.PartitionID] {
	return func(yield func(model.PartitionID) bool) {
		for partition := start; partition < min(end, model.FirstSlotPartition); partition++ {
			if !yield(partition) {
				return
			}
		}
		if end <= model.FirstSlotPartition {
			return
		}
		for _, partition := range d.store.ListPartitions() {
			if partition.IsSlot() && start <= partition && partition < end && !yield(partition) {
				return
			}
		}
	}
}

func (d auditServer) getPosition(entry blobstore.Entry) *wire.CopyPosition {
	return &wire.CopyPosition{Partition: entry.Ref.ID.Partition(d.store.GetIdentity().PartitionCount), ID: entry.Ref.ID}
}

func (d auditServer) listCopies(_ context.Context, request *wire.ListCopiesRequest) (*wire.ListCopiesResponse, error) {
	if err := d.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	page, next := d.listPage(request, wire.MaxAuditCount)
	response := &wire.ListCopiesResponse{Next: next}
	for _, entry := range page {
		response.Blobs = append(response.Blobs, entry.Ref)
	}
	return response, nil
}

func (d auditServer) listRecords(
	_ context.Context, request *wire.ListCopiesRequest,
) (*wire.ListRecordsResponse, error) {
	if err := d.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	page, next := d.listPage(request, min(cmp.Or(int(request.Limit), wire.MaxAuditCount), wire.MaxAuditCount))
	response, labelBytes, startTime := &wire.ListRecordsResponse{Next: next}, 0, time.Now()
	for index, entry := range page {
		if index > 0 && (labelBytes >= maxPageLabelBytes || time.Since(startTime) > maxCheckDuration) {
			response.Next = d.getPosition(entry)
			break
		}
		label, err := d.store.GetLabel(entry.Ref.ID)
		switch model.CodeOf(err) {
		case "", model.CodeBlobCorrupt:
			response.Records = append(response.Records, wire.StoredRecord{
				Ref: entry.Ref, Bucket: label.Bucket, Key: label.Key, Descriptor: label.Descriptor,
				IsCorrupt: entry.Corrupt || err != nil,
			})
			labelBytes += len(label.Bucket) + len(label.Key) + len(label.Descriptor)
		case model.CodeBlobMissing: // It was deleted after the listing.
		default:
			return nil, err
		}
	}
	return response, nil
}

func (d auditServer) readCopyName(
	_ context.Context, request *wire.ReadCopyNameRequest,
) (*wire.ReadCopyNameResponse, error) {
	if err := d.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	label, err := d.store.GetLabel(request.ID)
	return &wire.ReadCopyNameResponse{Bucket: label.Bucket, Key: label.Key}, err
}

func (n *node) handleGetCollectionProgress(context.Context, *rpc.Empty) (*wire.CollectionProgress, error) {
	return new(n.reconciler.GetProgress().Collection), nil
}
