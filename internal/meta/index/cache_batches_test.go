package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestEffectsBelongToTheEntryThatReplacesACachedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	proposal := model.Proposal{Index: f.GetPosition().Index + 1}
	for _, key := range []string{"replaced", "replacement"} {
		proposal.Data = codec.Marshal(f.buildBatch(f.buildPut(bucket, key)))
		require.Equal(t, []indexcmd.Effect{{Bucket: bucket, Key: key}}, f.ListEffects(proposal))
	}
	proposal.Data = []byte{0xff}
	require.Equal(t, []indexcmd.Effect{{IsGlobal: true}}, f.ListEffects(proposal), "a malformed proposal")
}

func TestBatchCacheIsBoundedAndDropsAppliedBatches(t *testing.T) {
	t.Parallel()
	var cache batchCache
	data := make([]byte, maxCachedProposalBytes/2)
	isCached := func(index, appliedIndex model.LogIndex) bool {
		proposals := []model.Proposal{{Index: index, Data: data}}
		first := cache.getBatches(proposals, appliedIndex)[0]
		return first == cache.getBatches(proposals, appliedIndex)[0]
	}
	require.False(t, isCached(maxCachedLead+1, 0), "the entry is too far ahead")
	require.True(t, isCached(1, 0))
	require.True(t, isCached(2, 0))
	require.False(t, isCached(3, 0), "the cache is full")

	cache.dropBatches(1)
	require.False(t, isCached(1, 1), "Apply has modified this batch")
	require.True(t, isCached(3, 1))
}
