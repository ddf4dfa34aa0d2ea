package salvage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/salvage"
	"photostore/test/harness"
)

func TestErasureCheckFindsAVersionThatWasCopiedBackAfterOpen(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	_, err := versioned.Client.PutBucketPolicy(t.Context(), &s3.PutBucketPolicyInput{
		Bucket: &versioned.Name, Policy: new(`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow",
			"Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::versioned/*"}]}`),
	})
	require.NoError(t, err)
	backup := c.takeBackup()
	c.putText(versioned, "photo", "original", "")
	markUndoTime()
	c.putText(versioned, "photo", "redacted", "")
	c.runDrill(backup)
	markUndoTime()
	before, keysPath := time.Now(), filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.WriteFile(keysPath, []byte("versioned/photo\n"), 0o600))
	c.Run("copy-back", "--keys", keysPath)
	require.Len(t, listVersionKeys(t, versioned), 2)
	require.Contains(t, c.ListErasureHolders(before, "--versions-gone=0s"), "bucket:versioned")
}

func TestErasureCheckNamesADiskThatTheRestoredIndexLacks(t *testing.T) {
	c := startCluster(t, 3)
	harness.PutNumberedObjects(t, c.photos, "photo-", 40)
	backup := c.takeBackup()
	newNames := c.AddNodes(harness.RoleData, 1)
	c.WaitUntilSettled()
	c.Kill(newNames...)
	c.runDrill(backup)
	before := time.Now()
	waitForDataNodes := func() (holders []string) {
		harness.WaitUntil(t, func() error {
			holders = c.ListErasureHolders(before)
			for _, name := range c.ListNames(harness.RoleData) {
				if slices.Contains(holders, "grace_period:") || slices.Contains(holders, "data_node:"+name) {
					return fmt.Errorf("the holders are %q", holders)
				}
			}
			return nil
		})
		return holders
	}
	require.Contains(t, waitForDataNodes(), "replaced_disk:unregistered")
	require.NotContains(t, c.ListErasureHolders(before, "--wiped-unknown-disks"), "replaced_disk:unregistered")
	c.Start(newNames...)
	c.WaitForStatus(func(status *statusapi.Status) error {
		if !salvage.IsNeeded(status) {
			return fmt.Errorf("%s has not reported its unsearched disk", newNames[0])
		}
		return nil
	})
	c.Run("finish-restore")
	require.NotContains(t, waitForDataNodes(), "replaced_disk:unregistered")
}
