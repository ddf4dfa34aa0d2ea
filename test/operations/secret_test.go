package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/test/harness"
)

func waitForLogLines(t *testing.T, cluster *harness.Cluster, text string, expectedCount int) {
	for _, name := range cluster.ListNames(harness.RoleMeta, harness.RoleData, harness.RoleGateway) {
		harness.WaitUntil(t, func() error {
			if count := strings.Count(cluster.ReadLog(name), text); count != expectedCount {
				return fmt.Errorf("%s logged %q %d times, expected %d", name, text, count, expectedCount)
			}
			return nil
		})
	}
}

func TestClusterSecretRotatesWithoutARestartUnderLoad(t *testing.T) {
	t.Parallel()
	cluster, load := startBalancedLoad(t)
	path := cluster.Dev.GetSecretPath()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	oldCredentials, err := rpc.LoadCredentials(path)
	require.NoError(t, err)
	oldClient := rpctest.NewClient(t, oldCredentials)
	probeWithOldSecret := func() error {
		_, err := wire.MethodRaftProbe.Call(t.Context(), oldClient, cluster.GetNode("meta-1").Address,
			&wire.MemberReport{})
		return err
	}
	harness.WaitUntil(t, probeWithOldSecret)

	oldSecret, newSecret := string(content), cluster.Run("secret")
	require.NoError(t, os.WriteFile(path, []byte(newSecret), 0o600))
	waitForLogLines(t, cluster, "none of the secrets that are in use", 1)
	for step, secrets := range []string{oldSecret + newSecret, newSecret + oldSecret, newSecret} {
		require.NoError(t, os.WriteFile(path, []byte(secrets), 0o600))
		waitForLogLines(t, cluster, "reloaded the secret file", step+1)
		harness.WaitUntil(t, func() error { return cluster.NewCommand(harness.GetBinary(t), "data-key", "sync").Run() })
		load.WaitForRequests(50)
	}
	require.Error(t, probeWithOldSecret(), "the connection of the removed secret is closed")
	load.StopAndVerify()
}

func TestReadOnlyCredentialShowsTheStatusAndNoSecret(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
	photos := cluster.CreateBucket("photos")
	content := photos.PutRandomObject("photo", 1000)
	path := filepath.Join(t.TempDir(), "read-only")
	cluster.Run("secret", "--read-only-from", cluster.Dev.GetSecretPath(), path)
	runReadOnly := func(command string) harness.CommandResult {
		return cluster.TryRun(append(strings.Fields(command), "--secret-file", path)...)
	}
	cluster.WaitUntilSettled()
	for command, expected := range map[string]string{
		"status": "data-1", "node list": "data-3", "member list": "meta-2", "bucket list": "photos",
		"object locate photos photo": "data-2", "upgrade": "meta-1",
	} {
		harness.WaitUntil(t, func() error {
			if result := runReadOnly(command + " --json"); !strings.Contains(result.Stdout, expected) {
				return fmt.Errorf("%s: %+v", command, result)
			}
			return nil
		})
	}
	require.Contains(t, runReadOnly("object locate photos photo").Stdout, "3 of 3 copies are intact; give --deep")
	for _, command := range []string{
		"object locate photos photo --deep",
		"key create app --read photos", "data-key list", "data-key rotate", "node retire data-1", "collection off",
		"data-key sync", "key revoke " + cluster.GetLayout().AccessKeyID, "upgrade finalize",
		"background pause", "member remove meta-2", "fsck", "backup " + filepath.Join(t.TempDir(), "backup"),
	} {
		result := runReadOnly(command)
		require.NotZero(t, result.ExitCode, command)
		require.Contains(t, result.Stderr, "a read-only credential does not allow", command)
		require.NotContains(t, result.Stderr, "majority", command)
	}
	result := runReadOnly("gateway --listen 127.0.0.1:0")
	require.Contains(t, result.Stderr, "a node needs the cluster secret")

	credentials, err := rpc.LoadCredentials(path)
	require.NoError(t, err)
	client := rpctest.NewClient(t, credentials)
	for _, name := range cluster.ListNames(harness.RoleMeta) {
		address := cluster.GetNode(name).Address
		keyQuery := indexquery.ResolveQuery{IncludeConfig: true, AccessKeyID: cluster.GetLayout().AccessKeyID}
		harness.WaitUntil(t, func() error {
			_, err := wire.MethodRead.Call(t.Context(), client, address, &wire.ReadRequest{
				Witness: model.Witness{Term: 1 << 62, Index: 1 << 40}, Queries: []indexquery.Query{{Settings: true}},
			})
			return err
		})
		_, err := wire.MethodRead.Call(t.Context(), client, address,
			&wire.ReadRequest{Queries: []indexquery.Query{{Resolve: &keyQuery}}})
		require.Equal(t, model.CodeAccessDenied, model.CodeOf(err))
	}
	photos.RequireObject("photo", content)
}
