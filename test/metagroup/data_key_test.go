package metagroup

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

func TestRotatedDataKeySealsOnlyOnceABackupHoldsIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	cluster.CreateBucket("photos").PutRandomObject("first", 100)
	client := cluster.ConnectMetadata()
	getSealingKey := func() model.DataKeyID {
		state, err := client.RefreshState(t.Context())
		require.NoError(t, err)
		return state.SealingKey
	}
	cluster.Run("backup", filepath.Join(t.TempDir(), "before"))
	firstKey := getSealingKey()
	cluster.Run("data-key", "rotate")
	require.Equal(t, firstKey, getSealingKey())
	require.Contains(t, cluster.Run("data-key", "reencrypt", "--dry-run"), firstKey.String())
	require.Equal(t, firstKey, getSealingKey())

	cluster.Run("backup", filepath.Join(t.TempDir(), "after"))
	secondKey := getSealingKey()
	require.NotEqual(t, firstKey, secondKey)

	cluster.Run("data-key", "rotate")
	cluster.Run("data-key", "reencrypt")
	thirdKey := getSealingKey()
	require.NotEqual(t, secondKey, thirdKey)

	cluster.Run("data-key", "rotate")
	cluster.StartBackupFollower(filepath.Join(t.TempDir(), "archive"))
	harness.WaitUntil(t, func() error {
		if getSealingKey() == thirdKey {
			return errors.New("the archive has not activated the fourth key")
		}
		return nil
	})
}

func TestBackupBeforeTheFirstUploadHoldsItsDataKey(t *testing.T) {
	t.Parallel()
	for _, isArchive := range []bool{false, true} {
		cluster := harness.StartCluster(t, harness.Options{
			MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 16,
		})
		client, directory := cluster.ConnectMetadata(), filepath.Join(t.TempDir(), "backup")
		if isArchive {
			cluster.StartBackupFollower(directory)
		} else {
			cluster.Run("backup", directory)
		}
		var settings *model.Settings
		harness.WaitUntil(t, func() error {
			result, _, err := client.Query(t.Context(), indexquery.Query{Settings: true})
			if settings = result.Settings; err == nil && settings.LastBackupAt == 0 {
				return errors.New("no backup is recorded")
			}
			return err
		})
		cluster.CreateBucket("photos").PutRandomObject("first", 100)
		result, _, err := client.Query(t.Context(), indexquery.Query{DataKeys: true})
		require.NoError(t, err)
		require.Len(t, result.DataKeys, 1)
		require.LessOrEqual(t, result.DataKeys[0].CreatedAt, settings.LastBackupAt, "isArchive: %v", isArchive)
	}
}

func TestStaleBackupBeforeTheFirstUploadHoldsItsDataKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 16,
	})
	client := cluster.ConnectMetadata()
	countDataKeys := func() int {
		result, _, err := client.Query(t.Context(), indexquery.Query{DataKeys: true})
		require.NoError(t, err)
		return len(result.DataKeys)
	}
	keyCountBeforeBackup := countDataKeys()
	photos := cluster.CreateBucket("photos")
	cluster.Run("backup", "--allow-stale", filepath.Join(t.TempDir(), "backup"))
	photos.PutRandomObject("first", 100)
	require.Equal(t, keyCountBeforeBackup, countDataKeys())
}
