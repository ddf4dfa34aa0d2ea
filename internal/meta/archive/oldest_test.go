package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindOldestFileFollowsSymbolicLinks(t *testing.T) {
	directory, volume, expectedTime := t.TempDir(), t.TempDir(), getTestTime(0)
	require.NoError(t, os.WriteFile(filepath.Join(volume, "file"), []byte("key"), 0o600))
	require.NoError(t, os.Chtimes(filepath.Join(volume, "file"), expectedTime, expectedTime))
	require.NoError(t, os.Symlink(volume, filepath.Join(directory, "archive")))
	require.NoError(t, os.Symlink(directory, filepath.Join(volume, "cycle")))
	path, copiedAt, err := FindOldestFile(directory)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(directory, "archive", "file"), path)
	require.Equal(t, expectedTime, copiedAt.UTC())

	require.NoError(t, os.RemoveAll(volume))
	_, _, err = FindOldestFile(directory)
	require.ErrorContains(t, err, "symbolic link")
}
