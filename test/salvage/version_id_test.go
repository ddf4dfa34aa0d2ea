package salvage

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

func TestKnownBugRestoreChangesTheVersionIDOfASalvagedUpload(t *testing.T) {
	c := startUnreplicatedCluster(t, 1)
	versioned := c.CreateVersionedBucket("versioned")
	backup := c.takeBackup()
	versionID := c.putText(versioned, "photo", "content", "")
	c.runDrill(backup)
	versioned.RequireObject("photo", []byte("content"))
	_, err := versioned.Client.HeadObject(t.Context(),
		&s3.HeadObjectInput{Bucket: &versioned.Name, Key: new("photo"), VersionId: versionID})
	if err != nil {
		require.Equal(t, "NotFound", harness.GetErrorCode(err))
	}
	knownbug.ExpectFailure(t, err)
}
