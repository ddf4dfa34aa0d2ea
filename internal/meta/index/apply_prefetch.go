package index

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// Prefetch decodes proposals for Apply, and loads the rows that they will replace into the row cache.
// It may run concurrently with Apply. A storage error is left for Apply to meet and report.
func (x *Index) Prefetch(proposals []model.Proposal) {
	batches := make([]*decodedBatch, len(proposals))
	decodeBatches(proposals, batches)
	keys := listChangedKeys(batches)
	x.prefetchedBatches.addBatches(batches)
	_ = x.readView(func(v *view) {
		v.readInParallel(new(workerPool), len(keys), func(reader *view, i int) { reader.readCachedCurrent(keys[i]) })
	})
}

func listChangedKeys(batches []*decodedBatch) (keys []indexcmd.ObjectKey) {
	for _, batch := range batches {
		for i := range batch.Commands {
			if key, hasKey := batch.Commands[i].GetObjectKey(); hasKey {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// readReplacedRows returns the row of tableCurrent, or nil, for each key that the batches change.
func (v *view) readReplacedRows(batches []*decodedBatch) map[indexcmd.ObjectKey]*versionRow {
	keys := listChangedKeys(batches)
	loaded := make([]*versionRow, len(keys))
	v.readInParallel(new(workerPool), len(keys), func(reader *view, i int) {
		loaded[i] = reader.readCachedCurrent(keys[i])
	})
	rows := make(map[indexcmd.ObjectKey]*versionRow, len(keys))
	for i, key := range keys {
		rows[key] = loaded[i]
	}
	return rows
}

// findAbsentBlobs looks for each new blob of the batches that filter may contain.
func (v *view) findAbsentBlobs(batches []*decodedBatch, filter *blobFilter) map[model.BlobID]bool {
	var blobs []model.BlobID
	for _, batch := range batches {
		for i := range batch.Commands {
			if put := batch.Commands[i].PutObject; put != nil && put.Placement != nil && len(put.Object.Blobs) > 0 {
				if id := put.Object.Blobs[len(put.Object.Blobs)-1].ID; filter.mayContain(id) {
					blobs = append(blobs, id)
				}
			}
		}
	}
	isAbsent := make([]bool, len(blobs))
	v.readInParallel(new(workerPool), len(blobs), func(reader *view, i int) {
		isAbsent[i] = reader.get(encodeBlobKey(reader.locateBlob(blobs[i]), blobs[i])) == nil
	})
	absentBlobs := make(map[model.BlobID]bool, len(blobs))
	for i, id := range blobs {
		absentBlobs[id] = isAbsent[i]
	}
	return absentBlobs
}

// prefetchRows reads, in parallel, the rows that the commands are certain to need: the version
// that each one replaces, and the row that would show its blob to be a duplicate. Applying is
// serial, and would otherwise wait for the disk once for each.
func (x *Index) prefetchRows(t *transaction, batches []*decodedBatch) {
	opened := x.openView()
	t.currentRows, t.absentBlobs = opened.readReplacedRows(batches), opened.findAbsentBlobs(batches, t.newBlobs)
	t.recordError(opened.close())
}
