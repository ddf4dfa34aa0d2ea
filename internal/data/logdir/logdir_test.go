package logdir

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

type host struct {
	*testing.T
	root string
	log  bytes.Buffer
}

func (h *host) getPath(name string) string { return filepath.Join(h.root, name) }

// start opens and closes the log directory of a disk, and returns the move that it made, if any.
func (h *host) start(disk model.DiskID, dataName, logName string) (move []string, err error) {
	options := Options{
		FS: vfs.Default, DataDirectory: h.getPath(dataName), Disk: disk,
		Logger: slog.New(slog.NewTextHandler(&h.log, nil)),
		MoveFiles: func(source, destination string) error {
			move = []string{filepath.Base(source), filepath.Base(destination)}
			return nil
		},
	}
	if logName != "" {
		options.Path = h.getPath(logName)
	}
	require.NoError(h, os.MkdirAll(options.DataDirectory, 0o700))
	lock, err := Open(options)
	if err == nil {
		err = lock.Close()
	}
	return move, err
}

func (h *host) requireMove(logName string, expected ...string) {
	h.Helper()
	move, err := h.start(1, "disk", logName)
	require.NoError(h, err)
	require.Equal(h, expected, move)
}

func TestFilesFollowTheFlag(t *testing.T) {
	h := &host{T: t, root: t.TempDir()}
	h.requireMove("")
	h.requireMove("ssd", "disk", "ssd")
	h.requireMove("ssd")
	require.NoError(t, os.Rename(h.getPath("ssd"), h.getPath("renamed")))
	h.requireMove("renamed")
	h.requireMove("other", "renamed", "other")
	h.requireMove("", "other", "disk")
	require.Empty(t, h.log.String())
}

func TestExchangedDirectoryIsReported(t *testing.T) {
	h := &host{T: t, root: t.TempDir()}
	h.requireMove("ssd", "disk", "ssd")
	require.NoError(t, os.RemoveAll(h.getPath("ssd")))
	h.requireMove("ssd")
	require.Contains(t, h.log.String(), "missing or was exchanged")
}

func TestForeignDirectoryIsRefused(t *testing.T) {
	h := &host{T: t, root: t.TempDir()}
	h.requireMove("ssd", "disk", "ssd")
	_, err := h.start(2, "second-disk", "ssd")
	require.ErrorContains(t, err, "belongs to disk 0000000000000001")
	_, err = h.start(2, "second-disk", "disk")
	require.ErrorContains(t, err, "needs an empty directory")
	h.requireMove("ssd")
}
