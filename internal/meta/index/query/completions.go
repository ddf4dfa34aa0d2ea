package query

import "photostore/internal/meta/index/rows"

// findOldestCompletion returns the timestamp of the oldest completed upload that has a row, or zero.
func (v *View) findOldestCompletion() (oldest int64) {
	for _, value := range v.ScanPrefix(rows.TableUnlistedUpload.EncodePrefix()) {
		completed := rows.DecodeRecord[rows.Upload](&v.Reader, value).Upload.Completed
		if completed == nil {
			continue
		}
		if completedAt := completed.ModifiedAt - completed.Origin.TimeOffset; oldest == 0 || completedAt < oldest {
			oldest = completedAt
		}
	}
	return oldest
}
