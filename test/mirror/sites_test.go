// Package mirror tests `photostore mirror` between real processes.
package mirror

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

var smallCluster = harness.Options{
	MetaNodeCount: 1, DataNodeCount: 1, GatewayCount: 1, ReplicaCount: 1, PartitionCount: 16,
}

// sites is a source cluster, a destination and the mirror between them.
type sites struct {
	t           *testing.T
	source      *harness.Cluster
	destination *s3.Client
	// endpoint and credentials are what the mirror gets.
	endpoint    string
	credentials aws.Credentials
	directory   string
	process     *exec.Cmd
	// lacksACLs is set for a destination that stores no ACL.
	lacksACLs bool
}

func connectSites(t *testing.T, source *harness.Cluster, destination *s3.Client) *sites {
	credentials, err := destination.Options().Credentials.Retrieve(t.Context())
	require.NoError(t, err)
	return &sites{
		t: t, source: source, destination: destination, directory: t.TempDir(),
		endpoint: *destination.Options().BaseEndpoint, credentials: credentials,
	}
}

func startSites(t *testing.T, sourceOptions harness.Options) (s *sites, second *harness.Cluster) {
	t.Parallel()
	source, second := harness.StartCluster(t, sourceOptions), harness.StartAnotherCluster(t, smallCluster)
	return connectSites(t, source, second.NewS3Client("gateway-1")), second
}

func (s *sites) newMirrorCommand(arguments ...string) *exec.Cmd {
	command := s.source.NewCommand(s.source.Dev.Executable,
		append([]string{"mirror", "--name", "second", "--dir", s.directory, "--to", s.endpoint}, arguments...)...)
	command.Env = append(command.Env, "GORACE=halt_on_error=1",
		"AWS_ACCESS_KEY_ID="+s.credentials.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+s.credentials.SecretAccessKey)
	return command
}

func (s *sites) startMirror(arguments ...string) {
	process := s.newMirrorCommand(arguments...)
	s.process, process.Stderr = process, s.t.Output()
	require.NoError(s.t, process.Start())
	s.t.Cleanup(func() { _ = process.Wait() })
}

func (s *sites) killMirror() {
	require.NoError(s.t, s.process.Process.Kill())
	require.ErrorContains(s.t, s.process.Wait(), "killed")
}

// waitForMirror returns the first status that satisfies check, and covers every change before the call.
func (s *sites) waitForMirror(check func(statusapi.MirrorStatus) bool) *statusapi.Status {
	s.t.Helper()
	var status *statusapi.Status
	startedAt := time.Now()
	harness.WaitUntil(s.t, func() error {
		elapsed := time.Since(startedAt)
		if status = s.source.GetStatus(); len(status.Mirrors) == 1 {
			mirror := status.Mirrors[0]
			if mirror.LagSeconds < elapsed.Seconds() && mirror.Scan == nil && check(mirror) {
				return nil
			}
		}
		return fmt.Errorf("the mirrors are %+v", status.Mirrors)
	})
	return status
}

func isComplete(mirror statusapi.MirrorStatus) bool {
	return mirror.FailedCount+mirror.HeldCount+mirror.DelayedCount == 0
}

func (s *sites) requireConvergence(bucket string) {
	s.t.Helper()
	s.waitForMirror(isComplete)
	expected := s.describeBucket(s.source.NewS3Client("gateway-1"), bucket)
	require.NotEmpty(s.t, expected)
	require.Equal(s.t, expected, s.describeBucket(s.destination, bucket))
}

// describeBucket returns everything that a client can read of each current object.
func (s *sites) describeBucket(client *s3.Client, bucket string) map[string]string {
	descriptions := map[string]string{}
	for pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{Bucket: &bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(s.t.Context())
		require.NoError(s.t, err)
		for _, object := range page.Contents {
			descriptions[*object.Key] = s.describeObject(s.t.Context(), client, &bucket, object.Key)
		}
	}
	return descriptions
}

func (s *sites) describeObject(ctx context.Context, client *s3.Client, bucket, key *string) string {
	object, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
	require.NoError(s.t, err)
	defer object.Body.Close()
	content, err := io.ReadAll(object.Body)
	require.NoError(s.t, err)
	tagging, err := client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: bucket, Key: key})
	require.NoError(s.t, err)
	tags := map[string]string{}
	for _, tag := range tagging.TagSet {
		tags[*tag.Key] = *tag.Value
	}
	acl, err := client.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: bucket, Key: key})
	require.NoError(s.t, err)
	isPublic := slices.ContainsFunc(acl.Grants, func(grant types.Grant) bool { return grant.Grantee.URI != nil })
	return fmt.Sprintf("%x %q %v %v public=%t", sha256.Sum256(content), aws.ToStringSlice([]*string{
		object.ETag, object.ContentType, object.CacheControl, object.ContentDisposition, object.ContentEncoding,
		object.ContentLanguage, object.ExpiresString,
	}), object.Metadata, tags, isPublic && !s.lacksACLs)
}
