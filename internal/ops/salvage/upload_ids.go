package salvage

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// A salt joins a re-encryption only with the blobs that it has replaced, which may be collected. Every salvaged copy
// and re-encryption therefore also has the upload.id of the client's request, however many lie between them.

// originHeader is that ID in the salvaged copy of a re-encryption, whose idHeader names the re-encryption.
const originHeader = metadataPrefix + "origin"

// firstBlobHeader has, in an origin receipt, the ID of the first blob of the version that was copied back.
const firstBlobHeader = metadataPrefix + "first-blob"

// getOriginID takes a salvaged version or its linked receipt.
func getOriginID(salvaged *model.Object) string {
	return cmp.Or(findHeader(salvaged, originHeader), findHeader(salvaged, idHeader))
}

func (u *upload) getOriginID() string {
	if u.last.IsSalvageCopy {
		return cmp.Or(getOriginID(u.last.Summary), u.id)
	}
	return cmp.Or(u.last.OriginID, u.id)
}

// ReadOriginID returns seal.Descriptor.OriginID for a re-encryption of version. It is empty if an undo may have
// created version, which salvage must then return beside the upload whose blobs it shares.
func ReadOriginID(
	ctx context.Context, index *metaclient.Client, bucket *model.Bucket, version *model.Object, origin UploadOrigin,
) (string, error) {
	key := formatLinkedKey(ObjectName{Bucket: bucket.Name, Key: version.Key}, version.Version)
	switch receipt, err := findReceipt(ctx, newBucketCache(index), key); {
	case err != nil:
		return "", err
	case receipt != nil:
		return getOriginID(receipt), nil
	case version.FirstVersion == 0 && (version.Origin.IsKnown || version.IsNullVersion):
		return origin.UploadID, nil
	}
	return "", nil
}

// formatOriginKey returns the receipt of a copy back. It holds only until the next restore after point, which may
// drop the version while a late disk has its re-encryption.
func formatOriginKey(name ObjectName, originID string, point indexquery.RestorePoint) string {
	return formatReceiptKey(originPrefix, name.Bucket, name.Key, fmt.Sprint(originID, "/", point.LastID))
}

func buildOriginReceipt(name ObjectName, salvaged *model.Object, point indexquery.RestorePoint) model.Object {
	receipt := model.Object{Key: formatOriginKey(name, getOriginID(salvaged), point)}
	if len(salvaged.Blobs) > 0 {
		receipt.Attributes.Headers = []model.Pair{{Name: firstBlobHeader, Value: salvaged.Blobs[0].ID.String()}}
	}
	return receipt
}

// markUploadOfDroppedCopy marks found as dropped if the version that was copied back for its origin has been dropped.
// A salvaged version from the backup can lack its bytes, so its receipts do not prove that the content exists.
func (s *salvager) markUploadOfDroppedCopy(ctx context.Context, found *upload, name ObjectName) error {
	if found.last == nil || found.isDropped() {
		return nil
	}
	if found.belongsToSalvageBucket(name.Bucket) {
		name.Bucket = findHeader(found.last.Summary, bucketHeader)
	}
	chain := s.history.GetChain(s.interruptedRestoreCount)
	receipt, err := findReceipt(ctx, s.buckets, formatOriginKey(name, found.getOriginID(), chain[len(chain)-1]))
	if receipt == nil {
		return err
	}
	lastRecord := &found.pieces[len(found.pieces)-1].records[0]
	lastRecord.isDropped, err = hasReceipt(ctx, s.buckets, droppedPrefix+findHeader(receipt, firstBlobHeader))
	return err
}

// isSalvagedFromSameOrigin reports whether the client's upload that found holds has been copied back since the
// restore, or is among salvagedVersions without a header for which CopyBack leaves it there.
func (s *salvager) isSalvagedFromSameOrigin(
	ctx context.Context, found *upload, name ObjectName, salvagedVersions []*model.Object,
) (bool, error) {
	id, chain := found.getOriginID(), s.history.GetChain(s.interruptedRestoreCount)
	if slices.ContainsFunc(salvagedVersions, func(version *model.Object) bool {
		return version.Size == found.getSize() && uint64(version.Version) > chain[0].LastID &&
			getOriginID(version) == id && !hasObstacleHeader(version)
	}) {
		return true, nil
	}
	return hasReceipt(ctx, s.buckets, formatOriginKey(name, id, chain[len(chain)-1]))
}
