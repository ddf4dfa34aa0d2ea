package salvage

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// A receipt is an empty object that tells a later run, such as one for a disk that returns late, what an
// earlier run has done. Its key is a hash or a blob ID, so it does not keep the name of a deleted object.
const (
	receiptBucketName = model.InternalBucketPrefix + "salvage-receipts"
	// salvagedPrefix marks an upload that is not salvaged again, even if its copy has been deleted since.
	salvagedPrefix = "salvaged/"
	// copiedPrefix marks an upload that CopyBack has linked. Concurrent runs can salvage it a second time.
	copiedPrefix = "copied/"
	// originPrefix marks the getOriginID of such an upload.
	originPrefix = "origin/"
	// linkedPrefix marks a version that CopyBack has created, and has the IDs, times, ACL and If-Match of its upload.
	linkedPrefix = "linked/"
	// publishedPrefix marks a version that got its public ACL back. A client may have made it private since.
	publishedPrefix = "published/"
	// recreatedPrefix marks a bucket that CopyBack has created. If it is missing later, a client has deleted it.
	recreatedPrefix = "recreated/"
	// droppedPrefix marks each blob of a version that left the index because no disk showed one of them.
	droppedPrefix = "dropped/"

	// commandsPerCommit keeps one call within the metadata client's queue and timeout.
	commandsPerCommit = 2000
)

func formatReceiptKey(prefix, bucket, key, id string) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q%q%q", bucket, key, id))
	return prefix + hex.EncodeToString(hash[:16])
}

func writeReceipts(ctx context.Context, buckets *bucketCache, keys []string) error {
	receipts := make([]model.Object, len(keys))
	for index, key := range keys {
		receipts[index].Key = key
	}
	return storeReceipts(ctx, buckets, receipts)
}

// storeReceipts takes objects that have only a key and attributes.
func storeReceipts(ctx context.Context, buckets *bucketCache, receipts []model.Object) error {
	bucket, err := buckets.ensureOwnBucket(ctx, model.Bucket{Name: receiptBucketName})
	if err != nil {
		return err
	}
	commands := make([]indexcmd.Command, len(receipts))
	for index, receipt := range receipts {
		receipt.MD5 = md5.Sum(nil)
		commands[index].PutObject = &indexcmd.PutObject{Bucket: bucket.ID, Object: receipt}
	}
	return commitCommands(ctx, buckets.index, commands)
}

// commitCommands returns the first error of any command.
func commitCommands(ctx context.Context, index *metaclient.Client, commands []indexcmd.Command) error {
	for group := range slices.Chunk(commands, commandsPerCommit) {
		results, err := index.CommitAll(ctx, group)
		if err != nil {
			return err
		}
		for _, result := range results {
			if result.Error != nil {
				return result.Error
			}
		}
	}
	return nil
}

// listReceiptKeys returns the receipts of which each shows that found has been salvaged: its own, and for an
// upload of several blobs that of the whole. An object gets both, so that its blobs never become fragments.
func (s *salvager) listReceiptKeys(found *upload, bucket, key string) (keys []string) {
	ids, first := []string{found.id}, found.pieces[0]
	if first.hasSiblings() {
		ids = append(ids, formatOrigin(first.descriptor))
	}
	// The dropped version may be the copy for which an earlier run has left its receipt.
	suffixes := []string{found.formatDropID(s.report.Lineage), fmt.Sprint(s.report.Lineage)}
	for index, id := range ids {
		if found.isDropped() {
			id += "/" + suffixes[index]
		}
		keys = append(keys, formatReceiptKey(salvagedPrefix, bucket, key, id))
	}
	return keys
}

// formatCopiedKey returns the key of the receipt for a salvaged upload. One that was dropped is copied again.
func formatCopiedKey(name ObjectName, upload *model.Object) string {
	return formatReceiptKey(copiedPrefix, name.Bucket, name.Key, formatUploadIdentity(upload))
}

func formatLinkedKey(name ObjectName, version model.VersionID) string {
	return formatReceiptKey(linkedPrefix, name.Bucket, name.Key, fmt.Sprint(version))
}

// buildLinkedReceipt returns the receipt for the version that upload has become.
func buildLinkedReceipt(name ObjectName, version model.VersionID, upload *model.Object) model.Object {
	headers := slices.DeleteFunc(slices.Clone(upload.Attributes.Headers), func(header model.Pair) bool {
		return !slices.Contains([]string{
			idHeader, originHeader, writtenAtHeader, overdueHeader, generationHeader, aclHeader, ifMatchHeader,
		}, header.Name)
	})
	return model.Object{Key: formatLinkedKey(name, version), Attributes: model.Attributes{Headers: headers}}
}

// findReceipt returns nil if key does not exist.
func findReceipt(ctx context.Context, buckets *bucketCache, key string) (*model.Object, error) {
	// The cache would hide that another run has created the bucket.
	lookups := []indexquery.ResolveQuery{{Bucket: receiptBucketName, Key: key}}
	receipts, err := indexread.ResolveVersions(ctx, buckets.index, lookups)
	if err != nil {
		return nil, err
	}
	return receipts[0], nil
}

// hasReceipt reports whether any of keys exists.
func hasReceipt(ctx context.Context, buckets *bucketCache, keys ...string) (bool, error) {
	for _, key := range keys {
		if receipt, err := findReceipt(ctx, buckets, key); receipt != nil || err != nil {
			return receipt != nil, err
		}
	}
	return false, nil
}

func (s *salvager) markDroppedBlobs(ctx context.Context, records *recordTable) error {
	bucket, err := s.buckets.findBucket(ctx, receiptBucketName)
	if bucket == nil {
		return err
	}
	return indexread.WalkKeys(ctx, s.index, bucket.ID, droppedPrefix, func(receipts []indexread.KeyHistory) error {
		for _, receipt := range receipts {
			id, err := hex.DecodeString(strings.TrimPrefix(receipt[0].Key, droppedPrefix))
			if err != nil || len(id) != len(model.BlobID{}) {
				continue // An S3 client has written this key.
			}
			if err := records.markBlob(model.BlobID(id), markDropped); err != nil {
				return err
			}
		}
		return nil
	})
}
