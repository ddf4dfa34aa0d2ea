package s3

import (
	"net/http"
	"runtime"
	"sync"
	"weak"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/cors"
	"photostore/internal/gateway/s3/policy"
)

// bucketSettings is the parsed form of a bucket's documents. The zero value grants nothing.
type bucketSettings struct {
	source weak.Pointer[model.Bucket]
	policy policy.Policy
	cors   cors.Configuration
}

// settingsCache needs no invalidation: an entry is valid while the index client returns the same
// immutable *model.Bucket, and is removed when that record is garbage collected.
type settingsCache struct {
	byBucketID sync.Map
	empty      bucketSettings
}

func (c *settingsCache) getSettings(bucket *model.Bucket) *bucketSettings {
	if len(bucket.Documents) == 0 {
		return &c.empty
	}
	if cached, isCached := c.byBucketID.Load(bucket.ID); isCached && cached.(*bucketSettings).source.Value() == bucket {
		return cached.(*bucketSettings)
	}
	// Stored documents are valid. A missing one fails to parse and leaves the zero value.
	settings := &bucketSettings{source: weak.Make(bucket)}
	settings.policy, _ = policy.Parse(bucket.Documents[model.DocumentPolicy], bucket.Name)
	settings.cors = cors.Load(bucket.Documents[model.DocumentCORS])
	c.byBucketID.Store(bucket.ID, settings)
	runtime.AddCleanup(bucket, func(id model.BucketID) { c.byBucketID.CompareAndDelete(id, settings) }, bucket.ID)
	return settings
}

// isPublic reports whether everyone may perform action on a key or, if key is empty, on the bucket.
// As in S3, the bucket ACL public-read grants listing and not reading.
func (h *Handler) isPublic(bucket *model.Bucket, action policy.Action, key string) bool {
	if action == policy.ListBucket && bucket.Documents[model.DocumentACL] != nil {
		return true
	}
	return h.settings.getSettings(bucket).policy.Allows(action, bucket.Name, key)
}

func (r *request) hasRight(bucketName string, right model.Right) bool {
	return r.accessKey != nil && r.accessKey.HasRight(bucketName, right)
}

func (r *request) newAccessDeniedError(bucketName string) error {
	if r.accessKey == nil {
		return model.Errorf(apierror.AccessDenied, "%s needs a signature, because the resource is not public", r.operation.name)
	}
	return model.Errorf(apierror.AccessDenied, "the access key %s lacks the right for %s in the bucket %q", r.accessKey.ID, r.operation.name, bucketName)
}

func requireSignature(_ *Handler, r *request) error {
	if r.accessKey == nil {
		return r.newAccessDeniedError(r.bucketName)
	}
	return nil
}

// refuseSignature authorizes a browser POST, whose signature is in the form and is checked later.
func refuseSignature(_ *Handler, r *request) error {
	if r.signature != nil {
		return model.Errorf(model.CodeInvalidArgument, "a POST upload must be signed in its form, not in a header or the URL")
	}
	return nil
}

// requireRight admits an access key that holds any of rights.
func requireRight(rights model.Right) step {
	return func(_ *Handler, r *request) error {
		if !r.hasRight(r.bucketName, rights) {
			return r.newAccessDeniedError(r.bucketName)
		}
		return nil
	}
}

func requireRightOrGrant(rights model.Right, action policy.Action) step {
	return func(h *Handler, r *request) error {
		if !r.hasRight(r.bucketName, rights) && !h.isPublic(r.bucket, action, "") {
			return r.newAccessDeniedError(r.bucketName)
		}
		return nil
	}
}

func requireReadableObject(h *Handler, r *request) error {
	return h.authorizeRead(r, r.bucket, r.key, r.version, r.object)
}

// authorizeRead admits a caller who may read the object or, if there is none, may learn that.
func (h *Handler) authorizeRead(r *request, bucket *model.Bucket, key string, version model.VersionID, object *model.Object) error {
	action := policy.GetObject
	if version != model.LatestVersion {
		action = policy.GetObjectVersion
	}
	exists := object != nil && !object.IsDeleteMarker
	if r.hasRight(bucket.Name, model.RightRead) || exists && object.Attributes.IsPublic || h.isPublic(bucket, action, key) ||
		!exists && h.isPublic(bucket, policy.ListBucket, "") {
		return nil
	}
	return r.newAccessDeniedError(bucket.Name)
}

// servePreflight answers a CORS preflight request, which browsers never sign.
func (h *Handler) servePreflight(r *request) error {
	origin, method := r.getHeader("Origin"), r.getHeader("Access-Control-Request-Method")
	if origin == "" || method == "" || r.bucketName == "" {
		return model.Errorf(model.CodeInvalidRequest, "a preflight request needs a bucket and the headers Origin and Access-Control-Request-Method")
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
		return model.Errorf(apierror.AccessForbidden, "no CORS rule of the bucket allows the origin %.200q with the method %.16q and the requested headers", origin, method)
	}
	return r.writeStatus(http.StatusOK)
}
