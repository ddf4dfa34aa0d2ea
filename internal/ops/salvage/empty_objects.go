package salvage

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/fsck"
)

// mayHaveReleasedCompletion reports whether version is an empty multipart object from before model.Format4. Its only
// blob is that of its completion, which a re-encryption in those formats released without storing another. The
// absence of that blob after a restore therefore does not show that the version was deleted.
func mayHaveReleasedCompletion(version *model.Object, settings *model.Settings) bool {
	return version.Size == 0 && version.PartCount > 0 && settings.HasUntrackedDescriptor(version)
}

// NewDropPredicate returns a function that reports whether DropLostObjects removes a version without bytes after
// a restore of restored.
func NewDropPredicate(ctx context.Context, restored fsck.Index) (func(*model.Object) bool, error) {
	results, state, err := restored.QueryAll(ctx, []indexquery.Query{{Settings: true}})
	if err != nil {
		return nil, err
	}
	settings := *results[0].Settings
	if state.Format < model.Format4 {
		settings.Format4Generation = state.Generation + 1 // The restore raises the format first.
	}
	return func(version *model.Object) bool { return !mayHaveReleasedCompletion(version, &settings) }, nil
}

// unlinkCompletions repeats that re-encryption, which leaves each of versions without a blob.
func unlinkCompletions(ctx context.Context, buckets *bucketCache, versions []fsck.LostVersion) error {
	for _, version := range versions {
		bucket, err := buckets.findBucket(ctx, version.Bucket)
		if bucket != nil && err == nil {
			_, err = buckets.index.Commit(ctx, indexcmd.Command{ReplaceBlobs: &indexcmd.ReplaceBlobs{
				Target:  indexcmd.ObjectKey{Bucket: bucket.ID, Key: version.Object.Key},
				Version: version.Object.Version, IfFirstBlob: version.Object.Blobs[0].ID,
			}})
		}
		// Those two codes mean that the version has been deleted or has got other blobs since it was read.
		code := model.CodeOf(err)
		if err != nil && code != model.CodePreconditionFailed && code != model.CodeNoSuchBucket {
			return err
		}
	}
	return nil
}
