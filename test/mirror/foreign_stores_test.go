package mirror

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// startForeignStore runs the command that buildServer returns for a block of ports. The first one is that of S3.
func startForeignStore(t *testing.T, buildServer func(port int, keyID, secret string) *exec.Cmd) *sites {
	harness.SkipWithoutPrograms(t)
	t.Parallel()
	source := harness.StartCluster(t, smallCluster)
	port, layout := harness.ReservePorts(t), source.GetLayout()
	server := buildServer(port, layout.AccessKeyID, layout.SecretAccessKey)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	s := connectSites(t, source, source.NewS3Client("gateway-1", func(options *s3.Options) {
		options.BaseEndpoint = new(fmt.Sprint("http://127.0.0.1:", port))
	}))
	s.lacksACLs = true
	return s
}

func TestMirrorToMinIO(t *testing.T) {
	s := startForeignStore(t, func(port int, keyID, secret string) *exec.Cmd {
		return harness.NewCommand(t, []string{
			"MINIO_ROOT_USER=" + keyID, "MINIO_ROOT_PASSWORD=" + secret,
			"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
		}, "minio", "server", "--address", fmt.Sprint("127.0.0.1:", port), "--certs-dir", t.TempDir(), t.TempDir())
	})
	bucket := testFirstCopyAndChanges(t, s)
	requireInnerWhitespaceIsCopied(t, s, bucket)
	requireKeysStayDistinct(t, s, bucket, "a__XLDIR__")
}

func TestMirrorToSeaweedFS(t *testing.T) {
	s := startForeignStore(t, func(port int, keyID, secret string) *exec.Cmd {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), fmt.Appendf(nil,
			`{"identities": [{"name": "owner", "actions": ["Admin"], `+
				`"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`,
			keyID, secret), 0o600))
		arguments := strings.Fields("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false " +
			"-filer -s3 -s3.config=s3.json -s3.port.iceberg=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock " +
			"-master.volumeSizeLimitMB=64 -master.electionTimeout=500ms -volume.max=100 -volume.preStopSeconds=0")
		for index, role := range []string{"s3", "master", "volume", "filer"} {
			arguments = append(arguments,
				fmt.Sprintf("-%s.port=%d", role, port+2*index), fmt.Sprintf("-%s.port.grpc=%d", role, port+2*index+1))
		}
		server := harness.NewCommand(t, []string{"HOME=" + directory}, "weed", arguments...)
		server.Dir = directory
		return server
	})
	bucket := s.source.CreateBucket("photos")
	s.startMirror("photos")
	requireKeysStayDistinct(t, s, bucket, "a/b/", `a\b`, "a/b/thumbnail")

	// SeaweedFS would answer PutObjectAcl for album/large by replacing the object large.
	for _, key := range []string{"large", "album/large"} {
		bucket.PutRandomObject(key, 1<<20)
	}
	s.requireConvergence("photos")
	_, err := bucket.Client.PutObjectAcl(t.Context(),
		&s3.PutObjectAclInput{Bucket: &bucket.Name, Key: new("album/large"), ACL: "private"})
	require.NoError(t, err)
	s.requireConvergence("photos")

	expected := s.describeBucket(s.destination, "photos")
	s.killMirror()
	s.startMirror("photos", "--delete-delay", "24h")
	require.NoError(t, bucket.DeleteObject(t.Context(), "album/large"))
	s.source.WaitForMirror(func(mirror statusapi.MirrorStatus) bool {
		return mirror.DelayedCount == 1 && mirror.FailedCount == 0
	})
	require.Equal(t, expected, s.describeBucket(s.destination, "photos"))
}

// requireInnerWhitespaceIsCopied uploads a header whose whitespace MinIO reduces before it verifies a signature.
func requireInnerWhitespaceIsCopied(t *testing.T, s *sites, bucket *harness.Bucket) {
	_, err := bucket.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &bucket.Name, Key: new("screenshot"), ContentDisposition: new("inline; filename=\"10.00\u202fAM\""),
	})
	require.NoError(t, err)
	s.requireConvergence(bucket.Name)
}

// requireKeysStayDistinct writes and deletes keys that a store takes for others, or refuses.
func requireKeysStayDistinct(t *testing.T, s *sites, bucket *harness.Bucket, aliases ...string) {
	for _, key := range []string{"a/b", "a.1", "A/IMG (1)"} {
		bucket.PutRandomObject(key, 100)
	}
	s.requireConvergence("photos")
	expected := s.describeBucket(s.destination, "photos")
	aliases = append(aliases, "/a/b", "a//b", "a/./b", "a/c/../b", strings.Repeat("x", 300))
	for _, key := range aliases {
		bucket.PutRandomObject(key, 100)
	}
	s.source.WaitForMirror(func(mirror statusapi.MirrorStatus) bool { return int(mirror.FailedCount) == len(aliases) })
	require.Equal(t, expected, s.describeBucket(s.destination, "photos"))
	harness.DeleteKeys(t, bucket, aliases)
	s.requireConvergence("photos")
}
