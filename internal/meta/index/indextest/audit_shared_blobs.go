package indextest

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// auditedList has the counts that the versions of a list give, and one of those versions.
type auditedList struct {
	rows.SharedList
	version *model.Object
}

func (a *auditor) addVersionReferences(bucket model.BucketID, version *model.Object) {
	if len(version.Blobs) == 0 {
		return
	}
	list := a.lists[version.Blobs[0].ID]
	if list == nil {
		list = &auditedList{version: version}
		a.lists[version.Blobs[0].ID] = list
		a.addReferences(version.Blobs...)
	}
	a.check(slices.Equal(version.Blobs, list.version.Blobs), "version %d shares only part of a list", version.Version)
	list.VersionCount++
	if version.StorageClass.IsCoded() {
		list.CodedCount++
	}
	linked := rows.DecodeRecord[rows.LinkedCopy](&a.Reader, a.Get(rows.EncodeLinkedCopyKey(version)))
	if linked != nil {
		list.CopyCount++
		target := indexcmd.ObjectKey{Bucket: bucket, Key: version.Key}
		expected := rows.LinkedCopy{Target: target, Version: version.Version, Record: linked.Record}
		if linked.Record != nil {
			a.addReferences(*linked.Record)
		}
		a.check(*linked == expected, "the linked copy %+v is stored as %+v", expected, *linked)
	}
}

func (a *auditor) auditSharedBlobs() {
	var sharedCount, copyCount, staleCount int
	for first, list := range a.lists {
		stored := a.ReadSharedList(&a.Reader, list.version)
		list.StaleSince = stored.StaleSince
		a.check(list.SharedList == stored, "blob %s has the list %+v, stored as %+v",
			first, list.SharedList, stored)
		copyCount += int(list.CopyCount)
		if list.NeedsRow() {
			sharedCount++
		}
		if list.IsStale() {
			staleCount++
			a.check(a.Get(rows.EncodeStaleLabelKey(list.StaleSince, first)) != nil,
				"the stale list of blob %s is not queued", first)
		}
		a.auditCodedList(list)
	}
	a.check(sharedCount == a.countRows(rows.TableSharedBlobs) && int64(sharedCount) == a.SharedListCount,
		"%d lists of blobs are shared, which differs from their rows or the header", sharedCount)
	a.check(staleCount == a.countRows(rows.TableStaleLabel) && int64(staleCount) == a.StaleLabelCount,
		"%d lists of blobs are stale, which differs from their rows or the header", staleCount)
	a.check(copyCount == a.countRows(rows.TableLinkedCopy), "a row of a linked copy names no version")
}

func (a *auditor) auditCodedList(list *auditedList) {
	for index, blob := range list.version.Blobs {
		if list.IsCoded() && blob.Size >= model.MinCodedSize && !list.version.Seals.GetSeal(index).IsZero() {
			a.check(a.ReadQueuedBlob(blob) != nil || a.FindStripe(blob.ID) != nil,
				"blob %s of a coded class is neither queued nor in a stripe", blob.ID)
		}
	}
}
