package metagroup

import (
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index"
	"photostore/test/harness"
)

// Two members have a bucket that the log never had.
func TestEquallyDivergedMembersAnswerNoClientUntilAnOperatorDecides(t *testing.T) {
	cluster := startForkCluster(t, 3)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("photo", 100)
	createUnloggedBuckets(t, cluster, "unlogged", "unlogged")
	require.Contains(t, cluster.TryRun("member", "verify").Stderr, "the index of meta-3 differs")

	harness.WaitUntil(t, func() error {
		if result := cluster.TryRun("status"); !strings.Contains(result.Stdout+result.Stderr, "member remove meta-3") {
			return errors.New(result.Stdout + result.Stderr)
		}
		return nil
	})
	err := bucket.DeleteObject(t.Context(), "photo")
	require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)
	requireUnavailable(t, bucket, "photo")

	cluster.Run("member", "remove", "meta-3")
	cluster.WaitForReadiness("gateway-1")
	_, err = bucket.GetObject(t.Context(), "photo")
	require.NoError(t, err)
}

// createUnloggedBuckets adds one of bucketNames to the index of meta-1, and the other to that of meta-2.
func createUnloggedBuckets(t *testing.T, cluster *harness.Cluster, bucketNames ...string) {
	state, err := cluster.ConnectMetadata().RefreshState(t.Context())
	require.NoError(t, err)
	cluster.Run("member", "verify")
	createdAt := time.Now().Add(time.Hour).UnixMilli()
	stopAtEqualPositions(t, cluster, "meta-1", "meta-2")
	for position, name := range []string{"meta-1", "meta-2"} {
		unlogged := model.Proposal{Index: state.Index, Data: codec.Marshal(indexcmd.Batch{
			Version: indexcmd.BatchVersion, Cluster: state.Cluster, Lineage: state.Lineage, Session: 1, Sequence: 1,
			Generation: state.Generation + 1000, KnownIndex: state.Index, Time: createdAt,
			Commands: []indexcmd.Command{{CreateBucket: &model.Bucket{Name: bucketNames[position]}}},
		})}
		stored := openStoppedIndex(t, cluster, name)
		_, err = stored.Apply([]model.Proposal{unlogged}, stored.GetPosition())
		require.NoError(t, err)
		require.NoError(t, stored.Sync())
		require.NoError(t, stored.Close())
	}
	cluster.Start("meta-1", "meta-2")
	cluster.WaitForReadiness(cluster.ListNames(harness.RoleMeta)...)
}

func openStoppedIndex(t *testing.T, cluster *harness.Cluster, name string) *index.Index {
	stored, err := index.Open(index.Config{
		Directory: filepath.Join(cluster.Dev.GetNodeDirectory(name), "index"), CacheBytes: 64 << 20,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	return stored
}

// stopAtEqualPositions stops two members that have applied the same entries. The same unlogged batch would otherwise
// precede an entry on one and follow it on the other.
func stopAtEqualPositions(t *testing.T, cluster *harness.Cluster, first, second string) {
	harness.WaitUntil(t, func() error {
		cluster.Terminate(first, second)
		var positions []model.LogIndex
		for _, name := range []string{first, second} {
			stored := openStoppedIndex(t, cluster, name)
			positions = append(positions, stored.GetPosition().Index)
			require.NoError(t, stored.Close())
		}
		if positions[0] == positions[1] {
			return nil
		}
		t.Logf("the members stopped at the log indexes %v", positions)
		cluster.Start(first, second)
		cluster.WaitForReadiness(first, second)
		return errors.New("the members have applied different entries")
	})
}

func TestVerifyFailsIfAllIndexesDiffer(t *testing.T) {
	cluster := startForkCluster(t, 3)
	createUnloggedBuckets(t, cluster, "first", "second")
	result := cluster.TryRun("member", "verify")
	require.NotZero(t, result.ExitCode)
	require.Regexp(t, "the index of meta-. differs from the other members'", result.Stderr)
}
