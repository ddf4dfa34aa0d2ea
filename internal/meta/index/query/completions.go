package query

import "photostore/internal/meta/index/rows"

// findOldestCompletion returns the timestamp of the oldest completed upload that has a row, or zero.
func (v *View) findOldestCompletion() (oldest int64) {
	for _, value := range v.ScanPrefix(rows.TableUnlistedUpload.EncodePrefix()) {
		completed := rows.DecodeRecord[rows.Upload](&v.Reader, value).Upload.Completed
		if completed != nil && (oldest == 0 || completed.ModifiedAt < oldest) {
			oldest = completed.ModifiedAt
		}
	}
	return oldest
}
