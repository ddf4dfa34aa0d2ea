package deletionproof

import (
	"context"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
	"photostore/internal/ops/salvage"
)

// applyUploadTimes sets ModifiedAt of each version that was copied back after c.Before to the time of its upload.
func (c *checker) applyUploadTimes(ctx context.Context, bucketName string, keys []indexread.KeyHistory) error {
	var laterVersions []*indexquery.ListedObject
	for _, history := range keys {
		for index, version := range history {
			if len(history) > 1 && !version.IsDeleteMarker && version.ModifiedAt >= c.Before.UnixMilli() {
				laterVersions = append(laterVersions, &history[index])
			}
		}
	}
	uploadTimes, err := salvage.ReadUploadTimes(ctx, c.index, bucketName, laterVersions)
	for _, history := range keys {
		for index := range history {
			uploadedAt, isCopied := uploadTimes[&history[index]]
			if !isCopied {
				continue
			}
			// An upload of format 1 has the zero time.
			history[index].ModifiedAt = min(history[index].ModifiedAt, max(1, uploadedAt.UnixMilli()))
			if index > 0 && uploadTimes[&history[index-1]].IsZero() {
				// The successor may repeat an earlier change, so countHeldVersions must ignore its time.
				history[index-1].Origin = model.VersionOrigin{}
			}
		}
	}
	return err
}
