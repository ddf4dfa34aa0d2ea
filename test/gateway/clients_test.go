package gateway_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
)

// sendWithoutReading sends a request with a body on a new connection, and leaves the response unread.
func sendWithoutReading(t *testing.T, request *http.Request, body string) net.Conn {
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	if body != "" {
		request.Body, request.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
	}
	require.NoError(t, request.Write(connection))
	return connection
}

func waitForMetric(t *testing.T, cluster *harness.Cluster, metricName string, minimum float64) {
	harness.WaitUntil(t, func() error {
		if value := cluster.ReadMetric("gateway-1", metricName); value < minimum {
			return fmt.Errorf("%s is %g, expected at least %g", metricName, value, minimum)
		}
		return nil
	})
}

// Invariant I6. With an open connection, the client stands for a proxy whose own client has left.
func TestMutationsThatWaitedForAPausedGatewayHaveNoLateEffect(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{})
	otherBucket := cluster.OpenBucket(bucket.Name, "gateway-2")
	for _, closesConnections := range []bool{true, false} {
		const requestCounter = "photostore_gateway_requests_total"
		bucket.PutRandomObject("deleted", 100)
		requestCount := cluster.ReadMetric("gateway-1", requestCounter)
		cluster.Pause("gateway-1")
		abandoned := []net.Conn{
			sendWithoutReading(t, presignRequest(t, bucket, http.MethodPut, "deleted"), "resurrected"),
			sendWithoutReading(t, presignRequest(t, bucket, http.MethodPut, "deleted"), strings.Repeat("a", 48<<10)),
			sendWithoutReading(t, presignRequest(t, bucket, http.MethodDelete, "uploaded"), ""),
		}
		if closesConnections {
			for _, connection := range abandoned {
				require.NoError(t, connection.Close())
			}
		} else {
			time.Sleep(3 * time.Second)
		}
		require.NoError(t, otherBucket.DeleteObject(t.Context(), "deleted"))
		uploaded := otherBucket.PutRandomObject("uploaded", 100)
		cluster.Resume("gateway-1")

		waitForMetric(t, cluster, requestCounter, requestCount+float64(len(abandoned)))
		if !closesConnections {
			for _, connection := range abandoned {
				statusLine, err := bufio.NewReader(connection).ReadString('\n')
				require.NoError(t, err)
				assert.Contains(t, statusLine, "503")
			}
		}
		require.NoError(t, bucket.PutObject(t.Context(), "barrier", nil), "a request that was sent after the pause")
		_, err := otherBucket.GetObject(t.Context(), "deleted")
		assert.Equal(t, "NoSuchKey", harness.GetErrorCode(err))
		otherBucket.RequireObject("uploaded", uploaded)
	}
}

func TestDelayedWriteRevivesNothingInARecreatedBucket(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{})
	unchangedBucket := cluster.OpenBucket(cluster.CreateBucket("unchanged").Name, "gateway-1")
	unchangedBucket.PutRandomObject("other", 100)
	client := cluster.OpenBucket(bucket.Name, "gateway-2").Client
	creation, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
		"http://"+cluster.GetNode("gateway-1").Address+"/"+bucket.Name+"/video?uploads", nil)
	require.NoError(t, err)
	creation.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	accessKey, err := client.Options().Credentials.Retrieve(t.Context())
	require.NoError(t, err)
	require.NoError(t,
		v4.NewSigner().SignHTTP(t.Context(), accessKey, creation, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now()))
	cluster.Pause("gateway-1")
	expectedStatuses := map[net.Conn]string{
		sendWithoutReading(t, presignRequest(t, bucket, http.MethodPut, "key"), "photo"):          "503",
		sendWithoutReading(t, presignRequest(t, unchangedBucket, http.MethodPut, "key"), "photo"): "200",
		sendWithoutReading(t, creation, ""):                                                       "503",
	}
	time.Sleep(3 * time.Second)
	// This change makes the index report a conflict, which a refused deletion must not make final.
	_, err = client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket:                  &unchangedBucket.Name,
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	_, err = client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &unchangedBucket.Name})
	require.Equal(t, "BucketNotEmpty", harness.GetErrorCode(err))
	_, err = client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	_, err = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket.Name})
	require.NoError(t, err)
	cluster.Resume("gateway-1")

	for connection, expectedStatus := range expectedStatuses {
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		assert.Contains(t, statusLine, expectedStatus)
	}
	_, err = bucket.GetObject(t.Context(), "key")
	assert.Equal(t, "NoSuchKey", harness.GetErrorCode(err))
	require.NoError(t, bucket.PutObject(t.Context(), "key", nil), "a request that was sent after the pause")
}

