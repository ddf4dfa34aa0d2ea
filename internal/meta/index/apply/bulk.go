package apply

import (
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// RecordBulkLoad creates bucket in an empty index, for objectCount objects whose rows were stored outside
// the log. Each is one unsealed blob that is older than generation. digests is indexed by partition.
func (t *Transaction) RecordBulkLoad(
	bucket string, objectCount int, generation model.Generation, digests []model.Digest,
) {
	t.LastID, t.Generation, t.DeletionFloor = uint64(objectCount), generation, generation
	t.RecordError(t.createBucket(model.Bucket{Name: bucket}))
	usage := t.openUsage(model.BucketID(t.LastID))
	for partition, digest := range digests {
		usage.Objects += digest.Count
		usage.Bytes += digest.Bytes
		row := rows.DigestRow{Digest: digest, IsOpen: true, OpenGeneration: generation}
		t.digests[partition] = partitionDigest{row: row, total: digest}
		t.changedDigests = append(t.changedDigests, model.PartitionID(partition))
	}
}
