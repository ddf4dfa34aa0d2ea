// Package mirror tests `photostore mirror` between real processes.
package mirror

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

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
	defaults := []string{"mirror", "--name", "second"}
	for flag, value := range map[string]string{"--dir": s.directory, "--to": s.endpoint} {
		if !slices.Contains(arguments, flag) { // The command refuses a repeated flag.
			defaults = append(defaults, flag, value)
		}
	}
	command := s.source.NewCommand(s.source.Dev.Executable, append(defaults, arguments...)...)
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

func (s *sites) requireConvergence(bucket string) {
	s.t.Helper()
	s.source.WaitForMirror(harness.IsMirrorComplete)
	expected := s.describeBucket(s.source.NewS3Client("gateway-1"), bucket)
	require.NotEmpty(s.t, expected)
	require.Equal(s.t, expected, s.describeBucket(s.destination, bucket))
}

func (s *sites) describeBucket(client *s3.Client, bucket string) map[string]harness.ObjectDescription {
	descriptions, err := harness.DescribeBucket(s.t.Context(), client, bucket)
	require.NoError(s.t, err)
	for key, description := range descriptions {
		description.IsPublic = description.IsPublic && !s.lacksACLs
		descriptions[key] = description
	}
	return descriptions
}
