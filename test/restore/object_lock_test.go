package restore

import (
	"bytes"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/rewind"
	"photostore/test/harness"
)

func TestLockedVersionsSurviveEveryRecoveryCommand(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	bucket, ctx := c.CreateVersionedBucket("locked"), t.Context()
	client, end := bucket.Client, time.Now().AddDate(1, 0, 0).Truncate(time.Second)
	_, err := client.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{
		Bucket: &bucket.Name, ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: "Enabled"},
	})
	require.NoError(t, err)
	putRetained := func(key string, mode types.ObjectLockMode) *string {
		output, err := client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &bucket.Name, Key: &key, Body: bytes.NewReader([]byte(key)), ObjectLockMode: mode,
			ObjectLockRetainUntilDate: &end,
		})
		require.NoError(t, err)
		return output.VersionId
	}
	setLegalHold := func(status types.ObjectLockLegalHoldStatus) {
		_, err := client.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{
			Bucket: &bucket.Name, Key: new("held"), LegalHold: &types.ObjectLockLegalHold{Status: status},
		})
		require.NoError(t, err)
	}
	removeVersion := func(key string, version *string) (errorCode string) {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{
			Bucket: &bucket.Name, Key: &key, VersionId: version, BypassGovernanceRetention: new(true),
		})
		return harness.GetErrorCode(err)
	}
	readHeaders := func(key string, version *string) *s3.HeadObjectOutput {
		output, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &bucket.Name, Key: &key, VersionId: version})
		require.NoError(t, err)
		return output
	}
	c.Run("collection", "off")
	heldContent := bucket.PutRandomObject("held", 100)
	setLegalHold("ON")
	bypassed := putRetained("bypassed", "GOVERNANCE")
	until := markTime()

	setLegalHold("OFF")
	require.Empty(t, removeVersion("bypassed", bypassed))
	later := putRetained("later", "COMPLIANCE")
	c.Run("bucket", "quota", bucket.Name, "--objects", "1")
	c.WaitUntilArchived(c.directory)
	c.WaitUntilRecoverable()
	c.WipeMetadata()
	require.Equal(t, map[rewind.Action]int64{rewind.ActionRelock: 1, rewind.ActionUndelete: 1, rewind.ActionDelete: 1},
		c.rewindArchive(until).ActionCounts)
	c.WaitForReadiness("gateway-1")
	require.EqualValues(t, "ON", readHeaders("held", nil).ObjectLockLegalHoldStatus)
	require.WithinDuration(t, end, *readHeaders("bypassed", nil).ObjectLockRetainUntilDate, 0)
	require.Equal(t, "AccessDenied", removeVersion("later", later))

	beforeDelete := markTime()[len("--until="):]
	require.NoError(t, bucket.DeleteObject(ctx, "bypassed"))
	c.Run("undo", bucket.Name, "--to", beforeDelete)
	bucket.RequireObject("bypassed", []byte("bypassed"))

	c.CorruptEveryCopy(heldContent[:32])
	require.Equal(t, 1, c.TryRun("fsck", "--deep").ExitCode) // The nodes find the damage.
	result := c.TryRun("object", "drop-lost", "--force")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "locked\t"+*readHeaders("held", nil).VersionId+"\tlocked/held\n")
	setLegalHold("OFF")
	require.Contains(t, c.Run("object", "drop-lost", "--force"), "\tlocked/held\n")
}
