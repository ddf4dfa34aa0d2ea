package salvage

import (
	"context"

	"photostore/internal/cluster/model"
)

// findResealedVersion returns the one of indexed whose re-encrypted content u is, or nil.
func (u *upload) findResealedVersion(indexed []*model.Object) *model.Object {
	for _, version := range indexed {
		if u.last != nil && version.Version == u.last.ResealedVersion && version.Size == u.getSize() {
			return version
		}
	}
	return nil
}

// repeatReencryption repairs a version that was re-encrypted after the backup, and whose former blobs may
// have been collected. The version keeps its ID and attributes, and nothing goes to a salvage bucket.
func (s *salvager) repeatReencryption(ctx context.Context, found *upload, bucketName string, version *model.Object) {
	if version.Blobs[0].ID.GetGeneration() > s.history.GetLastPoint().Generation {
		return // Its blobs were written after the restore.
	}
	bucket, err := s.buckets.findBucket(ctx, bucketName)
	if err == nil && s.Writer != nil {
		err = s.Writer.ReplaceBlobs(ctx, bucket, version, &contentReader{ctx: ctx, salvager: s, pieces: found.pieces})
	}
	isWritten := err == nil && s.Writer != nil
	if !isWritten {
		s.recordFailure(bucketName, version.Key, err)
	}
	s.recordUpload(found, bucketName, isWritten)
}
