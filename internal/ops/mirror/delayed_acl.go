package mirror

import (
	"context"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"photostore/internal/cluster/model"
)

// restrictDelayedCopy makes the copy of a deleted object private. The object may have become private just before its
// deletion, and the source no longer has its ACL.
func (s *keySync) restrictDelayedCopy(ctx context.Context) error {
	// With SkipsACLs, only copies from before that option can be public, and a scan covers those.
	if s.SkipsACLs && !s.mayContinueScan {
		return nil
	}
	exists, err := s.findDeletedCopy(ctx)
	if getStatus(err) == http.StatusBadRequest && s.isCopyAbsent(ctx) {
		return nil
	} else if !exists || err != nil {
		return err
	}
	target := s.getTarget()
	isPublic, hasACLs, err := s.destination.readACL(ctx, target)
	if err != nil || !hasACLs {
		return err
	}
	// The destination's settings may hide a public grant, so a copy that reads as private is reset too.
	err = s.recordWrite(s.destination.updateObject(ctx, target, &model.Object{}, difference{inACL: true}))
	switch {
	case isPublic || !isRefusal(err) || isOverload(err):
		return err
	case getErrorCode(err) == "AccessControlListNotSupported" && (s.delayedAt == 0 || s.mayContinueScan):
		return s.recordWrite(s.destination.copyOntoItself(ctx, target))
	}
	return nil
}

// copyOntoItself drops a grant that a bucket with ACLs disabled hides, and does not let PutObjectAcl change.
func (d *destination) copyOntoItself(ctx context.Context, target location) error {
	header, err := d.headObject(ctx, target)
	if header == nil {
		return err
	}
	var object model.Object
	for name := range normalizeHeader(header) {
		object.Attributes.Headers = append(object.Attributes.Headers,
			model.Pair{Name: name, Value: strings.Join(header[name], ",")})
	}
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	_, err = d.client.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: &target.bucket, Key: &target.key, MetadataDirective: types.MetadataDirectiveReplace,
		CopySource: new(target.bucket + "/" + httpbinding.EscapePath(target.key, false)),
	}, withAttributes(&object))
	return err
}
