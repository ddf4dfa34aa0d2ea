package apply

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// RecordBulkLoad creates bucket in an empty index, for objectCount objects whose rows were stored outside
// the log. Each is one blob that is older than generation. digests is indexed by partition. The bucket's usage
// includes the tags of sealed blobs.
//
// The recovery log's checkpoint gets the size indexBytes, so that the next one is due when it would be for an index
// of that size. It lacks the objects.
func (t *Transaction) RecordBulkLoad(
	bucket string, objectCount int, generation model.Generation, digests []model.Digest, indexBytes int64,
) {
	t.LastID, t.Generation, t.DeletionFloor = uint64(objectCount), generation, generation
	t.batch.command = &indexcmd.Command{CreateBucket: &model.Bucket{Name: bucket}}
	t.RecordError(t.createBucket(*t.batch.command.CreateBucket))
	if chain := t.RecoveryChain; chain.Complete.ID != 0 {
		chain.Complete.SizeBytes = indexBytes
		t.storeRecoveryChain(chain)
	}
	usage := t.openUsage(model.BucketID(t.LastID))
	for partition, digest := range digests {
		usage.Objects += digest.Count
		usage.Bytes += digest.Bytes
		row := rows.DigestRow{Digest: digest, IsOpen: true, OpenGeneration: generation}
		t.digests[partition] = partitionDigest{row: row, total: digest}
		t.changedDigests = append(t.changedDigests, model.PartitionID(partition))
	}
}
