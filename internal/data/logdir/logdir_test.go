package logdir

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/logtail"
)

type host struct {
	*testing.T
	root string
	log  bytes.Buffer
	// fault, unless nil, precedes each request, and moveErr is the result of each move.
	fault   func(errorfs.Op) error
	moveErr error
}

func (h *host) getPath(name string) string { return filepath.Join(h.root, name) }

// start opens and closes the log directory of a disk, and returns the move that it made, if any.
func (h *host) start(disk model.DiskID, dataName, logName string) (move []string, directory *Directory) {
	options := Options{
		FS: vfs.Default, DataDirectory: h.getPath(dataName), Disk: disk,
		Logger: slog.New(slog.NewTextHandler(&h.log, nil)),
		MoveFiles: func(source, destination string) error {
			move = []string{filepath.Base(source), filepath.Base(destination)}
			return h.moveErr
		},
	}
	if h.fault != nil {
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(h.fault))
	}
	if logName != "" {
		options.Path = h.getPath(logName)
	}
	require.NoError(h, os.MkdirAll(options.DataDirectory, 0o700))
	directory = Open(options)
	require.NoError(h, directory.Close())
	return move, directory
}

func (h *host) requireMove(logName string, expected ...string) {
	h.Helper()
	move, directory := h.start(1, "disk", logName)
	require.NoError(h, errors.Join(directory.Failure, directory.Deviation))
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
	for name, cause := range map[string]string{"ssd": "belongs to disk 0000000000000001", "disk": "needs an empty"} {
		_, directory := h.start(2, "second-disk", name)
		require.ErrorContains(t, directory.Deviation, cause)
		require.Empty(t, directory.Path)
	}
	h.requireMove("ssd")
}

// requireKept expects a start of disk 1 that stays with the usable directory expectedName, or with none.
func (h *host) requireKept(logName, expectedName, cause string) *Directory {
	h.Helper()
	_, directory := h.start(1, "disk", logName)
	require.NoError(h, directory.Failure)
	require.ErrorContains(h, directory.Deviation, cause)
	require.Equal(h, expectedName, strings.TrimPrefix(directory.Path, h.root+"/"))
	return directory
}

func (h *host) failWrites(name string, err error) {
	h.fault = func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, h.getPath(name)) && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return err
		}
		return nil
	}
}

func TestDiskThatCannotRecordAChangeStartsWithWhatItNames(t *testing.T) {
	for _, diskErr := range []error{syscall.EROFS, syscall.ENOSPC} {
		h := &host{T: t, root: t.TempDir()}
		h.requireMove("ssd", "disk", "ssd")
		h.failWrites("disk", diskErr)
		h.moveErr = errors.New("no file may move")
		h.requireKept("", "ssd", diskErr.Error())
		h.requireKept("other", "ssd", diskErr.Error())
		require.NoError(t, os.RemoveAll(h.getPath("ssd")))
		for _, logName := range []string{"", "other", "ssd"} {
			require.Equal(t, []string{h.getPath("ssd")}, h.requireKept(logName, "", diskErr.Error()).LostPaths)
		}
	}
}

func TestFailedMoveKeepsTheFormerDirectory(t *testing.T) {
	h := &host{T: t, root: t.TempDir(), moveErr: syscall.ENOSPC}
	h.requireKept("ssd", "", "no space")
	h.moveErr = nil
	h.requireMove("ssd", "disk", "ssd")
	h.moveErr = syscall.ENOSPC
	h.requireKept("other", "ssd", "no space")

	h.failWrites("ssd", syscall.EROFS)
	_, directory := h.start(1, "disk", "")
	require.ErrorIs(t, directory.Failure, syscall.EROFS)
	require.Equal(t, h.getPath("ssd"), directory.Path)
}

func TestExchangedDisksKeepTheirLogDirectories(t *testing.T) {
	h := &host{T: t, root: t.TempDir()}
	h.requireMove("ssd", "disk", "ssd")
	h.start(2, "second-disk", "other")
	h.requireKept("other", "ssd", "belongs to disk 0000000000000002")
}

func TestDirectoryThatHasLostItsOwnerFileIsUsed(t *testing.T) {
	h := &host{T: t, root: t.TempDir()}
	h.requireMove("ssd", "disk", "ssd")
	require.NoError(t, os.Rename(h.getPath("ssd/"+OwnerFileName), h.getPath("ssd/"+logtail.FileName)))
	h.requireMove("ssd")
}

func TestInaccessibleDirectoryIsLeftForALaterStart(t *testing.T) {
	h := &host{T: t, root: t.TempDir()}
	h.requireMove("ssd", "disk", "ssd")
	h.failWrites("ssd", syscall.EACCES)
	_, directory := h.start(1, "disk", "ssd")
	require.ErrorIs(t, directory.Failure, syscall.EACCES)
	h.fault = nil
	h.requireMove("ssd")
	require.Empty(t, h.log.String())
}
