package salvage

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

func TestKnownBugRestoreListsARepairableObjectAsWithoutBytes(t *testing.T) {
	c, archive := startUnreplicatedCluster(t, 1), t.TempDir()
	objects := c.putMultipartObjects(1)
	follower := c.StartBackupFollower(archive)
	c.WaitUntilArchived(archive)
	require.NoError(t, follower.Process.Kill())
	harness.WaitUntil(t, func() error { return c.checkCopyCount(2) })
	until := time.Now().Format(time.RFC3339Nano)
	for key := range objects {
		_, err := c.photos.Client.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: &c.photos.Name, Key: &key, CopySource: new(c.photos.Name + "/" + key),
			Metadata: map[string]string{"caption": "mistake"}, MetadataDirective: "REPLACE",
		})
		require.NoError(t, err)
	}
	// The copy has one blob, so the two parts have then been collected.
	harness.WaitUntil(t, func() error { return c.checkCopyCount(1) })
	c.wipeMembers()
	output := c.Run("restore", "--until", until, archive)
	c.Run("finish-restore")
	c.Run("open")
	c.WaitForReadiness("gateway-1")
	c.photos.RequireObjects(objects)
	var violation error
	if strings.Contains(output, "no bytes: "+c.photos.Name+"/") {
		violation = errors.New(`restore printed "no bytes" for an object that finish-restore repaired`)
	}
	knownbug.ExpectFailure(t, violation)
}
