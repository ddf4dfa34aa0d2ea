package uncached

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadsMatchContent(t *testing.T) {
	for _, size := range []int{0, 1, windowBytes, 2*windowBytes + 77} {
		content, path := make([]byte, size), filepath.Join(t.TempDir(), "file")
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It returns no error.
		require.NoError(t, os.WriteFile(path, content, 0o600))
		file, err := Wrap(vfs.Default).Open(path)
		require.NoError(t, err)
		require.NoError(t, iotest.TestReader(file, content))
		require.NoError(t, file.Close())
	}
}
