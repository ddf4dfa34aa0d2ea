package metagroup

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

func TestKnownBugFormerGroupServesNothingAfterAnAbandonedRestore(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	directory := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", directory)
	bucket.PutRandomObject("kept", 100)
	formerDisk := copyRunningDisk(cluster, "meta-1")
	restoreBackup := func() {
		cluster.Kill("meta-1")
		cluster.Wipe("meta-1")
		cluster.Start("meta-1")
		cluster.Run("restore", "--accept-loss", directory)
	}
	dataNodes := cluster.ListNames(harness.RoleData)
	cluster.Kill(dataNodes...)
	restoreBackup()
	cluster.Start(dataNodes...)
	cluster.WaitForReadiness(dataNodes...) // Each has now registered with the restored group.
	harness.WaitUntil(t, func() error {
		if _, err := bucket.GetObject(t.Context(), "kept"); !strings.Contains(fmt.Sprint(err), "closed") {
			return fmt.Errorf("the gateway has not seen the restore: %w", err)
		}
		return nil
	})
	cluster.Kill("meta-1")
	cluster.RollBackDisk("meta-1", formerDisk)
	cluster.Start("meta-1")
	cluster.WaitForReadiness("meta-1")
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, violation := bucket.GetObject(ctx, "kept")
	if violation != nil {
		directory = filepath.Join(t.TempDir(), "former")
		cluster.Run("backup", "--allow-stale", "--meta", cluster.GetNode("meta-1").Address, directory)
		restoreBackup()
		cluster.Run("finish-restore")
		cluster.Run("open")
	}
	cluster.WaitForReadiness("gateway-1")
	_, err := bucket.GetObject(t.Context(), "kept")
	require.NoError(t, err)
	knownbug.ExpectFailure(t, violation)
}
