package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

// clientTimeout is how long a client waits before it abandons its request.
const clientTimeout = 500 * time.Millisecond

// proxyConfiguration has HAProxy's defaults, under which the connection to the gateway stays open
// after the client has left. It logs the status of each request when the gateway has answered.
const proxyConfiguration = `
defaults
  mode http
  timeout connect 5s
  timeout client 60s
  timeout server 60s
  log stdout format raw local0
listen s3
  bind fd@3
  log-format "status %%ST, milliseconds for request/queue/connect/response %%TR/%%Tw/%%Tc/%%Tr"
  server gateway-1 %s
`

// proxy is an HAProxy in front of gateway-1.
type proxy struct {
	t        *testing.T
	client   *s3.Client
	statuses chan string
}

func startProxy(t *testing.T, cluster *harness.Cluster) *proxy {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.File()
	require.NoError(t, err)
	defer socket.Close()
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t,
		os.WriteFile(path, fmt.Appendf(nil, proxyConfiguration, cluster.GetNode("gateway-1").Address), 0o600))
	command := harness.NewCommand(t, nil, "haproxy", "-db", "-f", path)
	command.ExtraFiles = []*os.File{socket}
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.

	started := &proxy{t: t, statuses: make(chan string, 16)}
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if status, isRequest := strings.CutPrefix(lines.Text(), "status "); isRequest {
				started.statuses <- status
			}
		}
	}()
	started.client = cluster.NewS3Client("gateway-1", func(options *s3.Options) {
		options.BaseEndpoint = new("http://" + listener.Addr().String())
		options.ContinueHeaderThresholdBytes = -1
	})
	_, err = started.client.ListBuckets(t.Context(), &s3.ListBucketsInput{})
	require.NoError(t, err)
	started.waitForStatus()
	return started
}

// waitForStatus returns the gateway's status and the proxy's timers for the next request that ends.
func (p *proxy) waitForStatus() string {
	select {
	case status := <-p.statuses:
		return status
	case <-time.After(harness.Timeout):
		require.FailNow(p.t, "HAProxy logged no request")
		return ""
	}
}

type mutation func(ctx context.Context, client *s3.Client, bucket *string) error

func (p *proxy) abandonRequest(send mutation, bucket string) {
	ctx, cancel := context.WithCancel(p.t.Context())
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		WroteHeaders: func() { time.AfterFunc(clientTimeout, cancel) },
	})
	require.ErrorIs(p.t, send(ctx, p.client, &bucket), context.Canceled)
}

var photoKey = new("photo")

func buildPut(content []byte) mutation {
	return func(ctx context.Context, client *s3.Client, bucket *string) error {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: bucket, Key: photoKey, Body: bytes.NewReader(content),
		})
		return err
	}
}

func deletePhoto(ctx context.Context, client *s3.Client, bucket *string) error {
	_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: photoKey})
	return err
}

func deletePhotoList(ctx context.Context, client *s3.Client, bucket *string) error {
	list := &types.Delete{Objects: []types.ObjectIdentifier{{Key: photoKey}}}
	_, err := client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: list})
	return err
}

func buildCopy(source string) mutation {
	return func(ctx context.Context, client *s3.Client, bucket *string) error {
		_, err := client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: photoKey, CopySource: &source})
		return err
	}
}

func buildACL(acl types.ObjectCannedACL) mutation {
	return func(ctx context.Context, client *s3.Client, bucket *string) error {
		_, err := client.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: bucket, Key: photoKey, ACL: acl})
		return err
	}
}

func buildVersioning(status types.BucketVersioningStatus) mutation {
	return func(ctx context.Context, client *s3.Client, bucket *string) error {
		configuration := &types.VersioningConfiguration{Status: status}
		_, err := client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket: bucket, VersioningConfiguration: configuration,
		})
		return err
	}
}

func createBucket(ctx context.Context, client *s3.Client, bucket *string) error {
	_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
	return err
}

func deleteBucket(ctx context.Context, client *s3.Client, bucket *string) error {
	_, err := client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: bucket})
	return err
}

