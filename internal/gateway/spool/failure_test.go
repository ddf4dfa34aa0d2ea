package spool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestQueueKeepsTheAcceptedBytesAfterADiskError(t *testing.T) {
	content := make([]byte, 5*BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	// With the smaller size, the first write to fail is the one that a read causes.
	for _, size := range []int{2*BlockSize + 100, len(content)} {
		file := openFile(t, 1<<20)
		queue := file.NewQueue(int64(size))
		storedSize, err := queue.Write(content[:2*BlockSize+5])
		require.NoError(t, err)

		target := &file.shards[queue.shard]
		stored, err := io.ReadAll(target.file)
		require.NoError(t, err)
		require.NoError(t, target.file.Close())
		require.NoError(t, os.WriteFile(target.file.Name(), stored, 0o600))
		target.file, err = os.Open(target.file.Name())
		require.NoError(t, err)

		count, err := queue.Write(content[storedSize:size])
		assert.Equal(t, size == len(content), err != nil)
		received, err := io.ReadAll(queue)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(content[:storedSize+count], received))
		assert.False(t, file.HasRoom())
		queue.Close()
		assert.Zero(t, file.GetUsedSize()+file.reservedCount.Load())
	}
}
