package metaclient

import (
	"context"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// configVersionQuery names no bucket, and so reads no row. It is not the zero query, which asks only for routing
// hints, and which a group answers even before it has ruled out a rollback.
var configVersionQuery = indexquery.ResolveQuery{Key: "/"}

// maxUnconfirmedAge bounds how long a revoked access key can store orphans through a gateway that
// is cut off from the metadata group.
const maxUnconfirmedAge = time.Second

// CachedResolution holds an access key and a bucket that may be out of date, and the lookup that
// will tell. Nothing that rests on them may be committed or answered before Confirm.
type CachedResolution struct {
	Resolution
	core   *Core
	cache  *configCache
	waiter *PendingLookup
}

// ResolveFromCache returns at once, so that a caller can store a blob while the lookup runs. It
// returns nil unless both records are cached and a lookup has recently succeeded.
func (c *Core) ResolveFromCache(accessKeyID, bucket string) *CachedResolution {
	known, cache := c.state.Load(), c.config.Load()
	if !c.usesQuorumReads(known) || !cache.isCurrent(known) || c.quorumReader.getConfirmationAge() > maxUnconfirmedAge {
		return nil
	}
	cachedKey, _ := loadRecord[model.AccessKey](&cache.accessKeys, accessKeyID)
	cachedBucket, _ := loadRecord[model.Bucket](&cache.buckets, bucket)
	if cachedKey == nil || cachedBucket == nil {
		return nil
	}
	waiter := c.quorumReader.startLookup(configVersionQuery)
	if waiter == nil {
		return nil
	}
	return &CachedResolution{Resolution{AccessKey: cachedKey, Bucket: cachedBucket, State: known}, c, cache, waiter}
}

// Confirm reports whether the records and the sealing key were current at some time since
// ResolveFromCache began.
func (r *CachedResolution) Confirm(ctx context.Context) (isCurrent bool, err error) {
	_, state, err := r.core.awaitLookup(ctx, configVersionQuery, r.waiter)
	return err == nil && r.cache.isCurrent(state) && state.SealingKey == r.State.SealingKey, err
}
