package salvage

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func (c *testCluster) denyReads(keyPattern string) {
	_, err := c.photos.Client.PutBucketPolicy(c.t.Context(), &s3.PutBucketPolicyInput{
		Bucket: &c.photos.Name,
		Policy: new(`{"Statement": {"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject",
			"Resource": "arn:aws:s3:::photos/` + keyPattern + `"}}`),
	})
	require.NoError(c.t, err)
}

func TestSalvagedBucketHasTheDenialsOfItsSource(t *testing.T) {
	c := startCluster(t, 3)
	requireDenied := func(key string) {
		_, err := c.openBucket("salvaged-photos").GetObject(t.Context(), key)
		require.Equal(t, http.StatusForbidden, harness.GetHTTPStatus(err), key)
	}
	c.denyReads("private/*")
	backup := c.takeBackup()
	c.photos.PutRandomObject("private/photo", 100)
	shared := c.photos.PutRandomObject("shared/photo", 100)
	c.runDrill(backup)
	requireDenied("private/photo")
	c.openBucket("salvaged-photos").RequireObject("shared/photo", shared)

	// The bucket exists now, and its source has another policy.
	c.denyReads("*.raw")
	c.Run("collection", "off")
	backup = c.takeBackup()
	c.photos.PutRandomObject("photo.raw", 100)
	readPolicy := func() string {
		output, err := c.photos.Client.GetBucketPolicy(t.Context(),
			&s3.GetBucketPolicyInput{Bucket: new("salvaged-photos")})
		require.NoError(t, err)
		return *output.Policy
	}
	c.Run("restore", "--dry-run", "--revert", backup)
	require.NotContains(t, readPolicy(), "*.raw")
	c.Run("restore", "--revert", backup)
	requireDenied("photo.raw")
	requireDenied("private/photo")
}
