package gateway

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSpoolIsNeverInMemory(t *testing.T) {
	const directory = "/dev/shm"
	var fileSystem unix.Statfs_t
	if unix.Statfs(directory, &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		t.Skip(directory, "is not a tmpfs")
	}
	config := Config{SpoolBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	t.Setenv("TMPDIR", directory)
	file, err := openSpool(config)
	require.NoError(t, err)
	assert.True(t, file == nil)

	config.SpoolDirectory = directory
	_, err = openSpool(config)
	assert.ErrorContains(t, err, "/dev/shm is in memory")
}
