package mirror

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/aws/smithy-go"
	"golang.org/x/sync/semaphore"

	"photostore/internal/cluster/model"
)

// At a quota, the new name of a renamed object may need the space of the old one. The worker of the old name then
// deletes it and uploads the new one, while no other upload to that bucket can take the space.

// exclusiveWeight is the whole of an upload lock. Each ordinary upload holds 1.
const exclusiveWeight = math.MaxInt64

// isRefusalWithinQuota reports whether an upload would succeed after the bucket has shrunk by its size.
// Only a photostore's message tells that.
func isRefusalWithinQuota(err error) bool {
	failure, hasCode := errors.AsType[smithy.APIError](err)
	return hasCode && failure.ErrorCode() == string(model.CodeQuotaExceeded) &&
		model.IsUsageWithinQuota(failure.ErrorMessage())
}

// getUploadLock takes the name of a source bucket.
func (m *mirror) getUploadLock(bucket string) *semaphore.Weighted {
	lock, _ := m.uploadLocks.LoadOrStore(bucket, semaphore.NewWeighted(exclusiveWeight))
	return lock.(*semaphore.Weighted)
}

// beginRename returns errAwaitsUpload unless the key's delete makes room for retry. If it sets claimedRetry, it has
// claimed that key and locked the bucket's uploads, and finishRename must follow.
func (s *keySync) beginRename(ctx context.Context, retry *storedTask) error {
	if !retry.FitsAfterDelete || retry.Name.Bucket != s.name.Bucket || s.holdsUploadLock {
		return errAwaitsUpload
	}
	// With versioning, a delete frees nothing.
	if status, err := s.destination.readVersioning(ctx, s.getTarget().bucket); status != "" || err != nil {
		return errAwaitsUpload
	}
	lock := s.getUploadLock(s.name.Bucket)
	if err := lock.Acquire(ctx, exclusiveWeight); err != nil {
		return err
	}
	if _, isClaimed := s.keys.claimKey(retry.Name); !isClaimed {
		lock.Release(exclusiveWeight)
		return errAwaitsUpload
	}
	s.claimedRetry = retry
	return nil
}

// finishRename leaves the retry in the queue, which later finds its key equal.
func (s *keySync) finishRename(ctx context.Context, isDeleted bool) (err error) {
	retry := loadedTask{
		storedTask: *s.claimedRetry, limits: &laneLimits{bytes: s.bytes}, isOvertaking: true, holdsUploadLock: true,
	}
	if s.claimedRetry = nil; isDeleted {
		err = s.runTasks(ctx, []loadedTask{retry}, 0)
	}
	s.getUploadLock(s.name.Bucket).Release(exclusiveWeight)
	return cmp.Or(err, s.serveKey(ctx, retry.Name))
}
