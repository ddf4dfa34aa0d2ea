package metagroup

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestDeletedKeysAndMetadataLeaveEveryMembersFiles(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	key, caption, tag := rand.Text(), rand.Text(), rand.Text()
	_, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: &key, Body: strings.NewReader("content"),
		Metadata: map[string]string{"caption": caption}, Tagging: new("person=" + tag),
	})
	require.NoError(t, err)
	kept := bucket.PutRandomObjects("kept", 20, 1000)
	require.NoError(t, bucket.DeleteObject(t.Context(), key))

	members := cluster.ListNames(harness.RoleMeta)
	cluster.Terminate(members...)
	require.NotEmpty(t, cluster.FindBytes(members[0], []byte(caption)))
	cluster.SetArguments(string(harness.RoleMeta), "--erasure-interval=1s")
	cluster.Start(members...)
	cluster.WaitForReadiness(members...)
	appliedAt := time.Now()
	for _, name := range members {
		harness.WaitUntil(t, func() error {
			if erasedUntil := cluster.ReadMetric(name,
				"photostore_index_erased_until_seconds"); erasedUntil <= float64(appliedAt.Unix()) {
				return fmt.Errorf("%s has erased until %.0f, expected after %d", name, erasedUntil, appliedAt.Unix())
			}
			return nil
		})
	}
	bucket.RequireObjects(kept)
	cluster.Run("member", "verify")
	cluster.Kill(members...)
	for _, name := range members {
		for _, text := range []string{key, caption, tag} {
			require.Empty(t, cluster.FindBytes(name, []byte(text)), name)
		}
	}
	cluster.StartAll()
	bucket.RequireObjects(kept)
}
