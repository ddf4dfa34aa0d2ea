package objects

import (
	"bytes"
	"crypto/md5"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/md5lanes"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

func TestSealsEachBlockOnlyAfterItHasBeenHashed(t *testing.T) {
	// The prefix keeps the MD5 behind, as the previous blob of an upload does.
	source, prefixSize := generateBytes(3*sealBatchSize+model.MaxContentSize), model.MaxContentSize
	for _, size := range []int{0, 1, model.BlockContentSize, sealBatchSize, sealBatchSize + 1, 3 * sealBatchSize} {
		content := source[prefixSize:][:size]
		blob := allocateBlob(size + 100)
		blob.hashing, blob.payloadOffset = md5lanes.NewHasher().NewStream(), int64(prefixSize)
		blob.appendContent(content)
		blob.hashing.AddSlice(source[:prefixSize])
		for offset := 0; offset < size; offset += model.BlockContentSize {
			blob.hashing.AddSlice(blob.getBlock(offset, size))
		}
		blob.cipher = seal.GenerateCipher(&testKey, size)
		blob.sealBlocks()

		require.Equal(t, md5.Sum(source[:prefixSize+size]), blob.hashing.ComputeSum(), "size %d", size)
		expected := seal.NewCipher(&testKey, blob.cipher.GetSeal(), size).
			Seal(append(make([]byte, 0, model.ComputeSealedSize(size)), content...))
		require.True(t, bytes.Equal(expected, blob.data.Bytes), "size %d", size)
		require.Equal(t, model.ComputeCRC(expected), *blob.label.CRC, "size %d", size)
		blob.releaseBuffer()
	}
}
