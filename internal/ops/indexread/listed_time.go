package indexread

import (
	"context"
	"time"

	"photostore/internal/cluster/model"
)

// CheckListedTime fails if a listing shows target for an object under prefix that was written after it.
func CheckListedTime(ctx context.Context, index Index, bucket model.BucketID, prefix string, target time.Time) error {
	if !model.IsWholeSecond(target) {
		return nil
	}
	return WalkKeys(ctx, index, bucket, prefix, func(keys []KeyHistory) error {
		for _, history := range keys {
			for _, version := range history {
				if date := time.UnixMilli(version.ModifiedAt); !version.IsDeleteMarker && date.After(target) &&
					date.Unix() == target.Unix() {
					return model.NewAmbiguousTimeError(target, version.Key)
				}
			}
		}
		return nil
	})
}
