package operations

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"os"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestGatewayCertificateRotatesWithoutARestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1, HTTPS: true,
	})
	cluster.CreateBucket("photos")
	// openBucket trusts only the certificate that is on the disk at the time of the call.
	openBucket := func() *harness.Bucket {
		certificate, err := os.ReadFile(cluster.Dev.GetCertificatePath())
		require.NoError(t, err)
		roots := x509.NewCertPool()
		require.True(t, roots.AppendCertsFromPEM(certificate))
		bucket := cluster.OpenBucket("photos", "gateway-1")
		bucket.Client = cluster.NewS3Client("gateway-1", func(options *s3.Options) {
			options.BaseEndpoint = new("https://" + cluster.GetNode("gateway-1").TLSAddress)
			options.HTTPClient = &http.Client{
				Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxConnsPerHost: 1},
			}
		})
		return bucket
	}
	connected, unconnected := openBucket(), openBucket()
	content := connected.PutRandomObject("before", 1000)

	require.NoError(t, cluster.Dev.WriteCertificate())
	rotated := openBucket()
	harness.WaitUntil(t, func() error {
		err := rotated.PutObject(t.Context(), "after", content)
		if _, isOldCertificate := errors.AsType[*tls.CertificateVerificationError](err); !isOldCertificate {
			require.NoError(t, err, "only the TLS handshake may be repeated")
		}
		return err
	})
	connected.RequireObject("after", content)
	_, err := unconnected.GetObject(t.Context(), "after")
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
}
