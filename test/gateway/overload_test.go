package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/base/wait"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

// dialAsPhone uses the segment size and buffers of a mobile link. With the defaults of the
// loopback interface, the kernel would hold a whole photo.
func dialAsPhone(t *testing.T, address string) net.Conn {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400))
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10))
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 128<<10))
		})
	}}
	// The kernel remembers the reordering towards each address. After heavy loopback traffic, that gives a new
	// connection to 127.0.0.1 a send buffer of megabytes, which would take a whole response.
	dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, byte(1+rand.N(254)), byte(rand.N(256)), byte(1+rand.N(254)))}
	connection, err := dialer.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(5*harness.Timeout)))
	return connection
}

func requireResponse(t *testing.T, connection net.Conn) *http.Response {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	return response
}

// trickleInterval is well below the 60 s after which the gateway disconnects a silent client. On a loaded machine,
// starting the other transfers of a test can take longer than that.
const trickleInterval = 10 * time.Second

// startTrickle calls transferBytes every trickleInterval, until stop is called or the test ends.
func startTrickle(t *testing.T, transferBytes func()) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var trickle sync.WaitGroup
	trickle.Go(func() {
		for wait.Sleep(ctx, trickleInterval) == nil {
			transferBytes()
		}
	})
	return func() {
		cancel()
		trickle.Wait()
	}
}

// startDownload returns once the header has arrived. finish receives and checks the body.
func startDownload(t *testing.T, request *http.Request, expected []byte) (finish func()) {
	connection := dialAsPhone(t, request.URL.Host)
	require.NoError(t, request.Write(connection))
	response := requireResponse(t, connection)
	var received bytes.Buffer
	// A read of the whole receive buffer opens the window. A failure repeats itself in finish.
	stopTrickle := startTrickle(t, func() { _, _ = io.CopyN(&received, response.Body, 64<<10) })
	return func() {
		stopTrickle()
		_, err := received.ReadFrom(response.Body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, received.Bytes()))
	}
}

// startUpload sends most of content. finish sends the rest and checks the response.
func startUpload(t *testing.T, request *http.Request, content []byte, isChunked bool) (finish func()) {
	connection := dialAsPhone(t, request.URL.Host)
	framing, trailer := fmt.Sprintf("Content-Length: %d\r\n\r\n", len(content)), ""
	if isChunked {
		framing, trailer = fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", len(content)), "\r\n0\r\n\r\n"
	}
	split := len(content) - 1000
	_, err := fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\n%s%s",
		request.URL.RequestURI(), request.URL.Host, framing, content[:split])
	require.NoError(t, err)
	stopTrickle := startTrickle(t, func() {
		count, _ := connection.Write(content[split : split+1]) // A failure repeats itself in finish.
		split += count
	})
	return func() {
		stopTrickle()
		_, err := fmt.Fprintf(connection, "%s%s", content[split:], trailer)
		require.NoError(t, err)
		response := requireResponse(t, connection)
		defer response.Body.Close()
		require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum(content)), response.Header.Get("ETag"))
	}
}

func skipUnderRaceDetector(t *testing.T) {
	build, _ := debug.ReadBuildInfo()
	if slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector multiplies the gateway's memory")
	}
}

func TestSlowTransfersOfMoreThanTheMemoryBudgetAllSucceed(t *testing.T) {
	const memoryBytes, photoSize, pairCount = 512 << 20, 4_000_000, 80
	skipUnderRaceDetector(t)
	t.Parallel()
	cluster := harness.CreateCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, ReplicaCount: 1,
		Arguments: map[string][]string{"gateway": {fmt.Sprint("--memory=", memoryBytes), "--cache-size=128MiB"}},
	})
	moveStorageToMemory(t, cluster, 4<<30)
	cluster.StartAll()
	bucket := cluster.CreateBucket("photos")
	cluster.LimitMemory("gateway-1", memoryBytes)
	photo := bucket.PutRandomObject("photo", photoSize)
	var finishers []func()
	for index := range pairCount {
		// Each download has its own blob, so they share no cache entry, and the cache fills.
		key := fmt.Sprint("photo-", index)
		require.NoError(t, bucket.PutObject(t.Context(), key, photo))
	}
	for index := range pairCount {
		key := fmt.Sprint("photo-", index)
		finishers = append(finishers,
			startDownload(t, presignRequest(t, bucket, http.MethodGet, key), photo),
			startUpload(t, presignRequest(t, bucket, http.MethodPut, "uploaded"), photo, index%2 == 0))
	}
	waitForMetric(t, cluster, "photostore_gateway_spool_bytes", 1.5*pairCount*photoSize)
	bucket.RequireObject("fast", bucket.PutRandomObject("fast", photoSize))
	for _, finish := range finishers {
		finish()
	}
	bucket.RequireObject("uploaded", photo)
	assert.Zero(t, cluster.ReadMetric("gateway-1", "photostore_gateway_evicted_connections_total"))
	assert.Zero(t, cluster.ReadMetric("gateway-1", "photostore_gateway_spool_bytes"))
	peakBytes := cluster.ReadPeakMemory("gateway-1")
	t.Logf("peak resident memory: %d MiB", peakBytes>>20)
	assert.Less(t, peakBytes, memoryBytes)
}

