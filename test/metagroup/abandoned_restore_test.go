package metagroup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// The former directory holds nothing that the recovery log lacks, so another restore ends the outage.
func TestFormerDirectoryIsRestoredAfterARestoreHasServed(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	objects := bucket.PutRandomObjects("before-", 2, 100)
	cluster.WaitUntilRecoverable()
	formerDisk := copyRunningDisk(cluster, "meta-1")
	cluster.WipeMetadata()
	cluster.Run("restore")
	cluster.WaitUntilSettled()
	objects["after"] = bucket.PutRandomObject("after", 100)

	cluster.RollBackDisk("meta-1", formerDisk)
	cluster.Start("meta-1")
	waitUntilFenced(t, cluster, "meta-1")
	cluster.Run("restore")
	waitUntilReadable(t, bucket, "after")
	bucket.RequireObjects(objects)
}

// The data nodes follow the new lineage, which may have acknowledged changes of its own.
func TestFormerDirectoryIsFencedAndCanBeCopiedAfterALossWasAccepted(t *testing.T) {
	cluster := startForkCluster(t, 1)
	bucket := cluster.CreateBucket("photos")
	directory := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", directory)
	bucket.PutRandomObject("kept", 100)
	formerDisk := copyRunningDisk(cluster, "meta-1")
	cluster.WipeMetadata()
	cluster.Run("restore", "--accept-loss", "--open", directory)
	harness.WaitUntil(t, func() error { return bucket.PutObject(t.Context(), "probe", []byte("content")) })
	cluster.WaitUntilRecoverable()

	cluster.RollBackDisk("meta-1", formerDisk)
	cluster.Start("meta-1")
	waitUntilSuperseded(t, cluster, "meta-1")
	directory = filepath.Join(t.TempDir(), "former")
	cluster.Run("backup", "--allow-stale", "--meta", cluster.GetNode("meta-1").Address, directory)
	cluster.WipeMetadata()
	cluster.Run("restore", "--accept-loss", "--open", directory)
	waitUntilReadable(t, bucket, "kept")
	require.False(t, cluster.GetStatus().Settings.CollectionEnabled)
}
