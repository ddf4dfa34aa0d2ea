package formats

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// The mirror of an archive copies one bucket to another of the same cluster.
const (
	mirrorDirectory    = "mirror"
	mirrorSourceBucket = "mirror-source"
	mirrorTargetBucket = "mirror-target"
	mirrorPortOffset   = 6
)

// startMirror returns the process, and the proxy through which it reaches its destination.
func startMirror(t *testing.T, cluster *harness.Cluster, directory string) (*exec.Cmd, *httptest.Server) {
	gateway := &url.URL{Scheme: "http", Host: cluster.GetNode("gateway-1").Address}
	proxy := startFixedServer(t, mirrorPortOffset, httputil.NewSingleHostReverseProxy(gateway))
	t.Cleanup(proxy.Close)
	mirror := cluster.NewCommand(cluster.Dev.Executable, "mirror", "run", mirrorSourceBucket+"="+mirrorTargetBucket,
		"--to", proxy.URL, "--dir", directory, "--name", "archived", "--monitor-listen", "127.0.0.1:0")
	mirror.Stderr = t.Output()
	require.NoError(t, mirror.Start())
	t.Cleanup(func() { _ = mirror.Wait() }) // The end of the test kills it.
	return mirror, proxy
}

// writeMirrorQueue kills a mirror that has one task. Its destination also lacks an object, which only a new comparison
// of all keys would find.
func writeMirrorQueue(t *testing.T, cluster *harness.Cluster, directory string) {
	source, target := cluster.CreateBucket(mirrorSourceBucket), cluster.CreateBucket(mirrorTargetBucket)
	source.PutRandomObject("compared", 100)
	mirror, proxy := startMirror(t, cluster, directory)
	cluster.WaitForMirror(harness.IsMirrorComplete)
	proxy.Close()
	require.NoError(t, target.DeleteObject(t.Context(), "compared"))
	require.NoError(t, source.PutObject(t.Context(), "queued", generateContent("queued", smallObjectSize)))
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if mirror := status.Mirrors[0]; mirror.PendingCount+mirror.FailedCount == 0 {
			return fmt.Errorf("the mirror has no task: %+v", mirror)
		}
		return nil
	})
	require.NoError(t, mirror.Process.Kill())
	require.Error(t, mirror.Wait())
}

func checkMirrorQueue(t *testing.T, cluster *harness.Cluster) {
	cluster.WaitForReadiness("gateway-1")
	cluster.Run("mirror", "forget", "archived") // The name belongs to the directory's former path.
	startMirror(t, cluster, filepath.Join(cluster.Dev.Directory, mirrorDirectory))
	cluster.WaitForMirror(harness.IsMirrorComplete)
	target := cluster.OpenBucket(mirrorTargetBucket, "gateway-1")
	target.RequireObject("queued", generateContent("queued", smallObjectSize))
	_, err := target.GetObject(t.Context(), "compared")
	require.Equal(t, "NoSuchKey", harness.GetErrorCode(err), "the mirror has compared every key again")
}
