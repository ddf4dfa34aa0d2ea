package formats

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

func TestUpgradeKeepsStoredVersionIDsAndCountsBuckets(t *testing.T) {
	cluster := startArchivedCluster(t, "testdata/format-1.zip")
	metadata := cluster.ConnectMetadata()
	harness.WaitUntil(t, func() error {
		_, state, err := metadata.Query(t.Context(), indexquery.Query{BucketUsage: true})
		if err == nil && state.IDKey.IsZero() {
			return errors.New("the cluster has no ID key")
		}
		return err
	})
	bucket := cluster.OpenBucket(versionedBucket, "gateway-1")
	var usage []indexquery.BucketUsage
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("bucket", "list", "--json")), &usage))
	require.Contains(t, usage, indexquery.BucketUsage{Name: bucket.Name, Usage: indexquery.Usage{
		NoncurrentVersions: 3, NoncurrentBytes: int64(len("null" + "first" + "second")), DeleteMarkers: 1,
	}})

	listing, err := bucket.Client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	key, second, first := listing.Versions[0].Key, listing.Versions[0].VersionId, listing.Versions[1].VersionId
	require.Len(t, *first, model.PlainIDLength)
	for _, version := range []*string{first, second} {
		_, err = bucket.Client.PutObjectAcl(t.Context(), &s3.PutObjectAclInput{
			Bucket: &bucket.Name, Key: key, VersionId: version, ACL: "public-read",
		})
		require.NoError(t, err)
	}
	_, err = bucket.Client.DeleteObject(t.Context(), &s3.DeleteObjectInput{
		Bucket: &bucket.Name, Key: key, VersionId: listing.DeleteMarkers[0].VersionId,
	})
	require.NoError(t, err)
	getAnonymously := func(version string) int {
		response, err := http.Get(fmt.Sprintf("http://%s/%s/%s?versionId=%s",
			cluster.GetNode("gateway-1").Address, bucket.Name, *key, version))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, getAnonymously(*second), "the version is current")
	require.Equal(t, http.StatusForbidden, getAnonymously(*first))

	written, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: key, Body: strings.NewReader("third"), ACL: "public-read",
	})
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, getAnonymously(*written.VersionId))
	lastPlainID := metadata.GetState().IDKey.LastPlainID
	for guess := range lastPlainID + 20 {
		require.Equal(t, http.StatusForbidden, getAnonymously(fmt.Sprintf("%016x", guess+1)))
	}
}
