package bench

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
)

const (
	payloadBlockSize = 4096
	payloadTagSize   = 16
	// payloadPoolSize fits in a processor's cache.
	payloadPoolSize = 1 << 20
)

// payloadSource defines the bytes of every object as a function of its ID, so that writing costs
// one copy and verifying costs one comparison. Each block is a tag that depends on the ID and the
// block index, followed by a window into a pool of random bytes. No two blocks are equal, which
// defeats deduplication.
type payloadSource struct{ pool []byte }

func newPayloadSource() payloadSource {
	pool := make([]byte, payloadPoolSize+payloadBlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // ChaCha8.Read never fails.
	return payloadSource{pool}
}

// getSegment returns the bytes from offset to the end of the tag or block that contains offset.
func (s payloadSource) getSegment(id uint64, offset int64, tag *[payloadTagSize]byte) []byte {
	blockHash := hashInteger(id + uint64(offset/payloadBlockSize))
	offsetInBlock := offset % payloadBlockSize
	if offsetInBlock < payloadTagSize {
		binary.LittleEndian.PutUint64(tag[:], blockHash)
		binary.LittleEndian.PutUint64(tag[8:], id)
		return tag[offsetInBlock:]
	}
	return s.pool[blockHash%payloadPoolSize:][offsetInBlock:payloadBlockSize]
}

// fillBuffer writes the bytes of object id, from offset, into buffer.
func (s payloadSource) fillBuffer(buffer []byte, id uint64, offset int64) {
	var tag [payloadTagSize]byte
	for len(buffer) > 0 {
		count := copy(buffer, s.getSegment(id, offset, &tag))
		buffer, offset = buffer[count:], offset+int64(count)
	}
}

// matchesBytes reports whether data equals the bytes of object id at offset.
func (s payloadSource) matchesBytes(data []byte, id uint64, offset int64) bool {
	var tag [payloadTagSize]byte
	for len(data) > 0 {
		segment := s.getSegment(id, offset, &tag)
		count := min(len(segment), len(data))
		if !bytes.Equal(data[:count], segment[:count]) {
			return false
		}
		data, offset = data[count:], offset+int64(count)
	}
	return true
}

// writeObject writes prefix and then the object, in as few calls as the capacity of prefix allows.
func (s payloadSource) writeObject(writer io.Writer, prefix []byte, target object) error {
	buffer := prefix
	for offset := int64(0); ; {
		count := int(min(int64(cap(buffer)-len(buffer)), target.size-offset))
		s.fillBuffer(buffer[len(buffer):len(buffer)+count], target.id, offset)
		offset += int64(count)
		if _, err := writer.Write(buffer[:len(buffer)+count]); err != nil || offset == target.size {
			return err
		}
		buffer = buffer[:0]
	}
}

// hashInteger is the SplitMix64 finalizer, a bijection on 64-bit integers.
func hashInteger(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
