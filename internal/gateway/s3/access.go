package s3

import (
	"context"
	"net/http"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
)

// This file says which accesses each operation needs. policy.Authorize decides each of them.

// maxMatchedHeaderSize bounds the time of matching a pattern of a session policy, which the caller has chosen too.
const maxMatchedHeaderSize = 1024

// decideAccess evaluates access in bucket, which is nil if the request has no existing bucket.
func (r *request) decideAccess(bucket *model.Bucket, access *policy.Access) policy.Decision {
	query := policy.Request{Caller: r.caller, Access: *access, Bucket: r.bucketName}
	if bucket != nil {
		query.Bucket, query.IsVersioned = bucket.Name, bucket.Versioning == model.VersioningEnabled
		query.BucketPolicy = r.handler.settings.getSettings(bucket).policy
	}
	if query.HasPolicy() {
		query.Client = r.getClient()
	}
	return policy.Authorize(&query)
}

func (r *request) getClient() policy.Client {
	if r.client.Time.IsZero() {
		referer, userAgent := r.getHeader("Referer"), r.getHeader("User-Agent")
		r.client = policy.Client{
			Referer:   referer[:min(len(referer), maxMatchedHeaderSize)],
			UserAgent: userAgent[:min(len(userAgent), maxMatchedHeaderSize)], Time: time.Now(),
		}
		r.client.Address, r.client.IsSecure = r.handler.trustedProxies.findClient(r.Request)
	}
	return r.client
}

// requireAccess returns AccessDenied unless access is allowed in the request's bucket. For a mutation, that must
// still hold at its commit; see Reauthorize.
func (r *request) requireAccess(access policy.Access) error {
	if decision := r.decideAccess(r.bucket, &access); !decision.IsAllowed() {
		return r.newAccessDeniedError(r.bucketName, access.Action, decision)
	}
	if r.isMutation() {
		if r.requiredAccesses == nil {
			r.requiredAccesses = r.accessStorage[:0]
		}
		r.requiredAccesses = append(r.requiredAccesses, access)
	}
	return nil
}

// requireAction is requireAccess for a further action on a key of the request's bucket.
func (r *request) requireAction(action policy.Action, key string) error {
	return r.requireAccess(policy.Access{Action: action, Key: key})
}

func (r *request) newAccessDeniedError(bucketName string, action policy.Action, decision policy.Decision) error {
	const subject = "the access key %s is not allowed %s in the bucket %q"
	switch {
	case decision == policy.Denied:
		return model.Errorf(apierror.AccessDenied, "a policy denies %s in the bucket %q", action, bucketName)
	case r.accessKey == nil:
		return model.Errorf(apierror.AccessDenied,
			"%s needs a signature, because the resource is not public", r.operation.name)
	case decision == policy.OutsideSession:
		return model.Errorf(apierror.AccessDenied,
			"the session policy does not allow %s on this resource in the bucket %q", action, bucketName)
	case decision == policy.Restricted:
		return model.Errorf(apierror.AccessDenied,
			subject+", because it may not delete or destroy", r.accessKey.ID, action, bucketName)
	case action == policy.PublishObject || action == policy.PublishObjectVersion:
		return model.Errorf(apierror.AccessDenied,
			"the access key %s needs the right to read an existing object to make it public", r.accessKey.ID)
	case len(r.accessKey.Prefixes) > 0:
		return model.Errorf(apierror.AccessDenied,
			subject+", or the key is outside its prefixes", r.accessKey.ID, action, bucketName)
	}
	return model.Errorf(apierror.AccessDenied, subject, r.accessKey.ID, action, bucketName)
}

// Reauthorize implements metaclient.Authorization. The index has refused the request's command because a policy has
// changed since its lookup, so it repeats the lookup and each decision.
func (r *request) Reauthorize(ctx context.Context) (policyVersion uint64, err error) {
	resolution, err := r.index.Resolve(ctx, r.getAccessKeyID(), r.bucketName, "", model.LatestVersion)
	switch {
	case err != nil:
		return 0, err
	case resolution.Bucket == nil || resolution.Bucket.ID != r.bucket.ID:
		return 0, newNoSuchBucketError(r.bucketName)
	case r.accessKey != nil && (resolution.AccessKey == nil || resolution.AccessKey.CreatedAt != r.accessKey.CreatedAt):
		return 0, indexcmd.ErrAccessKeyRevoked
	}
	if r.caller, err = r.handler.describeCaller(resolution.AccessKey, r.token); err != nil {
		return 0, err
	}
	for _, access := range r.requiredAccesses {
		if access.Unknown&policy.ExistingTags != 0 && r.object == nil && r.needsExistingTags(resolution.Bucket) {
			return 0, indexcmd.ErrPolicyChanged // The client's retry reads the tags.
		}
		if decision := r.decideAccess(resolution.Bucket, &access); !decision.IsAllowed() {
			return 0, r.newAccessDeniedError(r.bucketName, access.Action, decision)
		}
	}
	policyVersion = model.SumPolicyVersions(resolution.AccessKey, resolution.Bucket)
	if r.source == nil {
		return policyVersion, nil
	}
	sourceBucket, err := r.reauthorizeSource(ctx)
	if err == nil && sourceBucket.ID != r.bucket.ID {
		policyVersion += sourceBucket.PolicyVersion
	}
	return policyVersion, err
}

