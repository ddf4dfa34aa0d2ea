// Package s3api tests the S3 API against real processes, with raw requests and with real clients.
package s3api

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

const virtualHostDomain = "s3.localhost"

// environment is a running cluster and the means to reach it.
type environment struct {
	cluster         *harness.Cluster
	httpClient      *http.Client
	certificates    *x509.CertPool
	certificatePath string
}

func startEnvironment(t testing.TB, gcGrace time.Duration, gatewayFlags ...string) *environment {
	return newEnvironment(t, harness.StartCluster(t, buildClusterOptions(gcGrace, gatewayFlags...)))
}

func buildClusterOptions(gcGrace time.Duration, gatewayFlags ...string) harness.Options {
	return harness.Options{
		DataNodeCount: 3, HTTPS: true, GCGrace: gcGrace,
		Arguments: map[string][]string{
			string(harness.RoleGateway): append(gatewayFlags, "--domain", virtualHostDomain),
		},
	}
}

func newEnvironment(t testing.TB, cluster *harness.Cluster) *environment {
	e := &environment{
		cluster: cluster, certificates: x509.NewCertPool(), certificatePath: cluster.Dev.GetCertificatePath(),
	}
	certificate, err := os.ReadFile(e.certificatePath)
	require.NoError(t, err)
	require.True(t, e.certificates.AppendCertsFromPEM(certificate))
	e.httpClient = &http.Client{
		Timeout: harness.Timeout,
		Transport: &http.Transport{
			TLSClientConfig: &tls.Config{RootCAs: e.certificates, ServerName: "127.0.0.1"}, MaxIdleConnsPerHost: 32,
			// Without a timeout, the body of a request with "Expect: 100-continue" would be sent at once.
			ExpectContinueTimeout: harness.Timeout,
		},
	}
	t.Cleanup(e.httpClient.CloseIdleConnections)
	return e
}

// newClient returns a client with a new bucket and a key that owns every bucket.
func (e *environment) newClient(t testing.TB, scheme string) client {
	layout := e.cluster.GetLayout()
	gateways := layout.ListNodes(harness.RoleGateway)
	c := client{
		environment: e, t: t, endpoint: "http://" + gateways[0].Address, otherEndpoint: "http://" + gateways[1].Address,
		credentials: aws.Credentials{AccessKeyID: layout.AccessKeyID, SecretAccessKey: layout.SecretAccessKey},
	}
	if scheme == "https" {
		c.endpoint, c.otherEndpoint = "https://"+gateways[0].TLSAddress, "https://"+gateways[1].TLSAddress
	}
	return c.withNewBucket()
}

func (c client) runPhotostore(arguments ...string) string {
	return harness.RequireSuccess(c.t, c.cluster.NewCommand(c.cluster.Dev.Executable, arguments...))
}

// TestAPI runs every Test method of client on one cluster, over HTTP and over HTTPS, because clients
// change their upload format with the scheme. Select one with -run TestAPI/Ranges.
func TestAPI(t *testing.T) {
	options := buildClusterOptions(0, "--trusted-proxy", trustedProxyAddress)
	e := newEnvironment(t, harness.StartPriorityCluster(t, options))
	// The cluster has the processors of one test, whatever go test's -parallel allows.
	semaphore := make(chan struct{}, 8)
	for method := range reflect.TypeFor[client]().Methods() {
		for _, scheme := range []string{"http", "https"} {
			t.Run(strings.TrimPrefix(method.Name, "Test")+"/"+scheme, func(t *testing.T) {
				t.Parallel()
				semaphore <- struct{}{}
				defer func() { <-semaphore }()
				method.Func.Interface().(func(client, *testing.T))(e.newClient(t, scheme), t)
			})
		}
	}
}

func TestCollectionRemovesOnlyUnreferencedBlobs(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 8*time.Second).newClient(t, "http")
	c.putKeys("source", "self")
	c.send("PUT", "copy", "", c.formatSourceHeader("source")).expectStatus(200)
	c.send("DELETE", "source", "").expectStatus(204)
	c.send("PUT", "self", "", c.formatSourceHeader("self"), "X-Amz-Metadata-Directive: REPLACE").expectStatus(200)

	completed, aborted := c.createUpload("completed"), c.createUpload("aborted")
	c.uploadPart("completed", completed, 1, "replaced")
	c.uploadPart("completed", completed, 2, "omitted")
	part := c.uploadPart("completed", completed, 1, "hello")
	c.completeUpload("completed", completed, part).expectStatus(200)
	c.completeUpload("completed", completed, part).expectStatus(200)

	c.uploadPart("aborted", aborted, 1, "early")
	latePart := c.dial()
	latePart.writeHeader(c.newRequest("PUT", "aborted?partNumber=2&uploadId="+aborted, "late", "Expect: 100-continue"))
	latePart.readReply().expectStatus(100)
	c.send("DELETE", "aborted?uploadId="+aborted, "").expectStatus(204)
	latePart.writeText("late")
	latePart.readReply().expectError(404, "NoSuchUpload")

	expectedBodies := map[string]string{"copy": "source", "self": "self", "completed": "hello"}
	const expectedBlobCount = 3 + 2 // One blob records the completion, and one the copy to another key.
	c.cluster.WaitForStatus(func(status *statusapi.Status) error {
		for _, node := range status.DataNodes {
			if node.BlobCount != expectedBlobCount {
				return fmt.Errorf("%s holds %d blobs, expected %d", node.Name, node.BlobCount, expectedBlobCount)
			}
		}
		return nil
	})
	// The other gateway has none of the blobs in its cache.
	for key, body := range expectedBodies {
		c.withOtherGateway().send("GET", key, "").expectBody(body)
	}
	c.cluster.WaitForCleanFsck("--deep")
}
