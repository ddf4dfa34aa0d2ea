package spool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func openFile(t *testing.T, maxSize int64) *File {
	directory := t.TempDir()
	file, err := Open(directory, maxSize)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries, "the file is unlinked")
	return file
}

func readStoredBytes(t *testing.T, file *File) []byte {
	var stored []byte
	for index := range file.shards {
		content, err := io.ReadAll(io.NewSectionReader(file.shards[index].file, 0, 1<<30))
		require.NoError(t, err)
		stored = append(stored, content...)
	}
	return stored
}

func TestInterleavedQueuesBehaveLikeBuffers(t *testing.T) {
	file, source := openFile(t, 64<<20), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	queues, models := []*Queue{file.NewQueue(0), file.NewQueue(0), file.NewQueue(0)}, make([]bytes.Buffer, 3)
	for range 2000 {
		index := random.IntN(len(queues))
		data := make([]byte, []int{1, BlockSize, random.IntN(3 * BlockSize)}[random.IntN(3)])
		if random.IntN(2) == 0 {
			_, _ = source.Read(data)
			models[index].Write(data)
			_, err := queues[index].Write(data)
			require.NoError(t, err)
		} else {
			count, _ := io.ReadFull(queues[index], data)
			require.True(t, bytes.Equal(models[index].Next(len(data)), data[:count]))
		}
	}
	var rest bytes.Buffer
	_, err := queues[0].WriteTo(&rest)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(models[0].Bytes(), rest.Bytes()))
	for _, queue := range queues {
		queue.Close()
	}
	assert.Zero(t, file.GetUsedSize())
	assert.Empty(t, readStoredBytes(t, file), "the disk space is returned")
}

func TestDiskHoldsNoPlaintextAndCannotAlterBytes(t *testing.T) {
	for name, damageFile := range map[string]func(*os.File) error{
		"changed":   func(file *os.File) error { _, err := file.WriteAt([]byte("damage"), BlockSize+5); return err },
		"truncated": func(file *os.File) error { return file.Truncate(BlockSize) },
	} {
		file, content := openFile(t, 1<<20), bytes.Repeat([]byte("a photo."), 3*BlockSize/8)
		queue := file.NewQueue(0)
		_, err := queue.Write(content)
		require.NoError(t, err)
		stored := readStoredBytes(t, file)
		require.Len(t, stored, len(content))
		assert.False(t, bytes.Contains(stored, []byte("a photo.")))
		assert.NotEqual(t, stored[:64], stored[BlockSize:][:64], "each block has its own nonce")

		require.NoError(t, damageFile(file.shards[queue.shard].file))
		var received bytes.Buffer
		_, err = queue.WriteTo(&received)
		assert.Error(t, err, name)
		assert.Equal(t, BlockSize, received.Len(), name)
		assert.False(t, file.HasRoom(), name)
		queue.Close()
	}
}

func TestQueueUsesTheFreeBlocksOfAnotherShardAtTheSizeLimit(t *testing.T) {
	file := openFile(t, 2*freeBatchSize*BlockSize)
	first, second := file.NewQueue(0), file.NewQueue(0)
	defer first.Close()
	defer second.Close()
	_, err := first.Write(make([]byte, 2*freeBatchSize*BlockSize))
	require.NoError(t, err)
	content := bytes.Repeat([]byte("a photo."), freeBatchSize*BlockSize/8)
	_, err = io.CopyN(io.Discard, first, int64(len(content)))
	require.NoError(t, err)
	_, err = second.Write(content)
	require.NoError(t, err)
	received, err := io.ReadAll(second)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(content, received))
}

func TestFullFileRefusesWritesUntilAQueueCloses(t *testing.T) {
	file := openFile(t, 4*BlockSize)
	queue := file.NewQueue(0)
	_, err := queue.Write(make([]byte, 5*BlockSize))
	assert.ErrorIs(t, err, errFull)
	assert.False(t, file.HasRoom())
	queue.Close()
	assert.True(t, file.HasRoom())
}

// BenchmarkConcurrentDownloads spools 500 photos at once, and then reads them back.
func BenchmarkConcurrentDownloads(b *testing.B) {
	file, err := Open(b.TempDir(), 4<<30)
	require.NoError(b, err)
	defer file.Close()
	photo, queues := make([]byte, 2_000_000), make([]*Queue, 500)
	b.SetBytes(int64(len(queues) * len(photo)))
	for b.Loop() {
		var transfers sync.WaitGroup
		for index := range queues {
			queues[index] = file.NewQueue(0)
			transfers.Go(func() {
				_, err := queues[index].Write(photo)
				assert.NoError(b, err)
			})
		}
		transfers.Wait()
		for _, queue := range queues {
			transfers.Go(func() {
				_, err := queue.WriteTo(io.Discard)
				assert.NoError(b, err)
				queue.Close()
			})
		}
		transfers.Wait()
	}
}

func TestExpectedSizeOfAQueueLeavesNoRoomForAnother(t *testing.T) {
	const size = 64 * BlockSize
	file, err := Open(t.TempDir(), size)
	require.NoError(t, err)
	defer file.Close()
	queue := file.NewQueue(size)
	require.False(t, file.HasRoom())
	_, err = queue.Write(make([]byte, size/2))
	require.NoError(t, err)
	queue.Close()
	require.Zero(t, file.reservedCount.Load())
	require.True(t, file.HasRoom())
}
