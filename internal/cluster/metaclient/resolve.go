package metaclient

import (
	"context"
	"sync"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// maxUnknownKeyAttempts bounds the attempts to read an access key and a bucket separately at one configuration version.
const maxUnknownKeyAttempts = 3

// Resolution is what an S3 request needs from the index, from one linearizable view. A field is
// nil if the record does not exist or was not asked for. The records are shared and immutable.
type Resolution struct {
	AccessKey *model.AccessKey
	Bucket    *model.Bucket
	// Object may be a delete marker.
	Object *model.Object
	// OvertakenUploads is for ForbidBackdating, before Object is shown to a client.
	OvertakenUploads []indexcmd.UploadRef
	// State describes the view. It is not nil.
	State *indexquery.State
}

// configCache holds the buckets and access keys that were read at one configuration version.
// It holds only records that exist, so the index bounds their number.
type configCache struct {
	lineage    model.Lineage
	version    uint64
	buckets    sync.Map
	accessKeys sync.Map

	// bucketMutex serializes the changes of buckets, and guards documentBytes, the size of their documents.
	bucketMutex   sync.Mutex
	documentBytes int64
}

// storeBucket is storeRecord for a bucket. It evicts other buckets while the documents exceed
// maxDocumentBytes, unless that is zero.
func (c *configCache) storeBucket(name string, bucket *model.Bucket, maxDocumentBytes int64) *model.Bucket {
	c.bucketMutex.Lock()
	defer c.bucketMutex.Unlock()
	stored := storeRecord(&c.buckets, name, bucket)
	if stored == nil || stored != bucket || maxDocumentBytes == 0 {
		return stored
	}
	c.documentBytes += bucket.SumDocumentSizes()
	for otherName, value := range c.buckets.Range {
		if c.documentBytes <= maxDocumentBytes {
			break
		}
		if other := value.(*model.Bucket); other != bucket && len(other.Documents) > 0 {
			c.buckets.Delete(otherName)
			c.documentBytes -= other.SumDocumentSizes()
		}
	}
	return bucket
}

func (c *configCache) isCurrent(state *indexquery.State) bool {
	return c.lineage == state.Lineage && c.version == state.ConfigVersion
}

// Resolve looks up an access key, a bucket and a version of a key. Any of the names may be empty.
// The lookup is never skipped. The bucket and the access key come from a cache only if the
// lookup's own view has the cache's configuration version.
func (c *Core) Resolve(
	ctx context.Context, accessKeyID, bucket, key string, version model.VersionID,
) (Resolution, error) {
	if accessKeyID != "" && bucket != "" && c.GetCachedAccessKey(accessKeyID) == nil {
		if resolution, isUnknown, err := c.resolveUnknownKey(ctx, accessKeyID, bucket); isUnknown || err != nil {
			return resolution, err
		}
	}
	query := indexquery.ResolveQuery{Bucket: bucket, Key: key, Version: version}
	if resolution, isResolved, err := c.resolveWithCache(ctx, accessKeyID, query); isResolved || err != nil {
		return resolution, err
	}
	// Without the key, the requests that follow a change of the configuration share one lookup.
	resolution, err := c.resolveWithConfig(ctx, accessKeyID, indexquery.ResolveQuery{Bucket: bucket})
	isRefused := resolution.Bucket == nil || (accessKeyID != "" && resolution.AccessKey == nil)
	if err != nil || key == "" || isRefused {
		return resolution, err
	}
	if resolution, isResolved, err := c.resolveWithCache(ctx, accessKeyID, query); isResolved || err != nil {
		return resolution, err
	}
	return c.resolveWithConfig(ctx, accessKeyID, query)
}

// resolveUnknownKey caches the access key if it exists, and otherwise resolves the bucket without it. Anybody can
// invent access key IDs, and a lookup of both would fetch the bucket's record, which can have megabytes, for each.
func (c *Core) resolveUnknownKey(
	ctx context.Context, accessKeyID, bucket string,
) (resolution Resolution, isUnknown bool, err error) {
	for range maxUnknownKeyAttempts {
		withKey, err := c.resolveWithConfig(ctx, accessKeyID, indexquery.ResolveQuery{})
		if err != nil || withKey.AccessKey != nil {
			return Resolution{}, false, err
		}
		resolution, err = c.Resolve(ctx, "", bucket, "", model.LatestVersion)
		if err != nil {
			return Resolution{}, false, err
		}
		if state := resolution.State; state.Lineage == withKey.State.Lineage &&
			state.ConfigVersion == withKey.State.ConfigVersion {
			return resolution, true, nil
		}
	}
	return Resolution{}, false, nil
}

func (c *Core) resolveWithCache(
	ctx context.Context, accessKeyID string, query indexquery.ResolveQuery,
) (resolution Resolution, isResolved bool, err error) {
	cache := c.config.Load()
	cachedKey, hasKey := loadRecord[model.AccessKey](&cache.accessKeys, accessKeyID)
	cachedBucket, hasBucket := loadRecord[model.Bucket](&cache.buckets, query.Bucket)
	if !hasKey || !hasBucket {
		return Resolution{}, false, nil
	}
	result, state, err := c.lookUp(ctx, query)
	if err != nil || !cache.isCurrent(state) {
		return Resolution{}, false, err
	}
	return Resolution{
		AccessKey: cachedKey, Bucket: cachedBucket, Object: result.Object, State: state,
		OvertakenUploads: result.OvertakenUploads,
	}, true, nil
}

func (c *Core) resolveWithConfig(
	ctx context.Context, accessKeyID string, query indexquery.ResolveQuery,
) (Resolution, error) {
	query.IncludeConfig, query.AccessKeyID = true, accessKeyID
	result, state, err := c.lookUp(ctx, query)
	if err != nil {
		return Resolution{}, err
	}
	cache := c.getConfigCache(state)
	return Resolution{
		AccessKey: storeRecord(&cache.accessKeys, accessKeyID, result.AccessKey),
		Bucket:    cache.storeBucket(query.Bucket, result.Bucket, c.maxCachedDocumentBytes),
		Object:    result.Object,
		State:     state,

		OvertakenUploads: result.OvertakenUploads,
	}, nil
}

// getConfigCache returns the cache for the configuration version of state. The client keeps it
// unless it already has a newer one, the version is unknown, or the cluster is closed and must see the access key of
// each lookup.
func (c *Core) getConfigCache(state *indexquery.State) *configCache {
	current := c.config.Load()
	if current.isCurrent(state) {
		return current
	}
	created := &configCache{lineage: state.Lineage, version: state.ConfigVersion}
	mayCache := !state.IsClosed && state.ConfigVersion != indexquery.UnknownConfigVersion
	if mayCache && (state.Lineage != current.lineage || state.ConfigVersion > current.version) {
		c.config.CompareAndSwap(current, created)
	}
	return created
}

// loadRecord reports true for the empty name, which needs no record.
func loadRecord[Record any](records *sync.Map, name string) (*Record, bool) {
	if name == "" {
		return nil, true
	}
	value, _ := records.Load(name)
	record, isCached := value.(*Record)
	return record, isCached
}

// storeRecord returns the first record that was stored under name.
func storeRecord[Record any](records *sync.Map, name string, record *Record) *Record {
	if record == nil {
		return nil
	}
	stored, _ := records.LoadOrStore(name, record)
	return stored.(*Record)
}

func (c *Core) usesQuorumReads(known *indexquery.State) bool {
	return c.quorumReader != nil && len(known.Members) > 0
}

func (c *Core) lookUp(
	ctx context.Context, query indexquery.ResolveQuery,
) (*indexquery.ResolveResult, *indexquery.State, error) {
	if !c.usesQuorumReads(c.state.Load()) {
		return c.environment.LookUpWithReadIndex(ctx, query)
	}
	waiter := c.quorumReader.startLookup(query)
	if waiter == nil {
		return nil, nil, newLookupOverloadError()
	}
	return c.awaitLookup(ctx, query, waiter)
}

// awaitLookup returns the answer of a quorum read, or repeats query if that is not confirmed. A
// round ends within a few timeouts, so the wait for it ignores ctx.
func (c *Core) awaitLookup(
	ctx context.Context, query indexquery.ResolveQuery, waiter *PendingLookup,
) (*indexquery.ResolveResult, *indexquery.State, error) {
	c.environment.AwaitLookup(waiter)
	if outcome := waiter.outcome; outcome.Result != nil && outcome.Result.Error == nil {
		return outcome.Result, outcome.State, nil
	}
	c.unconfirmedLookups.Inc()
	return c.environment.LookUpWithReadIndex(ctx, query)
}

func (c *Client) lookUpWithReadIndex(
	ctx context.Context, query indexquery.ResolveQuery,
) (*indexquery.ResolveResult, *indexquery.State, error) {
	response, index, err := c.lookups.submit(ctx, query)
	if err != nil {
		// A caller that gives up before its batch does would not learn why the members refuse it.
		if lastErr := c.getLastReadError(); lastErr != nil && ctx.Err() != nil {
			err = model.Errorf(model.CodeUnavailable, "%w; the last read failed: %v", err, lastErr)
		}
		return nil, nil, err
	}
	result := new(response.Results[index].GetResolveResult())
	if result.Error != nil {
		return nil, nil, result.Error
	}
	return result, &response.State, nil
}

func (c *Client) sendLookups(ctx context.Context, lookups []indexquery.ResolveQuery) (*wire.ReadResponse, error) {
	queries := make([]indexquery.Query, len(lookups))
	for index := range lookups {
		queries[index].Resolve = &lookups[index]
	}
	c.lookupBatchSizes.Observe(float64(len(queries)))
	return c.read(ctx, queries, minLookupHedgeDelay)
}

// RefreshState returns the state of a view that is at least as new as the call.
func (c *Client) RefreshState(ctx context.Context) (indexquery.State, error) {
	_, state, err := c.lookUpWithReadIndex(ctx, indexquery.ResolveQuery{})
	if err != nil {
		return indexquery.State{}, err
	}
	return *state, nil
}
