package metaclient

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const testDocumentSize = 1000

// startBucketGroup returns a client of a group that has every bucket and no access key, and the number of
// bucket records that the group has sent.
func startBucketGroup(t *testing.T) (*Client, *atomic.Int32) {
	group, sentCount := &fakeGroup{}, new(atomic.Int32)
	group.onRead = func(_ context.Context, queries []indexquery.Query) []indexquery.QueryResult {
		results := make([]indexquery.QueryResult, len(queries))
		for index, query := range queries {
			if query.Resolve.IncludeConfig && query.Resolve.Bucket != "" {
				sentCount.Add(1)
				results[index].Bucket = &model.Bucket{
					Name:      query.Resolve.Bucket,
					Documents: map[model.DocumentKind][]byte{model.DocumentCORS: make([]byte, testDocumentSize)},
				}
			}
		}
		return results
	}
	return startFakeGroup(t, group), sentCount
}

func TestUnknownAccessKeysDoNotFetchACachedBucket(t *testing.T) {
	client, sentCount := startBucketGroup(t)
	const requestCount = 50
	for index := range requestCount {
		resolution, err := client.Resolve(t.Context(), fmt.Sprint("key-", index), "photos", "a", model.LatestVersion)
		require.NoError(t, err)
		require.Nil(t, resolution.AccessKey)
		require.NotNil(t, resolution.Bucket, "the refusal carries the bucket's CORS headers")
	}
	assert.LessOrEqual(t, sentCount.Load(), int32(2), "one lookup, which may be hedged")
}

func TestCachedBucketDocumentsStayWithinTheirLimit(t *testing.T) {
	client, _ := startBucketGroup(t)
	client.maxCachedDocumentBytes = 10 * testDocumentSize
	for index := range 50 {
		name := fmt.Sprint("bucket-", index)
		resolution, err := client.Resolve(t.Context(), "", name, "", model.LatestVersion)
		require.NoError(t, err)
		cached, _ := loadRecord[model.Bucket](&client.config.Load().buckets, name)
		require.Same(t, resolution.Bucket, cached)
	}
	cachedCount := 0
	for range client.config.Load().buckets.Range {
		cachedCount++
	}
	assert.Equal(t, 10, cachedCount)
}

func TestRecordOfAnUnknownConfigVersionIsNotCached(t *testing.T) {
	group := &fakeGroup{}
	group.onRead = func(context.Context, []indexquery.Query) []indexquery.QueryResult {
		return []indexquery.QueryResult{{AccessKey: &model.AccessKey{ID: "key"}}}
	}
	client := startFakeGroup(t, group)
	group.updateState(func(s *indexquery.State) { s.ConfigVersion = indexquery.UnknownConfigVersion })
	resolution, err := client.Resolve(t.Context(), "key", "", "", model.LatestVersion)
	require.NoError(t, err)
	require.NotNil(t, resolution.AccessKey)
	require.Nil(t, client.GetCachedAccessKey("key"))
}
