package gateway_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// buildSignedPutHeader returns the header of a PUT that is signed as an SDK signs it, not in its URL.
func buildSignedPutHeader(t *testing.T, cluster *harness.Cluster, path string, size int) string {
	const payloadHash = "UNSIGNED-PAYLOAD"
	request, err := http.NewRequest(http.MethodPut, "http://"+cluster.GetNode("gateway-1").Address+path, nil)
	require.NoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	layout := cluster.GetLayout()
	accessKey := aws.Credentials{AccessKeyID: layout.AccessKeyID, SecretAccessKey: layout.SecretAccessKey}
	require.NoError(t,
		v4.NewSigner().SignHTTP(t.Context(), accessKey, request, payloadHash, "s3", "us-east-1", time.Now()))
	var header strings.Builder
	fmt.Fprintf(&header, "PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", path, request.URL.Host, size)
	require.NoError(t, request.Header.Write(&header))
	return header.String() + "\r\n"
}

// A small PUT keeps a copy of its body, in case its access key or bucket changes meanwhile.
func TestSlowSmallUploadsStayWithinTheMemoryBudget(t *testing.T) {
	const memoryBytes, photoSize, uploadCount = 512 << 20, 256 << 10, 1600
	skipUnderRaceDetector(t)
	cluster, bucket := startSmallCluster(t, harness.Options{ReplicaCount: 1}, fmt.Sprint("--memory=", memoryBytes))
	photo := bucket.PutRandomObject("photo", photoSize)
	connections := make([]net.Conn, uploadCount)
	for index := range connections {
		connections[index] = dialAsPhone(t, cluster.GetNode("gateway-1").Address)
		header := buildSignedPutHeader(t, cluster, fmt.Sprint("/", bucket.Name, "/photo-", index), photoSize)
		_, err := fmt.Fprintf(connections[index], "%s%s", header, photo[:photoSize-1])
		require.NoError(t, err)
	}
	for _, connection := range connections {
		_, err := connection.Write(photo[photoSize-1:])
		require.NoError(t, err)
		require.NoError(t, requireResponse(t, connection).Body.Close())
	}
	bucket.RequireObject("photo-0", photo)
	peakBytes := cluster.ReadPeakMemory("gateway-1")
	t.Logf("peak resident memory: %d MiB", peakBytes>>20)
	assert.Less(t, peakBytes, memoryBytes)
}

// The gateway has cached the key and the bucket, and no lookup has told it of the change.
func TestSmallPutFollowsAChangeMadeThroughAnotherProcess(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{})
	other := cluster.OpenBucket(bucket.Name, "gateway-2")
	for round := range 10 {
		var writer struct {
			ID     string `json:"access_key_id"`
			Secret string `json:"secret_access_key"`
		}
		require.NoError(t,
			json.Unmarshal([]byte(cluster.Run("key", "create", "--json", "--write", bucket.Name)), &writer))
		client := cluster.NewS3Client("gateway-1", func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(writer.ID, writer.Secret, "")
		})
		content := fmt.Appendf(nil, "content %d", round)
		require.NoError(t, buildPut([]byte("first"))(t.Context(), client, &bucket.Name))

		require.NoError(t, other.DeleteObject(t.Context(), *photoKey))
		require.NoError(t, deleteBucket(t.Context(), other.Client, &bucket.Name))
		require.NoError(t, createBucket(t.Context(), other.Client, &bucket.Name))
		require.NoError(t, buildPut(content)(t.Context(), client, &bucket.Name))
		other.RequireObject(*photoKey, content)

		cluster.Run("key", "revoke", writer.ID)
		require.Equal(t,
			"InvalidAccessKeyId", harness.GetErrorCode(buildPut([]byte("revoked"))(t.Context(), client, &bucket.Name)))
		other.RequireObject(*photoKey, content)
	}
}