// moveStorageToMemory puts the directories of the metadata and data nodes on a tmpfs, if that has freeBytes. On one
// disk with a gateway's spool, their reads and syncs wait for its writeback, which can outlast their timeouts.
func moveStorageToMemory(t *testing.T, cluster *harness.Cluster, freeBytes uint64) {
	var fileSystem unix.Statfs_t
	if unix.Statfs("/dev/shm", &fileSystem) != nil || fileSystem.Bavail*uint64(fileSystem.Bsize) < freeBytes {
		return
	}
	for _, name := range append(cluster.ListNames(harness.RoleMeta), cluster.ListNames(harness.RoleData)...) {
		directory, err := os.MkdirTemp("/dev/shm", "photostore-test-")
		require.NoError(t, err)
		t.Cleanup(func() {
			cluster.KillAll()
			assert.NoError(t, os.RemoveAll(directory))
		})
		require.NoError(t, os.RemoveAll(cluster.Dev.GetNodeDirectory(name)))
		require.NoError(t, os.Symlink(directory, cluster.Dev.GetNodeDirectory(name)))
	}
}

func countRefusals(cluster *harness.Cluster) map[string]float64 {
	counts := map[string]float64{}
	for _, metric := range cluster.ScrapeMetrics("gateway-1")["photostore_gateway_refused_requests_total"].GetMetric() {
		for _, label := range metric.GetLabel() {
			if label.GetName() == "access_key" {
				counts[label.GetValue()] += metric.GetCounter().GetValue()
			}
		}
	}
	return counts
}

func TestFloodingKeyAndForgedKeyLeaveAnotherKeyItsShare(t *testing.T) {
	t.Parallel()
	cluster := harness.CreateCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3,
		Arguments: map[string][]string{"gateway": {"--cache-size=0", "--max-requests=3"}},
	})
	// Three slots then serve at most 30 requests a second, so 400 clients are an overload on any machine.
	require.NoError(t, cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		for _, node := range layout.Nodes {
			if node.Name == "meta-1" {
				layout.Options.Arguments[node.Name] = harness.DelayNode(t, node.Role, node.Address, 50*time.Millisecond)
			}
		}
		return nil
	}))
	cluster.StartAll()
	bucket := cluster.CreateBucket("photos")
	photos := bucket.PutRandomObjects("photo-", 4, 10)
	var flooder struct {
		ID     string `json:"access_key_id"`
		Secret string `json:"secret_access_key"`
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("key", "create", "--json", "--read", bucket.Name)), &flooder))
	ctx, cancel := context.WithCancel(t.Context())
	var floods sync.WaitGroup
	defer floods.Wait()
	defer cancel()
	bucket.RequireObjects(photos)
	for accessKeyID, secret := range map[string]string{
		flooder.ID: flooder.Secret, cluster.GetLayout().AccessKeyID: "forged",
	} {
		presigned, err := s3.NewPresignClient(cluster.NewS3Client("gateway-1", func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(accessKeyID, secret, "")
		})).PresignHeadBucket(ctx, &s3.HeadBucketInput{Bucket: &bucket.Name})
		require.NoError(t, err)
		client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 200}}
		for range 200 {
			floods.Go(func() {
				for ctx.Err() == nil {
					response, err := client.Head(presigned.URL)
					if assert.NoError(t, err) {
						response.Body.Close()
					}
				}
			})
		}
	}
	harness.WaitUntil(t, func() error {
		bucket.RequireObjects(photos)
		if counts := countRefusals(cluster); counts[flooder.ID] < 100 || counts["(unverified)"] < 100 {
			return fmt.Errorf("the refusals are %v", counts)
		}
		return nil
	})
	bucket.RequireObjects(photos)
	assert.Len(t, countRefusals(cluster), 2)
}

// A load balancer does this on failover.
func TestThousandsOfConnectionsAtOnceToANewGatewayAllSucceed(t *testing.T) {
	cluster, bucket := startSmallCluster(t, harness.Options{})
	photo := bucket.PutRandomObject("photo", 4000)
	request := presignRequest(t, cluster.OpenBucket(bucket.Name, "gateway-2"), http.MethodGet, "photo")
	transport := &http.Transport{}
	defer transport.CloseIdleConnections()
	var clients sync.WaitGroup
	outcomes := make([]string, 4000)
	for index := range outcomes {
		clients.Go(func() {
			response, err := transport.RoundTrip(request.Clone(t.Context()))
			if err != nil {
				outcomes[index] = err.Error()
				return
			}
			defer response.Body.Close()
			received, err := io.ReadAll(response.Body)
			outcomes[index] = fmt.Sprint(response.StatusCode, bytes.Equal(photo, received), err)
		})
	}
	clients.Wait()
	counts := map[string]int{}
	for _, outcome := range outcomes {
		counts[outcome]++
	}
	assert.Equal(t, map[string]int{"200 true <nil>": len(outcomes)}, counts)
}
