package uncached

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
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

// tornMedium fails every read that covers badOffset, as a disk does after a power loss has torn that sector.
type tornMedium struct {
	io.ReaderAt
	badOffset    int64
	failureCount int
}

func (m *tornMedium) ReadAt(destination []byte, offset int64) (int, error) {
	if offset <= m.badOffset && m.badOffset < offset+int64(len(destination)) {
		m.failureCount++
		return 0, syscall.EIO
	}
	return m.ReaderAt.ReadAt(destination, offset)
}

func TestUnreadableSectorFailsOnlyTheReadsThatCoverIt(t *testing.T) {
	content := make([]byte, 3*windowBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It returns no error.
	medium := &tornMedium{ReaderAt: bytes.NewReader(content), badOffset: windowBytes + 5*minAlignment}
	file, page := newDirectFile(nil, medium), make([]byte, minAlignment)
	for offset := int64(0); offset < int64(len(content)); offset += minAlignment {
		if _, err := file.ReadAt(page, offset); offset == medium.badOffset {
			require.ErrorIs(t, err, syscall.EIO)
		} else {
			require.NoError(t, err, "offset %d", offset)
			require.Equal(t, content[offset:][:minAlignment], page)
		}
	}
	require.Equal(t, 2, medium.failureCount, "a disk needs seconds for each")

	_, err := file.ReadAt(page, windowBytes-minAlignment/2)
	require.NoError(t, err)
	require.Equal(t, content[windowBytes-minAlignment/2:][:minAlignment], page)
}
