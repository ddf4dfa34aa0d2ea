package datanode

import (
	"context"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

// maxCheckDuration is the time after which a data node answers a CheckCopies call in part.
const maxCheckDuration = time.Second

// auditServer is the data node's side of fsck.
type auditServer struct{ store *blobstore.Store }

// registerAuditHandlers serves the audit methods from store.
func registerAuditHandlers(server *rpc.Server, store *blobstore.Store) {
	disk := auditServer{store: store}
	wire.MethodCheckCopies.Handle(server, disk.checkCopies)
	wire.MethodListCopies.Handle(server, disk.listCopies)
	wire.MethodReadCopyName.Handle(server, disk.readCopyName)
}

func (d auditServer) checkDiskID(expected model.DiskID) error {
	if actual := d.store.Identity().DiskID; actual != expected {
		return model.Errorf(model.CodeWrongCluster, "this node has disk %x, not %x", actual, expected)
	}
	return nil
}

func (d auditServer) checkCopies(_ context.Context, request *wire.CheckCopiesRequest) (*wire.CheckCopiesResponse, error) {
	if err := d.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	response, auditor, startTime := &wire.CheckCopiesResponse{}, d.store.NewAuditor(), time.Now()
	for _, ref := range request.Blobs {
		switch err := auditor.CheckBlob(ref, request.Deep); model.CodeOf(err) {
		case "":
			response.States = append(response.States, wire.CopyPresent)
		case model.CodeBlobMissing:
			response.States = append(response.States, wire.CopyMissing)
		case model.CodeBlobCorrupt:
			response.States = append(response.States, wire.CopyCorrupt)
		default:
			return nil, err
		}
		if time.Since(startTime) > maxCheckDuration {
			break
		}
	}
	return response, nil
}

func (d auditServer) listCopies(_ context.Context, request *wire.ListCopiesRequest) (*wire.ListCopiesResponse, error) {
	if err := d.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	response := &wire.ListCopiesResponse{}
	for position := request.From; position.Partition < min(request.EndPartition, model.MaxPartitionCount); position = (wire.CopyPosition{Partition: position.Partition + 1}) {
		for _, entry := range d.store.List(position.Partition, position.ID, wire.MaxAuditCount+1-len(response.Blobs)) {
			if len(response.Blobs) == wire.MaxAuditCount {
				response.Next = &wire.CopyPosition{Partition: position.Partition, ID: entry.Ref.ID}
				return response, nil
			}
			response.Blobs = append(response.Blobs, entry.Ref)
		}
	}
	return response, nil
}

func (d auditServer) readCopyName(_ context.Context, request *wire.ReadCopyNameRequest) (*wire.ReadCopyNameResponse, error) {
	if err := d.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	bucket, key, err := d.store.GetName(request.ID)
	return &wire.ReadCopyNameResponse{Bucket: bucket, Key: key}, err
}
