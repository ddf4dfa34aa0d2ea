package salvage

import (
	"context"
	"errors"
	"fmt"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

// isCopyOfPublicUpload reports whether a copy back has created version from an upload with a public ACL.
// Clients can copy or write aclHeader, so the version's own metadata does not show that.
func (c *copier) isCopyOfPublicUpload(ctx context.Context, name ObjectName, version *model.Object) (bool, error) {
	linked, err := findReceipt(ctx, c.buckets, formatLinkedKey(name, version.Version))
	if linked != nil || err != nil || len(version.Blobs) == 0 {
		return linked != nil && hadPublicACL(linked), err
	}
	// Release 0.3.0 wrote neither receipt, but only salvage writes blobs with IsSalvageCopy.
	descriptor, err := c.readDescriptor(ctx, version.Blobs[len(version.Blobs)-1].ID)
	if descriptor == nil || !descriptor.IsSalvageCopy || descriptor.Summary == nil ||
		!hadPublicACL(descriptor.Summary) {
		return false, err
	}
	isOtherVersion, err := hasReceipt(ctx, c.buckets, formatCopiedKey(name, descriptor.Summary))
	return !isOtherVersion && err == nil, err
}

// readDescriptor returns nil for a blob of format 1.
func (c *copier) readDescriptor(ctx context.Context, id model.BlobID) (*seal.Descriptor, error) {
	placementMap, err := c.index.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	keys, _, err := readDataKeys(ctx, c.index)
	if err != nil {
		return nil, err
	}
	partition := placementMap.LocateBlob(id)
	failures := fmt.Errorf("no data node has returned the descriptor of blob %s", id)
	for _, holder := range partition.ListHolders() {
		node := placementMap.GetNode(holder)
		stored, err := c.readRecord(ctx, node, wire.CopyPosition{Partition: partition.ID, ID: id})
		var opened *piece
		if err == nil {
			opened, err = openRecord(record{StoredRecord: stored}, keys)
		}
		if err == nil {
			return opened.descriptor, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", node.Name, err))
	}
	return nil, failures
}

func (c *copier) readRecord(
	ctx context.Context, node *ring.Node, position wire.CopyPosition,
) (wire.StoredRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &wire.ListCopiesRequest{DiskID: node.Disk, From: position, EndPartition: position.Partition + 1}
	page, err := wire.MethodListRecords.Call(ctx, c.index.GetTransport(), node.Address, request)
	if err != nil {
		return wire.StoredRecord{}, err
	}
	if len(page.Records) == 0 || page.Records[0].Ref.ID != position.ID {
		return wire.StoredRecord{}, errors.New("the disk has no copy")
	}
	return page.Records[0], nil
}
