package apply

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// A quota bounds indexquery.Usage.GetFootprint. Like the blobs of a deleted object, those that a large PUT or part has
// staged do not count, because they leave within the grace period.

func (t *Transaction) checkQuota(bucket *model.Bucket, growth model.Footprint) error {
	if bucket.Quota == (model.Footprint{}) || t.batch.ignoresQuota {
		return nil
	}
	return bucket.CheckQuota(t.openUsage(bucket.ID).GetFootprint(), growth)
}

// measureGrowth returns the change of the bucket's footprint.
func (m *mutation) measureGrowth() (growth model.Footprint) {
	switch {
	case m.added != nil:
		growth = m.added.GetFootprint()
	// Without versioning, a backdated version is replaced at once.
	case m.backdated != nil && m.key.bucket.Versioning == model.VersioningEnabled:
		growth = m.backdated.GetFootprint()
	}
	if m.destroyed != nil {
		growth = growth.Subtract(m.destroyed.GetFootprint())
	}
	return growth.Subtract(m.endedUpload)
}

// checkUploadGrowth returns the growth of upload if a command adds byteCount to it. It writes nothing.
func (t *Transaction) checkUploadGrowth(upload *rows.Upload, byteCount int64) (growth model.Footprint, _ error) {
	if t.Format < model.Format6 || upload.Upload.IsInternal {
		return growth, nil
	}
	growth.Bytes = byteCount
	if !upload.Upload.IsCounted { // It is from an earlier format.
		growth = model.Footprint{Bytes: byteCount + t.MeasureUpload(upload.Upload.ID), Objects: 1}
	}
	return growth, t.checkQuota(t.BucketsByID[upload.Bucket], growth)
}

// growUpload adjusts the usage and upload, which the caller stores or removes.
func (t *Transaction) growUpload(upload *rows.Upload, growth model.Footprint) {
	if growth == (model.Footprint{}) {
		return
	}
	usage, size := t.openUsage(upload.Bucket), upload.Upload.GetFootprint().Add(growth)
	usage.Uploads, usage.UploadBytes = usage.Uploads+growth.Objects, usage.UploadBytes+growth.Bytes
	upload.Upload.IsCounted, upload.Upload.CountedBytes = size.Objects > 0, size.Bytes
}

// measurePartGrowth returns the bytes that command adds to its upload. replaced may be nil.
func measurePartGrowth(command *indexcmd.PutPart, replaced *model.Part) int64 {
	byteCount := command.Part.Size
	for index, blob := range command.Part.Blobs {
		if command.Staging == 0 && (command.Placement == nil || index < len(command.Part.Blobs)-1) {
			byteCount -= rows.MeasureStagedBlob(blob)
		}
	}
	if replaced != nil {
		byteCount -= replaced.Size
	}
	return byteCount
}

// checkQuotaRemoval keeps the owner of a bucket from deleting it and creating it again without its quota. The owner of
// all buckets could create another one anyway. accessKey is nil for an anonymous request.
func checkQuotaRemoval(accessKey *model.AccessKey, deleted *model.Bucket) error {
	if deleted.Quota == (model.Footprint{}) ||
		(accessKey != nil && accessKey.Rights[model.AllBuckets]&model.RightOwner != 0) {
		return nil
	}
	return model.Errorf(model.CodeAccessDenied, "the bucket %q has a quota, so only a key that owns all buckets may "+
		"delete it; an operator removes the quota with `photostore bucket quota`", deleted.Name)
}

func (t *Transaction) validateQuota(quota model.Footprint) error {
	switch {
	case quota.Bytes < 0 || quota.Objects < 0:
		return model.Errorf(model.CodeInvalidArgument,
			"the quota is %d bytes and %d objects, expected no negative value", quota.Bytes, quota.Objects)
	case quota != model.Footprint{} && !t.IsUsageComplete:
		return model.Errorf(model.CodeInvalidRequest,
			"the versions from before the upgrade are still being counted; wait until `photostore bucket list` works")
	}
	return nil
}
