package salvage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// gateway-1 discards the first attempt of a PUT unless a background request has shown it the change already.
// One discarded attempt among all PUTs is sufficient.
func TestRestoreReportsNoAcknowledgedPutAsFailed(t *testing.T) {
	c := startClusterWithMembers(t, 3, 3)
	c.Run("collection", "off")
	c.AddNodes(harness.RoleGateway, 1)
	c.WaitForReadiness("gateway-2")
	otherClient := c.OpenBucket(c.photos.Name, "gateway-2").Client
	backup := c.takeBackup()
	objects := map[string][]byte{}
	for index := range 40 {
		acl := []types.BucketCannedACL{"public-read", "private"}[index%2]
		_, err := otherClient.PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &c.photos.Name, ACL: acl})
		require.NoError(t, err)
		key := fmt.Sprint("photo-", index)
		objects[key] = c.photos.PutRandomObject(key, 100)
	}

	c.runDrill(backup)
	c.photos.RequireObjects(objects)
	var violation error
	if failedCount := strings.Count(c.Run("copy-back", "--dry-run"), "failed\t"); failedCount > 0 {
		violation = fmt.Errorf("%d of %d acknowledged PUTs are reported as failed", failedCount, len(objects))
	}
	require.NoError(t, violation)
}
