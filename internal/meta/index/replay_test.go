package index

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestReplayAppliesEverySubmittedProposalAsApplyDoes(t *testing.T) {
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	// Few keys make most prefetched rows stale before their execution.
	for number := range 600 {
		f.requireCommit(f.buildPut(bucket, formatKey(number%7)))
	}
	expected, err := f.ComputeRowChecksum(t.Context())
	require.NoError(t, err)
	readErr := errors.New("the log has a gap")
	for _, groupSize := range []int{1, 5, len(f.log)} {
		rebuilt := openConfiguredIndex(f, Config{FS: vfs.NewMem(), CacheBytes: testCacheBytes})
		require.ErrorIs(t, rebuilt.Replay(func(submit func([]model.Proposal, model.AppliedPosition) error) error {
			for group := range slices.Chunk(f.log, groupSize) {
				require.NoError(t, submit(group, model.AppliedPosition{Index: group[len(group)-1].Index}))
			}
			return readErr
		}), readErr)
		actual, err := rebuilt.ComputeRowChecksum(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, actual, "groups of %d proposals", groupSize)
	}
}

func TestReplayEndsWithTheErrorOfTheIndex(t *testing.T) {
	closed := openConfiguredIndex(t, Config{FS: vfs.NewMem(), CacheBytes: testCacheBytes})
	require.NoError(t, closed.Close())
	_, expected := closed.Apply(nil, model.AppliedPosition{Index: 1})
	require.ErrorIs(t, closed.Replay(func(submit func([]model.Proposal, model.AppliedPosition) error) error {
		for index := model.LogIndex(1); ; index++ {
			if err := submit(nil, model.AppliedPosition{Index: index}); err != nil {
				return err
			}
		}
	}), expected)
}