func TestMutationAbandonedBehindProxyUndoesNoLaterOne(t *testing.T) {
	harness.SkipWithoutPrograms(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 2})
	cluster.CreateBucket("source").PutRandomObject(*photoKey, 1000)
	direct := cluster.NewS3Client("gateway-2")
	// A copy from a coded class to the standard one shares no blob, and so waits for the data nodes.
	_, err := direct.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: new("source"), Key: new("cold"), Body: bytes.NewReader(make([]byte, 1000)),
		StorageClass: types.StorageClassStandardIa,
	})
	require.NoError(t, err)
	gateway, dataNodes := []string{"gateway-1"}, cluster.ListNames(devcluster.RoleData)
	put := buildPut([]byte("content"))
	for name, test := range map[string]struct {
		pausedNodes               []string
		earlier, abandoned, later mutation
	}{
		"delete":             {gateway, put, deletePhoto, put},
		"delete-objects":     {gateway, put, deletePhotoList, put},
		"put":                {gateway, put, put, deletePhoto},
		"put-large":          {gateway, put, buildPut(make([]byte, 2<<20)), deletePhoto},
		"put-slow-replicas":  {dataNodes, put, put, deletePhoto},
		"copy":               {gateway, put, buildCopy("source/photo"), deletePhoto},
		"copy-slow-replicas": {dataNodes, put, buildCopy("source/cold"), deletePhoto},
		"acl":                {gateway, put, buildACL("public-read"), buildACL("private")},
		"versioning":         {gateway, put, buildVersioning("Suspended"), buildVersioning("Enabled")},
		"delete-bucket":      {gateway, createBucket, deleteBucket, createBucket},
	} {
		t.Run(name, func(t *testing.T) {
			front := startProxy(t, cluster)
			bucket := cluster.CreateBucket(name).Name
			require.NoError(t, test.earlier(t.Context(), cluster.NewS3Client("gateway-1"), &bucket))
			cluster.Pause(test.pausedNodes...)
			front.abandonRequest(test.abandoned, bucket)
			// A write needs all three data nodes, and the later delete needs two of them for its witness.
			cluster.Resume(test.pausedNodes[1:]...)
			assert.NoError(t, test.later(t.Context(), direct, &bucket))
			cluster.Resume(test.pausedNodes[0])
			require.Regexp(t, "^503,", front.waitForStatus())
		})
	}
}

func TestDelayedPutsSucceedWhileNoLaterRequestChangesTheirKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject("warm-up", 1000)
	for name, pausedNodes := range map[string][]string{
		"replicas": cluster.ListNames(devcluster.RoleData),
		"leader":   {cluster.GetStatus().Leader},
	} {
		t.Run(name, func(t *testing.T) {
			cluster.Pause(pausedNodes...)
			var puts errgroup.Group
			for index := range 8 {
				puts.Go(func() error {
					return bucket.PutObject(t.Context(), fmt.Sprint(name, index), []byte("content"))
				})
			}
			time.Sleep(2 * clientTimeout)
			cluster.Resume(pausedNodes...)
			require.NoError(t, puts.Wait())
		})
	}
}

func TestSlowUploadReplacesObjectThatChangedDuringIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 2})
	bucket := cluster.CreateBucket("photos")
	presigned, err := s3.NewPresignClient(bucket.Client).PresignPutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: photoKey,
	})
	require.NoError(t, err)
	body, sender := net.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presigned.URL, body)
	require.NoError(t, err)
	request.ContentLength = int64(len("slow"))
	go func() {
		defer sender.Close()
		time.Sleep(clientTimeout)
		assert.NoError(t, cluster.OpenBucket("photos", "gateway-2").PutObject(t.Context(), *photoKey, []byte("fast")))
		time.Sleep(2 * clientTimeout)
		_, _ = sender.Write([]byte("slow")) // The response shows a failure.
	}()
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	bucket.RequireObject(*photoKey, []byte("slow"))
}

func TestConcurrentPutsToOneKeySucceedThroughSlowCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	bucket.PutRandomObject(*photoKey, 1000)
	client := cluster.ConnectMetadata()
	resolution, err := client.Resolve(t.Context(), "", bucket.Name, "", model.LatestVersion)
	require.NoError(t, err)
	command := indexcmd.Command{
		PutObject: &indexcmd.PutObject{Bucket: resolution.Bucket.ID, Object: model.Object{Key: *photoKey}},
	}

	cluster.Pause("meta-1")
	requester := waitingRequester{time.Now()}
	var puts errgroup.Group
	for range 16 {
		puts.Go(func() error {
			_, err := client.CommitFor(t.Context(), requester, command)
			return err
		})
		time.Sleep(clientTimeout / 16)
	}
	cluster.Resume("meta-1")
	require.NoError(t, puts.Wait())
}

// waitingRequester is a client whose complete request arrived at arrivedAt.
type waitingRequester struct{ arrivedAt time.Time }

func (waitingRequester) CheckConnected() error { return nil }

func (r waitingRequester) GetTiming() metaclient.RequestTiming {
	return metaclient.RequestTiming{ArrivedAt: r.arrivedAt, DelayStart: r.arrivedAt}
}
