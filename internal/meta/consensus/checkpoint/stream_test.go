package checkpoint

import (
	"archive/tar"
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestImportHasTheFilesOfTheExport(t *testing.T) {
	source, disk := startTestServer(t).source, vfs.NewMem()
	var stream bytes.Buffer
	position, err := source.Export(t.Context(), new(testVerifier), &stream)
	require.NoError(t, err)
	require.Error(t, Import(disk, bytes.NewReader(stream.Bytes()[:maxChunkBytes]), "staged"))
	require.NoError(t, Import(disk, &stream, "staged"))
	for name, expected := range buildFiles(position.Index) {
		file, err := disk.Open(disk.PathJoin("staged", name))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, content), name)
	}

	_, err = source.Export(t.Context(), &testVerifier{corruptName: "file-2"}, io.Discard)
	require.Error(t, err)
}

func FuzzImportStaysInItsDirectory(f *testing.F) {
	for _, name := range []string{"000001.sst", "../outside", "/outside"} {
		var content bytes.Buffer
		stream := tar.NewWriter(&content)
		require.NoError(f, stream.WriteHeader(&tar.Header{Name: name}))
		require.NoError(f, stream.Close())
		f.Add(content.Bytes())
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		disk := vfs.NewMem()
		_ = Import(disk, bytes.NewReader(content), "staged") // Most inputs are invalid.
		names, err := disk.List("/")
		require.NoError(t, err)
		require.Equal(t, []string{"staged"}, names)
	})
}
