package operations

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// isConnectionOfProcess reports whether the other end of an accepted loopback connection belongs to process pid.
func isConnectionOfProcess(accepted net.Conn, pid int) bool {
	const localColumn, remoteColumn, inodeColumn = 1, 2, 9
	formatPort := func(address net.Addr) string { return fmt.Sprintf(":%04X", address.(*net.TCPAddr).Port) }
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	targets := map[string]bool{}
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor)
		targets[target] = true
	}
	table, _ := os.ReadFile("/proc/net/tcp")
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if strings.HasSuffix(fields[localColumn], formatPort(accepted.RemoteAddr())) &&
			strings.HasSuffix(fields[remoteColumn], formatPort(accepted.LocalAddr())) &&
			targets["socket:["+fields[inodeColumn]+"]"] {
			return true
		}
	}
	return false
}

// startFirewall returns the address of a proxy for upstreamAddress that admits only process pid.
func startFirewall(t *testing.T, upstreamAddress string, pid int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardConnection := func(accepted net.Conn) {
		defer accepted.Close()
		if !isConnectionOfProcess(accepted, pid) {
			return
		}
		if upstream, err := net.Dial("tcp", upstreamAddress); err == nil {
			defer upstream.Close()
			go func() { _, _ = io.Copy(accepted, upstream) }()
			_, _ = io.Copy(upstream, accepted)
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go forwardConnection(accepted)
		}
	}()
	return listener.Addr().String()
}

func TestNodeThatOnlyMetadataNodesReachIsReadable(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3, GatewayCount: 1})
	cluster.CreateBucket("photos").PutRandomObject("photo", 2<<20)
	cluster.Terminate("data-1", "gateway-1")
	cluster.WaitForState("data-1", "down")
	address := startFirewall(t, cluster.GetNode("data-1").Address, cluster.GetNode("meta-1").PID)
	cluster.SetArguments("data-1", "--advertise="+address)
	cluster.Start("data-1", "gateway-1")
	cluster.WaitUntilSettled()

	cluster.Kill("data-2", "data-3")
	client := cluster.NewS3Client("gateway-1", func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	_, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new("photos"), Key: new("photo")})
	require.NoError(t, err)
}
