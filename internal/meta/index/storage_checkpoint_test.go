package index

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/index/apply"
)

var _ consensus.StateMachine = (*Index)(nil)

func computeTestChecksum(t testing.TB, index *Index) uint64 {
	checksum, err := index.PrepareChecksum()(context.Background())
	require.NoError(t, err)
	return checksum
}

func TestInstallReplacesTheStateDurably(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "before"))
	expectedChecksum := computeTestChecksum(t, f.Index)
	position, err := f.Checkpoint("/checkpoint")
	require.NoError(t, err)
	require.Equal(t, f.GetPosition(), position)
	f.requireCommit(f.buildPut(bucket, "after"))
	require.NotEqual(t, expectedChecksum, computeTestChecksum(t, f.Index))

	require.NoError(t, f.Install("/checkpoint"))
	require.NotNil(t, f.resolveObject("photos", "before", model.LatestVersion))
	require.Nil(t, f.resolveObject("photos", "after", model.LatestVersion))
	restarted := openTestIndex(t, f.fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, position, restarted.GetPosition())
	require.Equal(t, expectedChecksum, computeTestChecksum(t, restarted))
}

func TestSyncMakesAppliedEntriesDurable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.requireCommit(f.buildPut(f.createBucket(model.Bucket{Name: "photos"}), "a"))
	require.NoError(t, f.Sync())
	restarted := openTestIndex(t, f.fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, computeTestChecksum(t, f.Index), computeTestChecksum(t, restarted))
}

func TestStartLineageDisablesCollectionAndRefusesOldBatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	lastVersion := f.requireCommit(f.buildPut(bucket, "a")).Version
	oldBatch := f.buildBatch(f.buildPut(bucket, "b"))
	require.Error(t, f.StartLineage(model.AppliedPosition{Index: 1}, model.RestoreBackup))
	require.NoError(t, f.StartLineage(f.GetPosition(), model.RestoreBackup))

	require.False(t, f.GetSettings().CollectionEnabled)
	require.Equal(t, model.CodeWrongCluster, getCode(f.applyBatch(oldBatch).Error))
	require.Greater(t, f.requireCommit(f.buildPut(bucket, "a")).Version, lastVersion+apply.RestoreIDGap)
}

// Each log entry writes one version, so a view's version must follow from its log index.
func TestReadsMatchTheirStateDuringApplyAndInstall(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	offset := uint64(f.requireCommit(f.buildPut(bucket, "a")).Version) - uint64(f.GetState().Index)
	ctx, cancel := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 2 {
		readers.Go(func() {
			for ctx.Err() == nil {
				results, state, err := f.Read([]indexquery.Query{
					{Resolve: &indexquery.ResolveQuery{Bucket: "photos", Key: "a"}},
					{ListObjects: &indexquery.ListObjectsQuery{Range: indexquery.ListRange{Bucket: bucket, Limit: 1}}},
				})
				expected := model.VersionID(uint64(state.Index) + offset)
				if !assert.NoError(t, err) || !assert.Equal(t, expected, results[0].Object.Version) ||
					!assert.Equal(t, expected, results[1].Objects.Objects[0].Version) {
					return
				}
			}
		})
	}
	for range 5 {
		_, err := f.Checkpoint("/checkpoint")
		require.NoError(t, err)
		for i := range 200 {
			f.requireCommit(f.buildPut(bucket, "a"))
			if i == 100 {
				require.NoError(t, f.Install("/checkpoint"))
			}
		}
	}
}

func TestVerifyCheckpointFindsDamageInEveryFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(f.buildPut(bucket, "in a table"))
	require.NoError(t, f.database.Flush())
	f.requireCommit(f.buildPut(bucket, "in the write-ahead log"))
	position, err := f.Checkpoint("/checkpoint")
	require.NoError(t, err)
	require.NoError(t,
		checkpoint.Verify(t.Context(), CheckpointVerifier{}, f.fs, "/checkpoint", position.Index))

	names, err := f.fs.List("/checkpoint")
	require.NoError(t, err)
	damagedCount := 0
	for _, name := range names {
		path := "/checkpoint/" + name
		info, err := f.fs.Stat(path)
		require.NoError(t, err)
		isChecksummed := strings.HasSuffix(name, ".sst") ||
			strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "MANIFEST")
		if !isChecksummed || info.Size() < 100 {
			continue
		}
		damaged := vfs.NewMem()
		_, err = vfs.Clone(f.fs, damaged, "/checkpoint", "/checkpoint")
		require.NoError(t, err)
		file, err := damaged.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), info.Size()/2)
		require.NoError(t, errors.Join(err, file.Close()))
		require.Error(t,
			checkpoint.Verify(t.Context(), CheckpointVerifier{}, damaged, "/checkpoint", position.Index), name)
		damagedCount++
	}
	require.GreaterOrEqual(t, damagedCount, 3)
}
