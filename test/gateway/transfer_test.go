// Package gateway_test checks the gateway's data path against real processes.
package gateway_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"testing"
	"time"

	awssigner "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

// startSmallCluster starts one metadata node, three data nodes and two gateways without a cache.
func startSmallCluster(
	t *testing.T, options harness.Options, gatewayFlags ...string,
) (*harness.Cluster, *harness.Bucket) {
	t.Parallel()
	options.MetaNodeCount, options.DataNodeCount = 1, 3
	options.Arguments = map[string][]string{"gateway": append([]string{"--cache-size=0"}, gatewayFlags...)}
	cluster := harness.StartCluster(t, options)
	return cluster, cluster.CreateBucket("photos")
}

// presignRequest returns a request without a body for a key.
func presignRequest(t *testing.T, bucket *harness.Bucket, method, key string) *http.Request {
	presigner := s3.NewPresignClient(bucket.Client)
	presigned, err := presigner.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket.Name, Key: &key})
	switch method {
	case http.MethodPut:
		presigned, err = presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket.Name, Key: &key})
	case http.MethodDelete:
		presigned, err = presigner.PresignDeleteObject(t.Context(), &s3.DeleteObjectInput{
			Bucket: &bucket.Name, Key: &key,
		})
	}
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), method, presigned.URL, nil)
	require.NoError(t, err)
	request.Header = presigned.SignedHeader
	return request
}

func sendRequest(t *testing.T, request *http.Request) io.Reader {
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	require.Equal(t, http.StatusOK, response.StatusCode)
	return response.Body
}

func TestStreamsFiveGibibytesInBoundedMemory(t *testing.T) {
	if os.Getenv("PHOTOSTORE_TEST_LARGE") == "" {
		t.Skip("set PHOTOSTORE_TEST_LARGE=1 to write 5 GiB to the temporary directory")
	}
	const size = 5 << 30
	cluster, bucket := startSmallCluster(t, harness.Options{ReplicaCount: 1})
	sent, received := sha256.New(), sha256.New()
	upload := presignRequest(t, bucket, http.MethodPut, "video")
	upload.Body, upload.ContentLength = io.NopCloser(
		io.TeeReader(io.LimitReader(rand.NewChaCha8([32]byte{}), size), sent)), size
	sendRequest(t, upload)
	_, err := io.Copy(received, sendRequest(t, presignRequest(t, bucket, http.MethodGet, "video")))
	require.NoError(t, err)
	assert.Equal(t, sent.Sum(nil), received.Sum(nil))
	peakBytes := cluster.ReadPeakMemory("gateway-1")
	t.Logf("peak resident memory: %d MiB", peakBytes>>20)
	assert.Less(t, peakBytes, 512<<20)
}

func TestUnreadableObjectGets503OrAShortBodyAndNever404(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{})
	photo := bucket.PutRandomObject("photo", 100<<10)
	video := bucket.PutRandomObject("video", model.MaxContentSize+100<<10)
	intact := bucket.PutRandomObject("intact", 1000)
	dataNodes := cluster.ListNames(harness.RoleData)
	cluster.CorruptEveryCopy(photo[5000:5032], video[model.MaxContentSize+5000:][:32])
	_, err := bucket.GetObject(t.Context(), "photo")
	assert.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err))

	received, err := io.ReadAll(sendRequest(t, presignRequest(t, bucket, http.MethodGet, "video")))
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	assert.True(t, bytes.HasPrefix(video[:model.MaxContentSize], received), "only verified bytes were sent")

	cluster.Kill(dataNodes[1:]...)
	bucket.RequireObject("intact", intact)
	cluster.Kill(dataNodes[0])
	_, err = bucket.GetObject(t.Context(), "intact")
	assert.Equal(t, http.StatusServiceUnavailable, harness.GetHTTPStatus(err))
}

func TestDownloadDuringOverwriteAndCollectionGetsOneVersionOrAnError(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{GCGrace: 5 * time.Second})
	// The object exceeds the read-ahead and the socket buffers, so a stalled download needs later blobs.
	original := bucket.PutRandomObject("video", 6*model.MaxContentSize)
	resumedEarly := sendRequest(t, presignRequest(t, bucket, http.MethodGet, "video"))
	resumedLate := sendRequest(t, presignRequest(t, bucket, http.MethodGet, "video"))
	replacement := bucket.PutRandomObject("video", 1000)

	received, err := io.ReadAll(resumedEarly)
	require.NoError(t, err, "the grace period protects a download in progress")
	assert.True(t, bytes.Equal(original, received))

	harness.WaitUntil(t, func() error {
		for _, node := range cluster.GetStatus().DataNodes {
			if node.BlobCount != 1 {
				return fmt.Errorf("%s holds %d blobs", node.Name, node.BlobCount)
			}
		}
		return nil
	})
	received, err = io.ReadAll(resumedLate)
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	assert.True(t, bytes.HasPrefix(original, received))
	bucket.RequireObject("video", replacement)
}

func TestUploadMayTakeLongerThanTheGracePeriod(t *testing.T) {
	const grace = 4 * time.Second
	_, bucket := startSmallCluster(t, harness.Options{GCGrace: grace})
	content := make([]byte, model.MaxContentSize+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	reader, writer := io.Pipe()
	go func() {
		_, _ = writer.Write(content[:model.MaxContentSize])
		for _, value := range content[model.MaxContentSize:] {
			time.Sleep(5 * grace / 2 / 100)
			_, _ = writer.Write([]byte{value})
		}
		writer.Close()
	}()
	upload := presignRequest(t, bucket, http.MethodPut, "video")
	upload.Body, upload.ContentLength = reader, -1
	sendRequest(t, upload)
	bucket.RequireObject("video", content)
}

// A body without x-amz-content-sha256, as curl 7 sends it, is buffered until its signature is verified.
func TestBodiesWithoutADeclaredHashReleaseTheirMemory(t *testing.T) {
	_, bucket := startSmallCluster(t, harness.Options{})
	options := bucket.Client.Options()
	credentials, err := options.Credentials.Retrieve(t.Context())
	require.NoError(t, err)
	content := make([]byte, 32<<20)
	payloadHash := fmt.Sprintf("%x", sha256.Sum256(content))
	// The gateway buffers at most four such bodies at once.
	for range 5 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut,
			*options.BaseEndpoint+"/photos/key", bytes.NewReader(content))
		require.NoError(t, err)
		require.NoError(t, awssigner.NewSigner().
			SignHTTP(t.Context(), credentials, request, payloadHash, "s3", options.Region, time.Now()))
		sendRequest(t, request)
	}
}
