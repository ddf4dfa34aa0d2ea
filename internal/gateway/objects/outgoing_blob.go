package objects

import (
	"sync"

	"photostore/internal/base/buffer"
	"photostore/internal/base/md5lanes"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/gateway/dataclient"
)

// sealBatchSize is the content for which sealing waits at a time. A smaller batch costs more wake-ups, and a larger
// one leaves more to seal after the MD5 has ended.
const sealBatchSize = 8 * model.BlockContentSize

// copyBatchSize is the content that one goroutine of sealCopy seals, in about 0.5 ms.
const copyBatchSize = 16 * model.BlockContentSize

// outgoingBlob is a blob on its way to the data nodes. Its content arrives at the offsets of the sealed blocks, with
// a gap for each tag, so each block can be sealed where it is as soon as it has been hashed.
type outgoingBlob struct {
	data *buffer.Buffer
	// capacity bounds contentSize.
	capacity, contentSize int
	// hashing, unless nil, may still be reading the content, which starts at payloadOffset in that stream.
	hashing       *md5lanes.Stream
	payloadOffset int64

	// The sealer sets the fields below, and sealBlocks sets crc.
	index  int
	cipher *seal.Cipher
	label  dataclient.Label
	crc    uint32
}

// allocateBlob returns an empty blob with room for capacity bytes of content.
func allocateBlob(capacity int) *outgoingBlob {
	return &outgoingBlob{data: buffer.Get(model.ComputeSealedSize(capacity)), capacity: capacity}
}

// getBlock returns the memory of the content from offset to the end of its block, or to limit.
func (b *outgoingBlob) getBlock(offset, limit int) []byte {
	index, offsetInBlock := offset/model.BlockContentSize, offset%model.BlockContentSize
	size := min(model.BlockContentSize-offsetInBlock, limit-offset)
	return b.data.Bytes[index*model.SealedBlockSize+offsetInBlock:][:size]
}

// appendContent copies content, which must fit.
func (b *outgoingBlob) appendContent(content []byte) {
	for limit := b.contentSize + len(content); b.contentSize < limit; {
		count := copy(b.getBlock(b.contentSize, limit), content)
		b.contentSize, content = b.contentSize+count, content[count:]
	}
}

// awaitHashing returns once the first size bytes of the content may change.
func (b *outgoingBlob) awaitHashing(size int) {
	if b.hashing != nil {
		b.hashing.AwaitSize(b.payloadOffset + int64(min(size, b.contentSize)))
	}
}

// sealBlocks replaces the content by the bytes to store. It follows the MD5, and computes the CRC of each block while
// that is in the processor's cache. It is called once.
func (b *outgoingBlob) sealBlocks() {
	// An empty content has one block too.
	for offset := 0; offset < max(b.contentSize, 1); offset += model.BlockContentSize {
		if offset%sealBatchSize == 0 {
			b.awaitHashing(offset + sealBatchSize)
		}
		block := b.cipher.SealBlock(offset/model.BlockContentSize, b.getBlock(offset, b.contentSize))
		b.crc = model.UpdateCRC(b.crc, block)
	}
	b.data.Bytes, b.label.CRC = b.data.Bytes[:model.ComputeSealedSize(b.contentSize)], &b.crc
}

// sealCopy is the alternative to sealBlocks that does not wait for the MD5. It returns a blob with the bytes to store
// in a buffer of its own, and leaves the content unchanged.
func (b *outgoingBlob) sealCopy() *outgoingBlob {
	sealed := allocateBlob(b.contentSize)
	sealed.contentSize, sealed.index, sealed.cipher, sealed.label = b.contentSize, b.index, b.cipher, b.label
	var workers sync.WaitGroup
	for start := 0; start < b.contentSize; start += copyBatchSize {
		cipher, end := b.cipher.Clone(), min(start+copyBatchSize, b.contentSize)
		workers.Go(func() {
			for offset := start; offset < end; offset += model.BlockContentSize {
				cipher.SealBlockInto(
					sealed.getBlock(offset, end), offset/model.BlockContentSize, b.getBlock(offset, end))
			}
		})
	}
	workers.Wait()
	return sealed
}

func (b *outgoingBlob) releaseBuffer() {
	b.awaitHashing(b.contentSize)
	b.data.Release()
}
