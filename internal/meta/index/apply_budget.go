package index

import "photostore/internal/cluster/model"

// A small command can name a large record: a delete of 30 bytes releases up to 65,536 blobs. A batch
// of hundreds would hold the apply loop for seconds. So each batch has a budget, and once that is
// spent its remaining commands fail with model.CodeBatchFull. Their client sends them again behind
// the batches of other clients.
//
// The charges depend only on the rows, never on a cache, so every member stops at the same command.

const (
	// maxWorkPerBatch is in blobs. The first command always runs.
	maxWorkPerBatch = model.MaxBlobsPerObject / 2
	// documentBytesPerWork is about the size of a blob in a manifest.
	documentBytesPerWork = 64
)

var errBatchFull = model.Errorf(model.CodeBatchFull, "earlier commands have used the batch's budget of %d blobs",
	maxWorkPerBatch)

func (t *transaction) isBatchFull() bool {
	return t.Format >= model.Format2 && t.batch.work > maxWorkPerBatch
}

// chargeVersion accounts for reading and perhaps rewriting row, which may be nil.
func (t *transaction) chargeVersion(row *versionRow) {
	if row != nil {
		t.batch.work += len(row.Blobs) + len(row.Parts)
	}
}

func (t *transaction) chargeBucket(bucket *model.Bucket) {
	for _, document := range bucket.Documents {
		t.batch.work += len(document) / documentBytesPerWork
	}
}

// findKeyVersion returns the selected version of key, or nil.
func (t *transaction) findKeyVersion(key keyState, version model.VersionID) *versionRow {
	row := t.findVersion(key.bucket, key.Key, key.current, version)
	if row != key.current {
		t.chargeVersion(row)
	}
	return row
}
