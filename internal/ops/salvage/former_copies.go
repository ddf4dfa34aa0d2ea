package salvage

import (
	"context"
	"errors"
	"fmt"

	"photostore/internal/cluster/metaclient"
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
	descriptor, err := readDescriptor(ctx, c.index, version.Blobs[len(version.Blobs)-1].ID)
	if descriptor == nil || !descriptor.IsSalvageCopy || descriptor.Summary == nil ||
		!hadPublicACL(descriptor.Summary) {
		return false, err
	}
	isOtherVersion, err := hasReceipt(ctx, c.buckets, formatCopiedKey(name, descriptor.Summary))
	return !isOtherVersion && err == nil, err
}

// UploadOrigin is seal.Descriptor.ReplacedSalt and seal.Descriptor.ReplacedSalvageID.
type UploadOrigin struct {
	Salt      []byte
	SalvageID string
	// UploadID is the salvage ID of the client's request that stored the content, or empty. See ReadOriginID.
	UploadID string
}

func getReplacedOrigin(descriptor *seal.Descriptor) UploadOrigin {
	return UploadOrigin{
		Salt: descriptor.ReplacedSalt, SalvageID: descriptor.ReplacedSalvageID, UploadID: descriptor.OriginID,
	}
}

// ReadUploadOrigin returns the origin for a re-encryption of version. Every re-encryption names the
// client's upload, because the ones between them may be collected or on other disks.
func ReadUploadOrigin(ctx context.Context, index *metaclient.Client, version *model.Object) (UploadOrigin, error) {
	first := version.Seals.GetSeal(0)
	if first.IsZero() {
		return UploadOrigin{}, nil
	}
	descriptor, err := readDescriptor(ctx, index, version.Blobs[len(version.Blobs)-1].ID)
	if descriptor != nil && descriptor.ResealedVersion != 0 {
		return getReplacedOrigin(descriptor), nil
	}
	origin := UploadOrigin{Salt: first.Salt[:]}
	if descriptor != nil && descriptor.IsSalvageCopy && descriptor.Summary != nil {
		origin.SalvageID = findHeader(descriptor.Summary, idHeader)
	} else if descriptor != nil {
		origin.UploadID = fmt.Sprintf("%016x", descriptor.Transfer)
	}
	return origin, err
}

// readDescriptor returns nil for a blob of format 1.
func readDescriptor(ctx context.Context, index *metaclient.Client, id model.BlobID) (*seal.Descriptor, error) {
	placementMap, err := index.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	keys, _, err := readDataKeys(ctx, index)
	if err != nil {
		return nil, err
	}
	return readDescriptorFromHolders(ctx, index, placementMap, keys, id)
}

func readDescriptorFromHolders(
	ctx context.Context, index *metaclient.Client, placementMap *ring.Map, keys map[model.DataKeyID]*model.DataKey,
	id model.BlobID,
) (*seal.Descriptor, error) {
	partition := placementMap.LocateBlob(id)
	failures := fmt.Errorf("no data node has returned the descriptor of blob %s", id)
	for _, holder := range partition.ListHolders() {
		node := placementMap.GetNode(holder)
		if !node.IsRunning() {
			continue
		}
		stored, err := readRecord(ctx, index, node, wire.CopyPosition{Partition: partition.ID, ID: id})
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

func readRecord(
	ctx context.Context, index *metaclient.Client, node *ring.Node, position wire.CopyPosition,
) (wire.StoredRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &wire.ListCopiesRequest{
		DiskID: node.Disk, From: position, EndPartition: position.Partition + 1, Limit: 1,
	}
	page, err := wire.MethodListRecords.Call(ctx, index.GetTransport(), node.Address, request)
	if err != nil {
		return wire.StoredRecord{}, err
	}
	if len(page.Records) == 0 || page.Records[0].Ref.ID != position.ID {
		return wire.StoredRecord{}, errors.New("the disk has no copy")
	}
	return page.Records[0], nil
}
