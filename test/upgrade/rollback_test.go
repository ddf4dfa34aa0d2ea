package upgrade

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// The data nodes run release 0.4.0 during the DELETE, so they store only its witness.
func TestRollbackIsNoticedInFormat4(t *testing.T) {
	cluster := startOldCluster(t, release040)
	metaNames, dataNames := cluster.ListNames(harness.RoleMeta), cluster.ListNames(harness.RoleData)
	restartNodes(cluster, metaNames...)
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("deleted", 100)
	cluster.Pause(metaNames...)
	oldDisks := map[string]string{}
	for _, name := range metaNames {
		oldDisks[name] = cluster.SnapshotDisk(name)
	}
	cluster.Resume(metaNames...)
	require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
	cluster.KillAll()
	for _, name := range metaNames {
		cluster.RollBackDisk(name, oldDisks[name])
	}
	waitForRefusal := func(reason string) {
		harness.WaitUntil(t, func() error {
			if result := cluster.TryRun("status"); !strings.Contains(result.Stderr, reason) {
				return errors.New(result.Stdout + result.Stderr)
			}
			return nil
		})
		_, err := bucket.GetObject(t.Context(), "deleted")
		require.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err), "%v", err)
	}

	cluster.Start(append(metaNames, "gateway-1")...)
	waitForRefusal("cannot rule out a rollback")
	cluster.Start(dataNames...)
	waitForRefusal("is fenced")
}
