package apply

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// A small command can name a large record: a delete of 30 bytes releases up to 65,536 blobs. A batch
// of hundreds would hold the apply loop for seconds. So each batch has a budget, and once that is
// spent its remaining commands fail with model.CodeBatchFull. Their client sends them again behind
// the batches of other clients.
//
// The charges depend only on the rows, never on a cache, so every member stops at the same command.

const (
	// MaxWorkPerBatch is in blobs. The first command always runs.
	MaxWorkPerBatch = model.MaxBlobsPerObject / 2
	// documentBytesPerWork is about the size of a blob in a manifest.
	documentBytesPerWork = 64
)

var errBatchFull = model.Errorf(model.CodeBatchFull, "earlier commands have used the batch's budget of %d blobs",
	MaxWorkPerBatch)

func (t *Transaction) isBatchFull() bool {
	return t.Format >= model.Format2 && t.batch.work > MaxWorkPerBatch
}

// MeasureVersion returns the work of reading and perhaps rewriting row, which may be nil.
func MeasureVersion(row *rows.Version) int {
	if row == nil {
		return 0
	}
	return len(row.Blobs) + len(row.Parts)
}

func (t *Transaction) chargeVersion(row *rows.Version) { t.batch.work += MeasureVersion(row) }

// loadCurrentRow returns the row of target in rows.TableCurrent, or nil, and charges it. The deletion of another
// version only looks at that row. So from model.Format6 on, the deletions of a batch pay for one decoding of it.
func (t *Transaction) loadCurrentRow(target indexcmd.ObjectKey) *rows.Version {
	current, command := t.readCurrentRow(target), t.batch.command
	if current == nil {
		return nil
	}
	isDeletion := command != nil &&
		(command.DeleteObject != nil || command.Maintenance != nil && command.Maintenance.ExpireVersion != nil)
	if t.Format < model.Format6 || !isDeletion || current.ChargedIndex != t.batch.index {
		t.chargeVersion(current)
	}
	t.CurrentRows[target], current.ChargedIndex = current, t.batch.index
	return current
}

func (t *Transaction) chargeBucket(bucket *model.Bucket) {
	for _, document := range bucket.Documents {
		t.batch.work += len(document) / documentBytesPerWork
	}
}

// findKeyVersion returns the selected version of key, or nil.
func (t *Transaction) findKeyVersion(key keyState, version model.VersionID) *rows.Version {
	row := t.FindVersion(key.bucket, key.Key, key.current, version)
	if row != key.current {
		t.chargeVersion(row)
	}
	return row
}
