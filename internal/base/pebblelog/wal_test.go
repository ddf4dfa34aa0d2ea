package pebblelog

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedCreationOfAWriteAheadLogIsLogged(t *testing.T) {
	var output strings.Builder
	logger := Logger{Target: slog.New(slog.NewTextHandler(&output, nil)), Database: "index"}
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".log") {
			return syscall.EIO
		}
		return nil
	}))
	_, err := pebble.Open("", &pebble.Options{FS: fileSystem, Logger: logger, EventListener: logger.NewEventListener()})
	require.ErrorIs(t, err, syscall.EIO)
	require.Contains(t, output.String(), syscall.EIO.Error())
}
