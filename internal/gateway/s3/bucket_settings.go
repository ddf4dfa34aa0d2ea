package s3

import (
	"encoding/xml"
	"runtime"
	"sync"
	"weak"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/cors"
	"photostore/internal/gateway/s3/lifecycle"
	"photostore/internal/gateway/s3/policy"
)

// bucketSettings is the parsed form of a bucket's documents. The zero value grants nothing.
type bucketSettings struct {
	source      weak.Pointer[model.Bucket]
	cors        cors.Configuration
	block       publicAccessBlock
	ignoresACLs bool
	// policy and isListable are the grants in effect: they omit what block and ignoresACLs suspend.
	policy *policy.Policy
	// hasPublicPolicy describes the stored policy, whether or not it is suspended.
	hasPublicPolicy bool
	// isListable is the bucket ACL public-read, which as in S3 grants listing and not reading.
	isListable bool
	// getLifecycleDocument needs a stored document, which it decodes on its first call.
	getLifecycleDocument func() ([]byte, error)
}

// parseSettings relies on stored documents being valid. A missing one fails to parse and leaves the zero value.
func parseSettings(bucket *model.Bucket) *bucketSettings {
	documents := bucket.Documents
	settings := &bucketSettings{
		source:      weak.Make(bucket),
		cors:        cors.Load(documents[model.DocumentCORS]),
		ignoresACLs: bucket.IgnoresACLs(),
	}
	settings.getLifecycleDocument = sync.OnceValues(func() ([]byte, error) {
		return lifecycle.NormalizeFilters(documents[model.DocumentLifecycle])
	})
	_ = xml.Unmarshal(documents[model.DocumentPublicAccessBlock], &settings.block)
	settings.policy, _ = policy.ParseBucketPolicy(documents[model.DocumentPolicy], bucket.Name)
	if settings.hasPublicPolicy = settings.policy.IsPublic(); settings.block.RestrictPublicBuckets {
		settings.policy = settings.policy.WithoutPublicGrants()
	}
	settings.isListable = documents[model.DocumentACL] != nil && !settings.ignoresACLs
	return settings
}

// hasPublicACL reports whether the object's ACL is public and in effect.
func (s *bucketSettings) hasPublicACL(object *model.Object) bool {
	return object.Attributes.IsPublic && !s.ignoresACLs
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
	cached, isCached := c.byBucketID.Load(bucket.ID)
	if isCached && cached.(*bucketSettings).source.Value() == bucket {
		return cached.(*bucketSettings)
	}
	settings := parseSettings(bucket)
	c.byBucketID.Store(bucket.ID, settings)
	runtime.AddCleanup(bucket, func(id model.BucketID) { c.byBucketID.CompareAndDelete(id, settings) }, bucket.ID)
	return settings
}