// reauthorizeSource returns the current settings of the bucket from which a copy reads.
func (r *request) reauthorizeSource(ctx context.Context) (*model.Bucket, error) {
	source := r.source
	resolution, err := r.index.Resolve(ctx, r.getAccessKeyID(), source.bucket.Name, "", model.LatestVersion)
	switch {
	case err != nil:
		return nil, err
	case resolution.Bucket == nil || resolution.Bucket.ID != source.bucket.ID:
		return nil, newNoSuchBucketError(source.bucket.Name)
	case r.needsExistingTags(resolution.Bucket):
		return nil, indexcmd.ErrPolicyChanged // The client's retry reads the tags.
	}
	err = r.handler.authorizeRead(r, resolution.Bucket, source.object.Key, source.version, source.object)
	return resolution.Bucket, err
}

// describeAccess returns the access that the request's route names, as far as its header tells.
func (r *request) describeAccess() policy.Access {
	access := policy.Access{
		Action: r.operation.action.ForVersion(r.version), Key: r.key, Unknown: r.operation.laterFacts,
	}
	switch {
	case r.isMutation():
		access.Header = r.Header
	case r.object != nil:
		access.ExistingTags = r.object.Attributes.Tags
	case r.key == "" && r.bucket != nil:
		access.HasPublicACL = r.handler.settings.getSettings(r.bucket).isListable
	}
	if slices.Contains(r.operation.parameters, "delimiter") {
		access.Prefix, access.Delimiter = r.query.GetValue("prefix"), r.query.GetValue("delimiter")
	}
	if slices.Contains(r.operation.parameters, "max-keys") {
		access.MaxKeys = r.query.GetValue("max-keys")
	}
	return access
}

// authorizeRoute is the default of operation.authorize.
func authorizeRoute(_ *Handler, r *request) error { return r.requireAccess(r.describeAccess()) }

// findDenial returns the error of a request that a policy denies, or nil. It precedes the errors of invalid headers,
// because a policy may exist to deny those headers.
func (r *request) findDenial() error {
	if access := r.describeAccess(); r.decideAccess(r.bucket, &access) == policy.Denied {
		return r.newAccessDeniedError(r.bucketName, access.Action, policy.Denied)
	}
	return nil
}

// authorizeDeleteObjects refuses a caller who may delete nothing. The handler authorizes each key.
func authorizeDeleteObjects(h *Handler, r *request) error {
	anyVersion := policy.Access{Action: policy.DeleteObjectVersion, Unknown: policy.ObjectKey}
	if r.decideAccess(r.bucket, &anyVersion).IsAllowed() {
		return nil
	}
	return authorizeRoute(h, r)
}

// authorizeNewObject takes the attributes that a version will really have, and its request's headers or form fields.
func (r *request) authorizeNewObject(header http.Header, attributes model.Attributes) error {
	access := policy.Access{Action: policy.PutObject, Key: r.key, Header: header, NewTags: attributes.Tags}
	err := r.requireAccess(access)
	if access.Action = policy.TagNewObject; err == nil && len(attributes.Tags) > 0 {
		err = r.requireAccess(access)
	}
	if access.Action = policy.PutObjectACL; err == nil && attributes.IsPublic {
		err = r.requireAccess(access)
	}
	return err
}

// authorizeNewBucket needs the action of each setting that CreateBucket asks for, as in S3. Like that operation's own
// action, they do not depend on the policy of an existing bucket.
func (r *request) authorizeNewBucket(bucket *model.Bucket) error {
	for _, setting := range []struct {
		action policy.Action
		isSet  bool
	}{
		{policy.PutBucketACL, bucket.Documents[model.DocumentACL] != nil},
		{policy.PutBucketOwnershipControls, bucket.Documents[model.DocumentOwnership] != nil},
		{policy.PutBucketTagging, bucket.Documents[model.DocumentTags] != nil},
		{policy.PutBucketObjectLockConfiguration, bucket.Lock.IsEnabled},
		{policy.PutBucketVersioning, bucket.Lock.IsEnabled},
	} {
		decision := r.decideAccess(nil, &policy.Access{Action: setting.action, Header: r.Header})
		if setting.isSet && !decision.IsAllowed() {
			return r.newAccessDeniedError(bucket.Name, setting.action, decision)
		}
	}
	return nil
}

