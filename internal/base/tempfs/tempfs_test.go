package tempfs

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDatabaseHasNoNamedFile(t *testing.T) {
	parent := t.TempDir()
	files, err := New(parent)
	require.NoError(t, err)
	options, value := &pebble.Options{FS: files, MemTableSize: 64 << 10}, bytes.Repeat([]byte("secret"), 100)
	database, err := pebble.Open(filepath.Join(files.Root, "first"), options)
	require.NoError(t, err)
	for index := range 2000 {
		require.NoError(t, database.Set(fmt.Append(nil, index), value, pebble.Sync))
	}
	require.NoError(t, database.Checkpoint(filepath.Join(files.Root, "second")))
	require.NoError(t, database.Close())
	require.NoError(t, files.RemoveAll(filepath.Join(files.Root, "first")))
	require.NoError(t, files.Rename(filepath.Join(files.Root, "second"), filepath.Join(files.Root, "third")))

	database, err = pebble.Open(filepath.Join(files.Root, "third"), options)
	require.NoError(t, err)
	for index := range 2000 {
		stored, closer, err := database.Get(fmt.Append(nil, index))
		require.NoError(t, err)
		require.Equal(t, value, stored)
		require.NoError(t, closer.Close())
	}
	entries, err := os.ReadDir(parent)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.NoError(t, database.Close())
	require.NoError(t, files.Close())
	require.Empty(t, files.contents)
}

func TestContentIsFreedWithItsLastReference(t *testing.T) {
	files, err := New(t.TempDir())
	require.NoError(t, err)
	first, second := filepath.Join(files.Root, "first"), filepath.Join(files.Root, "second")
	opened, err := files.Create(first, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, files.Link(first, second))
	require.ErrorIs(t, files.Link(first, second), fs.ErrExist)
	require.Error(t, files.Rename(first, filepath.Join(t.TempDir(), "named")))
	require.NoError(t, files.Remove(first))
	require.NoError(t, files.Remove(second))
	_, err = opened.Write([]byte("content"))
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	_, err = opened.Stat()
	require.ErrorIs(t, err, fs.ErrClosed)
}
