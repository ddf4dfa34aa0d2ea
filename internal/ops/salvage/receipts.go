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
	// publishedPrefix marks a version that got its public ACL back. A client may have made it private since.
	publishedPrefix = "published/"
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
	bucket, err := buckets.ensureOwnBucket(ctx, model.Bucket{Name: receiptBucketName})
	if err != nil {
		return err
	}
	commands := make([]indexcmd.Command, len(keys))
	for index, key := range keys {
		commands[index].PutObject = &indexcmd.PutObject{
			Bucket: bucket.ID, Object: model.Object{Key: key, MD5: md5.Sum(nil)},
		}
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
	for _, id := range ids {
		// The dropped version may be the copy for which an earlier restore has left its receipt.
		if found.isDropped() {
			id = fmt.Sprint(id, "/", s.report.Lineage)
		}
		keys = append(keys, formatReceiptKey(salvagedPrefix, bucket, key, id))
	}
	return keys
}

// hasReceipt reports whether any of keys exists.
func hasReceipt(ctx context.Context, buckets *bucketCache, keys ...string) (bool, error) {
	for _, key := range keys {
		if versions, err := buckets.listVersions(ctx, receiptBucketName, key); len(versions) > 0 || err != nil {
			return len(versions) > 0, err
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
