package migration

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const publicGrant = "READ to AllUsers"

// compareACLs describes a grant to a group that only the target has, or returns an empty string. No listing
// shows a change of an ACL, so the result must not be cached.
func (c *checker) compareACLs(ctx context.Context, key string) (reason string, err error) {
	targetGrants, err := c.Target.readGroupGrants(ctx, key)
	if len(targetGrants) == 0 {
		return "", err
	}
	sourceGrants, err := c.Source.readGroupGrants(ctx, key)
	if err != nil {
		return "", err
	}
	for _, grant := range targetGrants {
		isGranted := slices.Contains(sourceGrants, grant)
		if grant == publicGrant {
			if isGranted, err = c.isPublicAtSource(ctx, key, isGranted); err != nil {
				return "", err
			}
		}
		if !isGranted {
			return "only the target's ACL grants " + grant, nil
		}
	}
	return "", nil
}

// isPubliclyReadable detects a bucket policy that replaces or overrides a public ACL.
func (r *Remote) isPubliclyReadable(ctx context.Context, key string) (bool, error) {
	_, err := r.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &r.bucket, Key: new(r.prefix + key)},
		func(settings *s3.Options) { settings.Credentials = nil })
	switch {
	case err == nil, hasStatus(err, http.StatusForbidden):
		return err == nil, nil
	case hasStatus(err, http.StatusNotFound):
		return false, errChanged
	}
	return false, fmt.Errorf("read %q of %s without a signature: %w", key, r.path, err)
}

// readGroupGrants returns grants such as "READ to AllUsers". A store without ACLs has none.
func (r *Remote) readGroupGrants(ctx context.Context, key string) (grants []string, err error) {
	acl, err := r.client.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: &r.bucket, Key: new(r.prefix + key)})
	switch {
	case hasStatus(err, http.StatusNotImplemented):
		return nil, nil
	case hasStatus(err, http.StatusNotFound):
		return nil, errChanged
	case err != nil:
		return nil, fmt.Errorf("read the ACL of %q of %s: %w", key, r.path, err)
	}
	for _, grant := range acl.Grants {
		if grant.Grantee != nil && aws.ToString(grant.Grantee.URI) != "" {
			grants = append(grants, fmt.Sprintf("%s to %s", grant.Permission, path.Base(*grant.Grantee.URI)))
		}
	}
	return grants, nil
}
