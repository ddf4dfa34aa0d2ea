package index

import (
	"errors"
	"fmt"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// maxAuditFindings bounds the violations that one Audit reports.
const maxAuditFindings = 20

// Audit checks the invariants that relate the tables of the newest view, and returns the
// violations. It holds every blob ID in memory, so it is meant for tests and simulations.
func (x *Index) Audit() error {
	var findings []error
	err := x.readView(func(v *view) {
		if v.Cluster == 0 {
			return
		}
		a := &auditor{view: v, references: map[model.BlobID]model.BlobRef{}, versionCounts: map[model.BlobID]uint64{}}
		a.auditVersions()
		a.auditSharedBlobs()
		a.auditUsage()
		a.auditUploads()
		a.auditPendingDeletions()
		a.auditBlobs()
		a.auditSessions()
		findings = a.findings
	})
	return errors.Join(append(findings, err)...)
}

type auditor struct {
	*view
	// references has every blob that a version, an upload or the queue of pending deletions names.
	references map[model.BlobID]model.BlobRef
	// versionCounts counts the versions by their first blob.
	versionCounts map[model.BlobID]uint64
	findings      []error
}

func (a *auditor) check(holds bool, format string, arguments ...any) {
	if !holds && len(a.findings) < maxAuditFindings {
		a.findings = append(a.findings, fmt.Errorf(format, arguments...))
	}
}

func (a *auditor) addReferences(blobs ...model.BlobRef) {
	for _, blob := range blobs {
		_, isShared := a.references[blob.ID]
		a.check(!isShared, "blob %s is named twice", blob.ID)
		a.references[blob.ID] = blob
	}
}

func (a *auditor) addVersionReferences(blobs []model.BlobRef) {
	if len(blobs) == 0 {
		return
	}
	a.versionCounts[blobs[0].ID]++
	if a.versionCounts[blobs[0].ID] == 1 {
		a.addReferences(blobs...)
	}
}

func (a *auditor) auditSharedBlobs() {
	sharedCount := 0
	for first, count := range a.versionCounts {
		stored := 1 + a.countFurtherVersions(&a.rowReader, first)
		a.check(count == stored, "%d versions begin with blob %s, but %d are counted", count, first, stored)
		if count > 1 {
			sharedCount++
		}
	}
	a.check(sharedCount == a.countRows(tableSharedBlobs) && int64(sharedCount) == a.SharedListCount,
		"%d lists of blobs are shared, which differs from their rows or the header", sharedCount)
}

func (a *auditor) countRows(source table) (rowCount int) {
	for range a.scanPrefix(source.encodePrefix()) {
		rowCount++
	}
	return rowCount
}

func (a *auditor) auditVersions() {
	rowCount, oldNullCount := 0, 0
	for id, bucket := range a.bucketsByID {
		cursor := a.openVersionCursor(id, "", true)
		newer, hasNull := new(versionRow), false
		for cursor.seekKey(""); cursor.isValid(); cursor.advance() {
			row := cursor.readRow()
			isLatest := row.Key != newer.Key
			hasNull = hasNull && !isLatest
			a.check(row.isCurrent == (isLatest && !row.IsDeleteMarker), "version %d of key %q is in the wrong table",
				row.Version, row.Key)
			a.check(isLatest || row.Version < newer.Version,
				"version %d of key %q is out of order", row.Version, row.Key)
			a.check(uint64(row.Version) <= a.LastID && row.writtenIndex <= a.Position.Index,
				"version %d is from the future", row.Version)
			a.check(bucket.Versioning != model.VersioningOff || (row.isCurrent && row.IsNullVersion),
				"unversioned key %q has versions", row.Key)
			a.check(!hasNull || !row.IsNullVersion, "key %q has two null versions", row.Key)
			a.check(validateBlobList(row.Blobs, row.Seals, row.Size) == nil,
				"version %d differs in size from its blobs",
				row.Version)
			a.check(a.checkSeals(row.Seals) == nil, "version %d needs a data key that the index lacks", row.Version)
			if row.IsNullVersion && !row.isCurrent {
				found := a.readHistory(indexcmd.ObjectKey{Bucket: id, Key: row.Key}, model.NullVersion)
				a.check(found != nil && found.Version == row.Version,
					"the null version of key %q cannot be found", row.Key)
				oldNullCount++
			}
			a.addVersionReferences(row.Blobs)
			newer, hasNull = row, hasNull || row.IsNullVersion
			rowCount++
		}
		cursor.close()
	}
	a.check(rowCount == a.countRows(tableCurrent)+a.countRows(tableHistory), "a version belongs to no bucket")
	a.check(oldNullCount == a.countRows(tableNullVersion), "a null version row names no version")
}

func (a *auditor) auditUsage() {
	expected := map[model.BucketID]indexquery.Usage{}
	for key, value := range a.scanVersions(nil) {
		if a.isRowCounted(key) {
			bucket := model.BucketID(decodeNumber(key))
			usage := expected[bucket]
			addToUsage(&usage, table(key[0]), new(a.decodeSummary("", value)), 1)
			expected[bucket] = usage
		}
	}
	for bucket, usage := range expected {
		a.check(a.readUsage(bucket) == usage, "bucket %d has usage %+v, but stores %+v",
			bucket, usage, a.readUsage(bucket))
	}
	a.check(len(expected) == a.countRows(tableUsage), "a bucket without versions has a usage row")
}

func (a *auditor) auditUploads() {
	blobCounts := map[uint64]int{}
	for key, value := range a.scanPrefix(tablePart.encodePrefix()) {
		part := decodeRecord[model.Part](&a.rowReader, value)
		a.addReferences(part.Blobs...)
		blobCounts[decodeNumber(key)] += len(part.Blobs)
	}
	for key, value := range a.scanPrefix(tableStaged.encodePrefix()) {
		a.addReferences(a.decodeBlob(key, value))
		blobCounts[decodeNumber(key)]++
	}
	listed := loadRecords[uploadRow](&a.rowReader, tableUpload)
	for _, row := range append(listed, loadRecords[uploadRow](&a.rowReader, tableUnlistedUpload)...) {
		id := uint64(row.Upload.ID)
		a.check(row.BlobCount == blobCounts[id],
			"upload %d has %d blobs, but counts %d", id, blobCounts[id], row.BlobCount)
		if row.Upload.Completed == nil {
			delete(blobCounts, id)
		}
	}
	a.check(len(blobCounts) == 0, "%d ended uploads still have parts or staged blobs", len(blobCounts))
}

func (a *auditor) auditPendingDeletions() {
	expected := a.PendingDeletionHead
	for key, value := range a.scanPrefix(tablePendingDeletion.encodePrefix()) {
		a.check(decodeNumber(key) == expected, "the queue of pending deletions has row %d, expected %d",
			decodeNumber(key), expected)
		a.addReferences(decodeRecord[pendingDeletionRow](&a.rowReader, value).Blobs...)
		expected++
	}
	a.check(expected == a.PendingDeletionTail, "the queue of pending deletions ends at %d, expected %d",
		expected, a.PendingDeletionTail)
}

func (a *auditor) auditBlobs() {
	for key := range a.scanPrefix(tableDeletion.encodePrefix()) {
		id := decodeBlobID(key)
		_, isNamed := a.references[id]
		a.check(!isNamed && id.GetGeneration() < a.getFloor(),
			"blob %s is in the deletion log, but is in use or above the floor", id)
	}
	for partition := range model.PartitionID(a.MapHeader.PartitionCount) {
		var digest model.Digest
		for key, value := range a.scanPrefix(encodeBlobPrefix(partition)) {
			blob := a.decodeBlob(key, value)
			a.check(a.references[blob.ID] == blob, "blob %s has a row that nothing names", blob.ID)
			a.check(a.locateBlob(blob.ID) == partition, "blob %s is in the wrong partition", blob.ID)
			delete(a.references, blob.ID)
			digest.Add(blob.ID, blob.Size)
		}
		stored := a.readDigestBefore(partition, model.FirstBlobID(a.Generation+1))
		a.check(digest == stored, "partition %d has digest %v, but stores %v", partition, digest, stored)
	}
	a.check(len(a.references) == 0, "%d blobs are named, but have no row", len(a.references))
}

func (a *auditor) auditSessions() {
	for key := range a.scanPrefix(tableResult.encodePrefix()) {
		a.check(a.get(tableSession.encodeNumber(decodeNumber(key))) != nil, "session %x has a result, but no row",
			decodeNumber(key))
	}
}
