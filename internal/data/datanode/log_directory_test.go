package datanode

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/nodedir"
	"photostore/internal/cluster/statusapi"
)

func (c *testCluster) getUploadLog() *statusapi.UploadLog { return c.getHeartbeat().Report.UploadLog }

func TestLogDirectoryInMemoryIsRefusedUnlessTheDiskIsToo(t *testing.T) {
	c := newTestCluster(t)
	memory, err := os.MkdirTemp("/dev/shm", "photostore-test-")
	t.Cleanup(func() { _ = os.RemoveAll(memory) })
	if err != nil || !nodedir.IsInMemory(memory) || nodedir.IsInMemory(c.config.Directory) {
		t.Skip("the test needs a tmpfs at /dev/shm, and TMPDIR on a disk")
	}
	c.config.Log = LogConfig{Directory: filepath.Join(memory, "new", "log"), SizeBytes: minLogBytes}
	c.startNode("")
	require.Contains(t, c.getUploadLog().Error, "is in memory (tmpfs or ramfs)")
	require.NoDirExists(t, c.config.Log.Directory)
	require.NoError(t, c.stopNode())

	c.config.Directory = filepath.Join(memory, "data")
	c.startNode("")
	require.Empty(t, c.getUploadLog().Error)
}

func TestNewDiskServesBesideTheLogDirectoryOfTheFormerOne(t *testing.T) {
	c, data := newTestCluster(t), []byte("data")
	c.config.Log = LogConfig{Directory: filepath.Join(t.TempDir(), "log"), SizeBytes: minLogBytes}
	c.startNode("")
	require.NoError(t, c.stopNode())

	c.config.Directory = t.TempDir()
	c.startNode("")
	require.Contains(t, c.getUploadLog().Error, "empty the directory and restart the node")
	_, err := c.putBlob(c.newPutRequest(data), data)
	require.NoError(t, err)
}