func TestMutationsThatUndoNothingOutlastAPauseOfTheGateway(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{})
	photo := bucket.PutRandomObject("deleted", 100_000)
	finishUpload := startUpload(t, presignRequest(t, bucket, http.MethodPut, "slow"), photo, false)
	cluster.Pause("gateway-1")
	waiting := []net.Conn{
		sendWithoutReading(t, presignRequest(t, bucket, http.MethodPut, "new"), "content"),
		sendWithoutReading(t, presignRequest(t, bucket, http.MethodDelete, "deleted"), ""),
	}
	time.Sleep(3 * time.Second)
	cluster.Resume("gateway-1")
	for _, connection := range waiting {
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		assert.Regexp(t, "^HTTP/1.1 20[04]", statusLine)
	}
	finishUpload()
	bucket.RequireObject("slow", photo)
}

func TestStalledDownloadsCannotExhaustTheTransferMemoryWithoutASpool(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{}, "--transfer-memory=64MiB", "--spool-size=0")
	bucket.PutRandomObject("video", 2*model.MaxContentSize)
	photo := bucket.PutRandomObject("photo", 2<<20)
	for range 8 {
		sendWithoutReading(t, presignRequest(t, bucket, http.MethodGet, "video"), "")
	}
	waitForMetric(t, cluster, "photostore_gateway_evicted_connections_total", 1)
	require.NoError(t, bucket.PutObject(t.Context(), "copy", photo))
	bucket.RequireObject("copy", photo)
}

func TestTerminationFinishesAnUploadInProgress(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{})
	upload := presignRequest(t, bucket, http.MethodPut, "photo")
	reader, writer := io.Pipe()
	upload.Body, upload.ContentLength = reader, -1
	upload.Header.Set("Expect", "100-continue")
	gateway := cluster.GetNode("gateway-1")
	go func() {
		_, _ = io.WriteString(writer, "before ")
		assert.NoError(t, syscall.Kill(gateway.PID, syscall.SIGTERM))
		assert.Eventually(t, func() bool {
			connection, err := net.Dial("tcp", gateway.Address)
			if err == nil {
				connection.Close()
			}
			return err != nil
		}, harness.Timeout, 50*time.Millisecond, "the listener closes")
		_, _ = io.WriteString(writer, "after")
		writer.Close()
	}()
	sendRequest(t, upload)
	cluster.WaitForExit("gateway-1")
	cluster.OpenBucket(bucket.Name, "gateway-2").RequireObject("photo", []byte("before after"))
}

func TestIdleConnectionsCannotExhaustTheFileDescriptors(t *testing.T) {
	const descriptorLimit = 256
	cluster, bucket := startSmallCluster(t, harness.Options{})
	photo := bucket.PutRandomObject("photo", 100)
	cluster.Terminate("gateway-1")
	cluster.StartAfterShellCommand(fmt.Sprint("ulimit -n ", descriptorLimit), "gateway-1")
	cluster.WaitForReadiness("gateway-1")
	for range descriptorLimit {
		sendWithoutReading(t, presignRequest(t, bucket, http.MethodGet, "photo"), "")
	}
	waitForMetric(t, cluster, "photostore_gateway_evicted_connections_total", 1)
	cluster.OpenBucket(bucket.Name, "gateway-1").RequireObject("photo", photo)
	assert.NotContains(t, cluster.ReadLog("gateway-1"), "too many open files")
}

// Invariant I9. The parsed header of a form's part is 25 times as large as its text.
func TestStalledFormsCountAgainstTheConnectionLimit(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{}, "--max-connections=20")
	form, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
		"http://"+cluster.GetNode("gateway-1").Address+"/"+bucket.Name, nil)
	require.NoError(t, err)
	form.Header.Set("Content-Type", "multipart/form-data; boundary=b")
	connection := sendWithoutReading(t, form, "--b\r\n"+strings.Repeat("a:\r\n", 9000))
	statusLine, err := bufio.NewReader(connection).ReadString('\n')
	require.NoError(t, err)
	assert.Contains(t, statusLine, "503")
	bucket.PutRandomObject("photo", 1<<20)
}
