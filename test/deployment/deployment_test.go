// Package deployment runs nodes in the environments that operators give them.
package deployment

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/test/harness"
)

func TestElectionSucceedsWhileStandardErrorIsBlocked(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	pipePath := filepath.Join(t.TempDir(), "log")
	require.NoError(t, unix.Mkfifo(pipePath, 0o600))
	pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer pipe.Close()
	pipeSize, err := unix.FcntlInt(pipe.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = pipe.Write(make([]byte, pipeSize))
	require.NoError(t, err)

	names := cluster.ListNames(harness.RoleMeta)
	cluster.Kill(names...)
	cluster.StartAfterShellCommand(fmt.Sprintf("exec 2>%q", pipePath), names...)
	cluster.WaitForReadiness(names...)
	cluster.WaitUntilSettled()
	cluster.WaitForReadiness("gateway-1")
	bucket.RequireObject("photo", bucket.PutRandomObject("photo", 1000))
	cluster.Terminate(names...)
}

func TestDataNodeOnAWildcardAddressAdvertisesARoutableOne(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	for name, wildcardHost := range map[string]string{"data-1": "", "data-2": "0.0.0.0"} {
		address := cluster.GetNode(name).Address
		_, port, err := net.SplitHostPort(address)
		require.NoError(t, err)
		cluster.Terminate(name)
		cluster.SetArguments(name, "--listen", net.JoinHostPort(wildcardHost, port))
		cluster.Start(name)
		cluster.WaitForReadiness(name)
		addresses := map[string]string{}
		for _, node := range cluster.WaitUntilSettled().DataNodes {
			addresses[node.Name] = node.Address
		}
		require.Equal(t, address, addresses[name])
	}
	for _, flag := range []string{"--advertise=0.0.0.0:7100", "--listen=:0"} {
		require.Contains(t, cluster.TryRun("data", "--dir", t.TempDir(), flag).Stderr, "other nodes cannot connect")
	}
}

func TestDefaultMemoryFollowsTheCgroup(t *testing.T) {
	t.Parallel()
	const limitBytes = 512 << 20
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, ReplicaCount: 1, GatewayCount: 1,
	})
	for _, name := range []string{"meta-1", "data-1", "gateway-1"} {
		cluster.Terminate(name)
		cluster.StartInCgroup(name, limitBytes)
		cluster.WaitForReadiness(name)
	}
	cluster.WaitUntilSettled()
	bucket := cluster.CreateBucket("photos")
	const objectSize = 512 << 10
	for index := range limitBytes / objectSize {
		key := fmt.Sprint(index)
		content := bucket.PutRandomObject(key, objectSize)
		bucket.RequireObject(key, content)
		bucket.RequireObject(key, content)
	}
	for _, name := range []string{"meta-1", "data-1", "gateway-1"} {
		heapLimit := cluster.ReadMetric(name, "go_gc_gomemlimit_bytes")
		require.Positive(t, heapLimit, name)
		require.Less(t, heapLimit, float64(limitBytes), name)
	}
}