// authorizeSelfCopy treats a copy within one key as a change of source, whose tags or ACL it may replace.
func (r *request) authorizeSelfCopy(source *model.Object, attributes model.Attributes, replacesTags bool) (err error) {
	access := policy.Access{
		Key: r.key, Header: r.Header, NewTags: attributes.Tags, ExistingTags: source.Attributes.Tags,
	}
	if access.Action = policy.RetagByCopy; replacesTags {
		err = r.requireAccess(access)
	}
	if access.Action = policy.PublishObject; err == nil && attributes.IsPublic {
		err = r.requireAccess(access)
	}
	return err
}

// authorizeUpdate completes the authorization of a change of an existing version's tags or ACL. If that depends on the
// version's present tags, it makes update conditional on them.
func (h *Handler) authorizeUpdate(r *request, update *indexcmd.UpdateObject) error {
	access := policy.Access{
		Action: r.operation.action.ForVersion(r.version), Key: r.key, NewTags: update.Tags,
		Unknown: policy.ExistingTags,
	}
	if r.needsExistingTags(r.bucket) {
		resolution, err := h.index.Resolve(r.Context(), r.getAccessKeyID(), r.bucketName, r.key, r.version)
		if err != nil {
			return err
		}
		if r.object = resolution.Object; r.object != nil {
			access.ExistingTags = r.object.Attributes.Tags
		}
		access.Unknown, update.ChecksTags, update.ExpectedTags = 0, true, access.ExistingTags
	}
	if update.IsPublic != nil {
		access.Header = r.describeNewACL(*update.IsPublic)
	}
	err := r.requireAccess(access)
	if err == nil && update.IsPublic != nil && *update.IsPublic {
		access.Action = policy.PublishObject.ForVersion(r.version)
		err = r.requireAccess(access)
	}
	return err
}

func (r *request) needsExistingTags(bucket *model.Bucket) bool {
	return r.handler.settings.getSettings(bucket).policy.NeedsFacts(policy.ExistingTags) ||
		r.caller.RolePolicy.NeedsFacts(policy.ExistingTags) || r.caller.SessionPolicy.NeedsFacts(policy.ExistingTags)
}

// mayRead reports whether the caller may see the tags or the lock of object, which no public ACL reveals.
func (r *request) mayRead(action policy.Action, bucket *model.Bucket, object *model.Object) bool {
	access := policy.Access{Action: action, Key: object.Key, ExistingTags: object.Attributes.Tags}
	return r.decideAccess(bucket, &access).IsAllowed()
}

func (r *request) mayReadTags(bucket *model.Bucket, object *model.Object, isLatest bool) bool {
	if isLatest {
		return r.mayRead(policy.GetObjectTagging, bucket, object)
	}
	return r.mayRead(policy.GetObjectVersionTagging, bucket, object)
}

// isBucketVisible reports whether ListBuckets shows a bucket. A session sees the buckets of its parent.
func (r *request) isBucketVisible(name string) bool {
	query := policy.Request{Caller: r.caller, Bucket: name, Access: policy.Access{Action: policy.HeadBucket}}
	query.Caller.SessionPolicy = nil
	if query.HasPolicy() {
		query.Client = r.getClient()
	}
	return policy.Authorize(&query).IsAllowed()
}

func authorizeDownload(h *Handler, r *request) error {
	return h.authorizeRead(r, r.bucket, r.key, r.version, r.object)
}

// authorizeAttributes needs the right to download too, as in S3.
func authorizeAttributes(h *Handler, r *request) error {
	if err := authorizeRoute(h, r); err != nil {
		return err
	}
	return authorizeDownload(h, r)
}

// authorizeRead admits a caller who may read the object or, if there is none, may learn that.
func (h *Handler) authorizeRead(
	r *request, bucket *model.Bucket, key string, version model.VersionID, object *model.Object,
) error {
	settings, exists := h.settings.getSettings(bucket), object != nil && !object.IsDeleteMarker
	access := policy.Access{Action: policy.GetObject.ForVersion(version), Key: key}
	if exists {
		access.ExistingTags, access.HasPublicACL = object.Attributes.Tags, settings.hasPublicACL(object)
	}
	decision := r.decideAccess(bucket, &access)
	if !exists && !decision.IsAllowed() && decision != policy.Denied {
		listing := policy.Access{Action: policy.ListBucket, Prefix: key, HasPublicACL: settings.isListable}
		if byListing := r.decideAccess(bucket, &listing); byListing.IsAllowed() {
			decision = byListing
		}
	}
	switch decision {
	case policy.Allowed:
		return nil
	case policy.AllowedPublicly:
		return h.authorizeVersionID(r, bucket.Name, key, version)
	}
	return r.newAccessDeniedError(bucket.Name, access.Action, decision)
}

// isIrreversibleChangeForbidden is the part of a key's restrictions that only the index can decide.
func (r *request) isIrreversibleChangeForbidden() bool {
	return r.accessKey != nil && (r.accessKey.DeniesDestruction || r.accessKey.DeniesDeletes)
}
