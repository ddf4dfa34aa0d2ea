package mirror

import (
	"context"
	"errors"
	"net/http"

	"photostore/internal/cluster/model"
)

// restrictDelayedCopy makes the copy of a deleted object private if the tasks may stand for a change that made
// the object private. The source no longer has its ACL.
func (s *keySync) restrictDelayedCopy(ctx context.Context, stored state) error {
	// A scan finds a new deletion after changes that the mirror has not read.
	isUnknown := s.hasScanTask && (s.delayedAt == 0 || stored.Buckets[s.name.Bucket].IgnoresACLs)
	s.mayRevokeAccess = s.mayRevokeAccess || s.changesACL || isUnknown // A retry inherits it.
	// With SkipsACLs, only copies from before that option can be public, and a scan covers those.
	if !s.mayRevokeAccess || s.SkipsACLs && !s.mayContinueScan {
		return nil
	}
	if err := s.destination.checkKey(ctx, s.getTarget()); errors.Is(err, errKeyNotStorable) {
		return nil
	} else if err != nil {
		return err
	}
	header, err := s.destination.headObject(ctx, s.getTarget())
	if getStatus(err) == http.StatusBadRequest && s.isCopyAbsent(ctx) {
		return nil
	} else if header == nil {
		return err
	}
	private := &model.Object{}
	found, mayHidePublicACL, err := s.destination.compareAttributes(ctx, s.getTarget(), private)
	if err != nil || !found.inACL && !mayHidePublicACL {
		return err
	}
	err = s.recordWrite(s.destination.updateObject(ctx, s.getTarget(), private, difference{inACL: true}))
	if !found.inACL && isRefusal(err) && !isOverload(err) {
		return nil // The bucket may have ACLs disabled.
	}
	return err
}
