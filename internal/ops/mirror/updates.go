package mirror

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"photostore/internal/cluster/model"
)

// updateKind is a request that changes a copy without an upload.
type updateKind uint8

const (
	noUpdate updateKind = iota
	updateACL
	updateTags
	updateBySelfCopy
)

// isUnavailableUpdate reports whether the destination has refused an update, or has failed its probe.
func isUnavailableUpdate(err error) bool {
	return errors.Is(err, errKeyNotStorable) || isRefusal(err) && !isOverload(err)
}

// updateCopy returns errKeyNotStorable if the request could change another key's object.
func (s *keySync) updateCopy(ctx context.Context, object *model.Object, kind updateKind) error {
	target := s.getTarget()
	if s.isForeign() {
		if err := s.destination.requireProbesOnce(ctx, target.bucket, []keyProbe{buildUpdateProbe(kind)}); err != nil {
			return err
		}
	}
	return s.recordWrite(s.destination.updateObject(ctx, target, object, kind))
}

// updateAttributes sets the ACL and the tags in which the copy differs.
func (s *keySync) updateAttributes(ctx context.Context, object *model.Object, found difference) (err error) {
	if found.inACL {
		err = s.updateCopy(ctx, object, updateACL)
	}
	if found.inTags && err == nil {
		err = s.updateCopy(ctx, object, updateTags)
	}
	return err
}

// resetACL removes a hidden grant from the copy of a private object. If the destination refuses that, as a bucket
// with ACLs disabled does, a change of the ACL needs an upload.
func (s *keySync) resetACL(ctx context.Context, object *model.Object, copied copyState) (needsUpload bool, err error) {
	if err = s.updateCopy(ctx, object, updateACL); !isUnavailableUpdate(err) {
		return false, err
	}
	// In a gap of the log, only the history shows a change. It does not tell the ACL from the tags.
	stored, _ := s.queue.getState()
	changedAfter := min(s.overwrittenAfter, stored.ScanACLChangedAfter)
	// An object without one can have changed before model.Format4, unless its copy is from a later time.
	changedAt := s.historyStart
	if object.History != nil {
		changedAt = object.History.ChangedAt
	} else if copied.modifiedAt.UnixMilli() > changedAt+maxClockSkew.Milliseconds() {
		changedAt = 0
	}
	s.changesACL = s.changesACL || s.mayContinueScan && changedAt != 0 && changedAt >= changedAfter
	s.mayKeepHiddenACL = !s.changesACL
	return s.changesACL, nil
}

// updateObject reads back the ACL or the tags that it has set.
func (d *destination) updateObject(ctx context.Context, target location, object *model.Object, kind updateKind) error {
	if kind == updateBySelfCopy {
		return d.copyOntoItself(ctx, target)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if kind == updateTags {
		if _, err := d.client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
			Bucket: &target.bucket, Key: &target.key, Tagging: &types.Tagging{TagSet: convertTags(object)},
		}); err != nil {
			return err
		}
		if isDifferent, err := d.compareTags(ctx, target, object); isDifferent || err != nil {
			return newUnconfirmedError("PutObjectTagging", err)
		}
		return nil
	}
	isPublic, acl := object.Attributes.IsPublic, types.ObjectCannedACLPrivate
	if isPublic {
		acl = types.ObjectCannedACLPublicRead
	}
	_, err := d.client.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: &target.bucket, Key: &target.key, ACL: acl})
	if isPublic && getStatus(err) == http.StatusNotImplemented {
		return nil // MinIO has only the private ACL.
	} else if err != nil {
		return err
	}
	// The destination's settings may hide a public ACL.
	if isCopyPublic, _, err := d.readACL(ctx, target); err != nil || isCopyPublic && !isPublic {
		return newUnconfirmedError("PutObjectAcl", err)
	}
	return nil
}

// copyOntoItself drops a grant that a bucket with ACLs disabled hides, and does not let PutObjectAcl change.
func (d *destination) copyOntoItself(ctx context.Context, target location) error {
	header, err := d.headObject(ctx, target)
	if header == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	_, err = d.client.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: &target.bucket, Key: &target.key, MetadataDirective: types.MetadataDirectiveReplace,
		CopySource: new(target.formatCopySource()),
	}, withAttributes(convertHeader(header)))
	return err
}

// convertHeader returns a private object with the content headers and the metadata of a copy.
func convertHeader(header http.Header) *model.Object {
	var object model.Object
	for name := range normalizeHeader(header) {
		object.Attributes.Headers = append(object.Attributes.Headers,
			model.Pair{Name: name, Value: strings.Join(header[name], ",")})
	}
	return &object
}

func (l location) formatCopySource() string {
	return l.bucket + "/" + httpbinding.EscapePath(l.key, false)
}
