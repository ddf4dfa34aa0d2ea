package index

import (
	"errors"

	"photostore/internal/cluster/model"
)

// ScanVersions passes the current objects of a bucket, or all its versions and delete markers, to visit until that
// fails. It holds one view for the whole scan, so it is meant for an index that no member serves.
func (x *Index) ScanVersions(
	bucket model.BucketID, prefix string, includesAllVersions bool, visit func(*model.Object) error,
) (err error) {
	readErr := x.readView(func(v *view) {
		if v.BucketsByID[bucket] == nil {
			err = model.Errorf(model.CodeNoSuchBucket, "the bucket did not exist at log index %d", v.Position.Index)
			return
		}
		cursor := v.OpenVersionCursor(bucket, prefix, includesAllVersions)
		defer cursor.Close()
		for cursor.SeekKey(""); cursor.IsValid() && err == nil; cursor.Advance() {
			err = visit(&cursor.ReadRow().Object)
		}
	})
	return errors.Join(readErr, err)
}
