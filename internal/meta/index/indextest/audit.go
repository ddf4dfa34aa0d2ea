// Package indextest checks an index for tests and simulations.
package indextest

import (
	"errors"
	"fmt"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/apply"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

// maxAuditFindings bounds the violations that one Audit reports.
const maxAuditFindings = 20

// Audit checks the invariants that relate the tables of the newest view, and returns the
// violations. It holds every blob ID in memory, so it is meant for tests and simulations.
func Audit(index interface{ ReadView(func(*query.View)) error }) error {
	var findings []error
	err := index.ReadView(func(v *query.View) {
		if v.Cluster == 0 {
			return
		}
		a := &auditor{View: v, references: map[model.BlobID]model.BlobRef{}, lists: map[model.BlobID]*auditedList{}}
		a.auditVersions()
		a.auditSharedBlobs()
		a.auditUsage()
		a.auditUploads()
		a.auditRecoveryLog()
		a.auditPendingDeletions()
		a.auditStripes()
		a.auditBlobs()
		a.auditSessions()
		findings = a.findings
	})
	return errors.Join(append(findings, err)...)
}

type auditor struct {
	*query.View
	// references has every blob that a version, an upload or the queue of pending deletions names.
	references map[model.BlobID]model.BlobRef
	// lists has the lists of the versions, by their first blob.
	lists    map[model.BlobID]*auditedList
	findings []error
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

func (a *auditor) countRows(source rows.Table) (rowCount int) {
	for range a.ScanPrefix(source.EncodePrefix()) {
		rowCount++
	}
	return rowCount
}

func (a *auditor) auditVersions() {
	rowCount, oldNullCount := 0, 0
	for id, bucket := range a.BucketsByID {
		cursor := a.OpenVersionCursor(id, "", true)
		newer, hasNull := new(rows.Version), false
		for cursor.SeekKey(""); cursor.IsValid(); cursor.Advance() {
			row := cursor.ReadRow()
			isLatest := row.Key != newer.Key
			hasNull = hasNull && !isLatest
			a.check(row.IsCurrent == (isLatest && !row.IsDeleteMarker), "version %d of key %q is in the wrong table",
				row.Version, row.Key)
			a.check(isLatest || row.Version < newer.Version,
				"version %d of key %q is out of order", row.Version, row.Key)
			a.check(uint64(row.Version) <= a.LastID && row.WrittenIndex <= a.Position.Index,
				"version %d is from the future", row.Version)
			a.check(bucket.Versioning != model.VersioningOff || (row.IsCurrent && row.IsNullVersion),
				"unversioned key %q has versions", row.Key)
			a.check(!hasNull || !row.IsNullVersion, "key %q has two null versions", row.Key)
			a.check(apply.ValidateBlobList(row.Blobs, row.Seals, row.Size) == nil,
				"version %d differs in size from its blobs",
				row.Version)
			a.check(a.CheckSeals(row.Seals) == nil, "version %d needs a data key that the index lacks", row.Version)
			if row.IsNullVersion && !row.IsCurrent {
				found := a.ReadHistory(indexcmd.ObjectKey{Bucket: id, Key: row.Key}, model.NullVersion)
				a.check(found != nil && found.Version == row.Version,
					"the null version of key %q cannot be found", row.Key)
				oldNullCount++
			}
			a.addVersionReferences(id, &row.Object)
			newer, hasNull = row, hasNull || row.IsNullVersion
			rowCount++
		}
		cursor.Close()
	}
	a.check(rowCount == a.countRows(rows.TableCurrent)+a.countRows(rows.TableHistory), "a version belongs to no bucket")
	a.check(oldNullCount == a.countRows(rows.TableNullVersion), "a null version row names no version")
}

func (a *auditor) auditUsage() {
	expected := map[model.BucketID]indexquery.Usage{}
	for key, value := range a.ScanVersions(nil) {
		if a.IsRowCounted(key) {
			bucket := model.BucketID(rows.DecodeNumber(key))
			usage := expected[bucket]
			rows.AddToUsage(&usage, rows.Table(key[0]), new(a.DecodeSummary("", value)), 1)
			expected[bucket] = usage
		}
	}
	for _, row := range rows.LoadRecords[rows.Upload](&a.Reader, rows.TableUpload) {
		if row.Upload.IsCounted {
			usage := expected[row.Bucket]
			usage.Uploads, usage.UploadBytes = usage.Uploads+1, usage.UploadBytes+a.MeasureUpload(row.Upload.ID)
			expected[row.Bucket] = usage
		}
	}
	for bucket, usage := range expected {
		a.check(a.ReadUsage(bucket) == usage, "bucket %d has usage %+v, but stores %+v",
			bucket, usage, a.ReadUsage(bucket))
	}
	a.check(len(expected) == a.countRows(rows.TableUsage), "a bucket without versions has a usage row")
}

func (a *auditor) auditUploads() {
	blobCounts := map[uint64]int{}
	for key, value := range a.ScanPrefix(rows.TablePart.EncodePrefix()) {
		part := rows.DecodeRecord[model.Part](&a.Reader, value)
		a.addReferences(part.Blobs...)
		blobCounts[rows.DecodeNumber(key)] += len(part.Blobs)
	}
	for key, value := range a.ScanPrefix(rows.TableStaged.EncodePrefix()) {
		a.addReferences(a.DecodeBlob(key, value))
		blobCounts[rows.DecodeNumber(key)]++
	}
	listed := rows.LoadRecords[rows.Upload](&a.Reader, rows.TableUpload)
	for _, row := range append(listed, rows.LoadRecords[rows.Upload](&a.Reader, rows.TableUnlistedUpload)...) {
		id := uint64(row.Upload.ID)
		a.check(row.BlobCount == blobCounts[id],
			"upload %d has %d blobs, but counts %d", id, blobCounts[id], row.BlobCount)
		if row.Upload.Completed == nil {
			delete(blobCounts, id)
		}
	}
	for key := range a.ScanPrefix(rows.TableBackdatable.EncodePrefix()) {
		a.check(a.Get(append(rows.TableUnlistedUpload.EncodePrefix(), key[1:]...)) != nil,
			"an ended upload of key %q is still backdatable", rows.DecodeObjectKey(key).Key)
	}
	a.check(len(blobCounts) == 0, "%d ended uploads still have parts or staged blobs", len(blobCounts))
}

func (a *auditor) auditRecoveryLog() {
	for _, table := range []rows.Table{rows.TableSegmentBlob, rows.TableCheckpointBlob} {
		for key, value := range a.ScanPrefix(table.EncodePrefix()) {
			a.addReferences(a.DecodeBlob(key, value))
		}
	}
	chain := &a.RecoveryChain
	for _, blob := range slices.Concat(chain.Newest.Blobs, chain.Linked.Manifest.Blobs, chain.Complete.Manifest.Blobs) {
		a.check(a.references[blob.ID] == blob, "blob %s of the recovery log has been released", blob.ID)
	}
}

func (a *auditor) auditPendingDeletions() {
	expected := a.PendingDeletionHead
	for key, value := range a.ScanPrefix(rows.TablePendingDeletion.EncodePrefix()) {
		a.check(rows.DecodeNumber(key) == expected, "the queue of pending deletions has row %d, expected %d",
			rows.DecodeNumber(key), expected)
		a.addReferences(rows.DecodeRecord[rows.PendingDeletion](&a.Reader, value).Blobs...)
		expected++
	}
	a.check(expected == a.PendingDeletionTail, "the queue of pending deletions ends at %d, expected %d",
		expected, a.PendingDeletionTail)
}

func (a *auditor) auditBlobs() {
	for key := range a.ScanPrefix(rows.TableDeletion.EncodePrefix()) {
		id := rows.DecodeBlobID(key)
		_, isNamed := a.references[id]
		isCoded := !id.IsFragment() && a.FindStripe(id) != nil
		isIndexedFragment := id.IsFragment() && a.FindStripe(id) != nil
		a.check(!isNamed && !isIndexedFragment && (isCoded || id.GetGeneration() < max(a.GetFloor(), a.LostBelow)),
			"blob %s is in the deletion log, but is in use or above the floor", id)
	}
	for partition := range model.PartitionID(a.MapHeader.PartitionCount) {
		var digest model.Digest
		for key, value := range a.ScanPrefix(rows.EncodeBlobPrefix(partition)) {
			blob := a.DecodeBlob(key, value)
			a.check(a.references[blob.ID] == blob, "blob %s has a row that nothing names", blob.ID)
			a.check(a.LocateBlob(blob.ID) == partition, "blob %s is in the wrong partition", blob.ID)
			delete(a.references, blob.ID)
			digest.Add(blob.ID, blob.Size)
		}
		stored := a.ReadDigestBefore(partition, model.FirstBlobID(a.Generation+1))
		a.check(digest == stored, "partition %d has digest %v, but stores %v", partition, digest, stored)
	}
	a.check(len(a.references) == 0, "%d blobs are named, but have no row", len(a.references))
}

func (a *auditor) auditSessions() {
	for key := range a.ScanPrefix(rows.TableResult.EncodePrefix()) {
		a.check(a.Get(rows.TableSession.EncodeNumber(rows.DecodeNumber(key))) != nil,
			"session %x has a result, but no row", rows.DecodeNumber(key))
	}
}
