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
	// copiedPrefix marks an upload that is back in its bucket. It is not salvaged again, even if a
	// client has deleted it since.
	copiedPrefix = "copied/"
	// publishedPrefix marks a version that got its public ACL back. A client may have made it private since.
	publishedPrefix = "published/"
	// droppedPrefix marks a blob that left the index because no disk showed it. It is salvaged if it reappears.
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

func hasReceipt(ctx context.Context, buckets *bucketCache, key string) (bool, error) {
	versions, err := buckets.listVersions(ctx, receiptBucketName, key)
	return len(versions) > 0, err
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
