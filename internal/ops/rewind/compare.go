package rewind

import (
	"context"
	"errors"
	"iter"

	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// keyReader returns the next key's history, or nil at the end.
type keyReader func() (history, error)

// openKeyReader reads no key of a bucket that is nil or was not created.
func openKeyReader(
	ctx context.Context, index indexread.Index, bucket *model.Bucket, prefix string,
) (keyReader, func()) {
	next, stop := iter.Pull2(func(yield func(history, error) bool) {
		if bucket == nil || bucket.ID == 0 {
			return
		}
		errStopped := errors.New("the reader was closed")
		err := indexread.WalkKeysWithDetails(ctx, index, bucket.ID, prefix, func(keys []indexread.KeyHistory) error {
			for _, key := range keys {
				if !yield(history(key), nil) {
					return errStopped
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	})
	return func() (history, error) {
		key, err, _ := next()
		return key, err
	}, stop
}

// mergeHistories visits the former and the live history of each key that has either, in key order.
func mergeHistories(nextFormer, nextLive keyReader, visit func(former, live history) error) error {
	var former, live history
	for needsFormer, needsLive := true, true; ; {
		var formerErr, liveErr error
		if needsFormer {
			former, formerErr = nextFormer()
		}
		if needsLive {
			live, liveErr = nextLive()
		}
		if err := errors.Join(formerErr, liveErr); err != nil || (former == nil && live == nil) {
			return err
		}
		needsFormer = former != nil && (live == nil || former[0].Key <= live[0].Key)
		needsLive = live != nil && (former == nil || live[0].Key <= former[0].Key)
		var visitedFormer, visitedLive history
		if needsFormer {
			visitedFormer = former
		}
		if needsLive {
			visitedLive = live
		}
		if err := visit(visitedFormer, visitedLive); err != nil {
			return err
		}
	}
}
