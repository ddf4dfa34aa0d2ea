package s3

import (
	"net/http"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/sigv4"
)

// getAccessKeyID is empty for an anonymous request. A further lookup for the request repeats it, because
// a closed cluster answers only the lookups of the access key that it admits.
func (r *request) getAccessKeyID() string {
	if r.accessKey == nil {
		return ""
	}
	return r.accessKey.ID
}

// hasBucketRight ignores the access key's prefixes, so it must not authorize access to an object.
func (r *request) hasBucketRight(bucketName string, rights model.Right) bool {
	return r.accessKey != nil && r.accessKey.HasBucketRight(bucketName, rights)
}

// hasObjectRight reports whether the caller holds any of rights on a key, or on a listing's prefix.
func (r *request) hasObjectRight(bucketName, key string, rights model.Right) bool {
	return r.accessKey != nil && r.accessKey.HasObjectRight(bucketName, key, rights)
}

func (r *request) newAccessDeniedError(bucketName string) error {
	if r.accessKey == nil {
		return model.Errorf(apierror.AccessDenied,
			"%s needs a signature, because the resource is not public", r.operation.name)
	}
	const format = "the access key %s lacks the right for %s in the bucket %q"
	if len(r.accessKey.Prefixes) > 0 {
		return model.Errorf(apierror.AccessDenied,
			format+", or the key is outside its prefixes", r.accessKey.ID, r.operation.name, bucketName)
	}
	return model.Errorf(apierror.AccessDenied, format, r.accessKey.ID, r.operation.name, bucketName)
}

// requireAccess returns AccessDenied for the request's bucket, unless isAllowed.
func (r *request) requireAccess(isAllowed bool) error {
	if !isAllowed {
		return r.newAccessDeniedError(r.bucketName)
	}
	return nil
}

func requireSignature(_ *Handler, r *request) error { return r.requireAccess(r.accessKey != nil) }

// refuseSignature authorizes a browser POST, whose signature is in the form and is checked later.
func refuseSignature(_ *Handler, r *request) error {
	if r.signature != nil {
		return model.Errorf(model.CodeInvalidArgument,
			"a POST upload must be signed in its form, not in a header or the URL")
	}
	return nil
}

// checkVersion2Coverage refuses an operation whose meaning a Version 2 signature does not fix.
func (r *request) checkVersion2Coverage() error {
	var unsignedParameter string
	switch subresource := r.operation.subresource; {
	case !r.signature.IsVersion2:
		return nil
	case slices.Contains(r.operation.parameters, "prefix"):
		// The sender of a signed header holds the secret, and could sign any other prefix too.
		if !r.signature.IsPresigned {
			return nil
		}
		unsignedParameter = "prefix"
	case subresource == "" || sigv4.IsSubresourceV2(subresource):
		return nil
	default:
		unsignedParameter = subresource
	}
	return model.Errorf(apierror.AccessDenied,
		"%s needs Signature Version 4 (s3v4), because Version 2 does not sign the query parameter %q",
		r.operation.name, unsignedParameter)
}

// requireRight admits an access key that holds any of rights on the request's key or, if there is
// none, on the whole bucket.
func requireRight(rights model.Right) step {
	return func(_ *Handler, r *request) error {
		return r.requireAccess(r.hasObjectRight(r.bucketName, r.key, rights))
	}
}

// requireMembership admits an access key with any right in the bucket, or everyone if action is public.
func requireMembership(action policy.Action) step {
	return func(h *Handler, r *request) error {
		isMember := r.hasBucketRight(r.bucketName, model.RightRead|model.RightWrite)
		access := policy.Access{Action: action, Bucket: r.bucketName}
		return r.requireAccess(isMember || h.settings.getSettings(r.bucket).allowsEveryone(access))
	}
}

// requireListRight admits an access key that holds any of rights on the listed prefix, or everyone
// if action is public for it.
func requireListRight(rights model.Right, action policy.Action) step {
	return func(h *Handler, r *request) error {
		access := policy.Access{Action: action, Bucket: r.bucketName}
		access.Prefix, access.Delimiter = r.query.GetValue("prefix"), r.query.GetValue("delimiter")
		hasRight := r.hasObjectRight(r.bucketName, access.Prefix, rights)
		return r.requireAccess(hasRight || h.settings.getSettings(r.bucket).allowsEveryone(access))
	}
}

// requireDeleteRight leaves the keys in the body of DeleteObjects to be checked one by one.
func requireDeleteRight(_ *Handler, r *request) error {
	if r.key == "" {
		return r.requireAccess(r.hasBucketRight(r.bucketName, model.RightWrite) && !r.accessKey.DeniesDeletes)
	}
	return r.authorizeDelete(r.key, r.version)
}

func (r *request) authorizeDelete(key string, version model.VersionID) error {
	return r.requireAccess(r.hasObjectRight(r.bucketName, key, model.RightWrite) && !r.accessKey.DeniesDeletes &&
		(version == model.LatestVersion || !r.accessKey.DeniesDestruction))
}

// requireTagRight admits an access key that may delete the version, since tags select it for lifecycle rules.
func requireTagRight(_ *Handler, r *request) error {
	if err := r.authorizeDelete(r.key, r.version); err != nil {
		return err
	}
	return r.requireAccess(!r.accessKey.DeniesDestruction || r.bucket.Versioning == model.VersioningEnabled)
}

func requireReadableObject(h *Handler, r *request) error {
	return h.authorizeRead(r, r.bucket, r.key, r.version, r.object)
}

// authorizeRead admits a caller who may read the object or, if there is none, may learn that.
func (h *Handler) authorizeRead(
	r *request, bucket *model.Bucket, key string, version model.VersionID, object *model.Object,
) error {
	if r.hasObjectRight(bucket.Name, key, model.RightRead) {
		return nil
	}
	read := policy.Access{Action: policy.GetObject, Bucket: bucket.Name, Key: key}
	if version != model.LatestVersion {
		read.Action = policy.GetObjectVersion
	}
	settings := h.settings.getSettings(bucket)
	isPublic := settings.allowsEveryone(read)
	if object != nil && !object.IsDeleteMarker {
		isPublic = isPublic || settings.hasPublicACL(object)
	} else {
		listing := policy.Access{Action: policy.ListBucket, Bucket: bucket.Name, Prefix: key}
		isPublic = isPublic || settings.allowsEveryone(listing)
	}
	if !isPublic {
		return r.newAccessDeniedError(bucket.Name)
	}
	return h.authorizeVersionID(r, bucket.Name, key, version)
}

// servePreflight answers a CORS preflight request, which browsers never sign.
func (h *Handler) servePreflight(r *request) error {
	origin, method := r.getHeader("Origin"), r.getHeader("Access-Control-Request-Method")
	if origin == "" || method == "" || r.bucketName == "" {
		return model.Errorf(model.CodeInvalidRequest,
			"a preflight request needs a bucket and the headers Origin and Access-Control-Request-Method")
	}
	resolution, err := h.index.Resolve(r.Context(), "", r.bucketName, "", model.LatestVersion)
	if err != nil {
		return err
	}
	if resolution.Bucket == nil {
		return newNoSuchBucketError(r.bucketName)
	}
	configuration := &h.settings.getSettings(resolution.Bucket).cors
	if !configuration.SetHeaders(r.writer.Header(), origin, method, r.getHeader("Access-Control-Request-Headers")) {
		return model.Errorf(apierror.AccessForbidden,
			"no CORS rule of the bucket allows the origin %.200q with the method %.16q and the requested headers",
			origin, method)
	}
	return r.writeStatus(http.StatusOK)
}
