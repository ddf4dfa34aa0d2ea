package s3

import (
	"context"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// observingIndex is an Index whose lookups are shown to clients, so no write may be backdated behind them (P2).
type observingIndex struct{ Index }

func (i observingIndex) Resolve(
	ctx context.Context, accessKeyID, bucket, key string, version model.VersionID,
) (metaclient.Resolution, error) {
	for {
		resolution, err := i.Index.Resolve(ctx, accessKeyID, bucket, key, version)
		if err != nil || len(resolution.OvertakenUploads) == 0 {
			return resolution, err
		}
		err = metaclient.ForbidBackdating(ctx, i.Index, metaclient.NoRequester, resolution.OvertakenUploads)
		if model.CodeOf(err) != model.CodeNoSuchUpload {
			return resolution, err
		}
	}
}
