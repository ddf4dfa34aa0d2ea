package datanode

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/nodedir"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/logdir"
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

func TestLogDirectoryOfAnotherDiskDoesNotCountAsErased(t *testing.T) {
	files := vfs.NewMem()
	options := logdir.Options{FS: files, Disk: 1, Path: "/ssd", Logger: slog.New(slog.DiscardHandler)}
	options.MoveFiles = func(string, string) error { return nil }
	require.NoError(t, logdir.Open(options).Close())
	store, err := blobstore.Open(blobstore.Options{FS: files, Directory: "/data"})
	require.NoError(t, err)
	defer store.Close()
	n := &node{store: store, logger: options.Logger}
	n.openLogDirectory(&Config{FS: files, Directory: "/data", Log: LogConfig{Directory: "/ssd"}})
	require.ErrorContains(t, n.waitUntilUploadLogsAreErased(t.Context()), "belongs to disk 0000000000000001")
}
