package spool

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"

	"photostore/internal/base/buffer"
)

const (
	keySize   = 32
	nonceSize = 12
	tagSize   = 16
	// freeBatchSize keeps a reader from waiting for the writers of its shard at every block.
	freeBatchSize = 32
)

// Queue is a first-in, first-out sequence of bytes in a File. It is not safe for concurrent use.
type Queue struct {
	file  *File
	shard uint32
	aead  cipher.AEAD
	// reservedCount is the queue's share of File.reservedCount.
	reservedCount int64
	// The bytes are those of unread, then of blocks after the first loadedCount, and then of tail.
	unread      []byte
	blocks      []storedBlock
	loadedCount int
	// head backs unread. tail has less than BlockSize bytes between calls, unless writeErr is set. Both may be nil.
	head, tail *buffer.Buffer
	// writeErr is the failure to store tail. It is final, because another attempt would reuse a nonce.
	writeErr error
	// A block's nonce is its position in the queue.
	writtenCount, readCount uint64
	// nonce saves an allocation for each block. While the garbage collector marks, each would make one
	// of thousands of slow transfers assist it, and delay the fast requests.
	nonce [nonceSize]byte
}

// storedBlock keeps the tag in memory, so that a block fills whole pages.
type storedBlock struct {
	address blockAddress
	size    uint32
	tag     [tagSize]byte
}

// NewQueue returns an empty queue, which the caller closes. HasRoom counts its expectedSize from now on.
func (f *File) NewQueue(expectedSize int64) *Queue {
	var key [keySize]byte
	rand.Read(key[:])
	// Neither call fails for a key of this size.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCM(block)
	reservedCount := expectedSize / BlockSize
	f.reservedCount.Add(reservedCount)
	return &Queue{file: f, shard: f.queueCount.Add(1) % shardCount, aead: aead, reservedCount: reservedCount}
}

// Write appends the first writtenSize bytes of data. After an error the queue takes no more bytes, and
// all that it has taken can still be read.
func (q *Queue) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && q.writeErr == nil {
		if q.tail == nil {
			q.tail = buffer.Get(BlockSize)
			q.tail.Bytes = q.tail.Bytes[:0]
		}
		count := min(BlockSize-q.tail.Len(), len(data)-writtenSize)
		q.tail.Bytes = append(q.tail.Bytes, data[writtenSize:writtenSize+count]...)
		writtenSize += count
		if q.tail.Len() == BlockSize {
			q.storeTail()
		}
	}
	return writtenSize, q.writeErr
}

// storeTail moves tail to the disk, or keeps it and sets writeErr.
func (q *Queue) storeTail() {
	sealed := buffer.Get(BlockSize + tagSize)
	defer sealed.Release()
	size := q.tail.Len()
	q.aead.Seal(sealed.Bytes[:0], q.formatNonce(q.writtenCount), q.tail.Bytes, nil)
	q.writtenCount++

	if q.reservedCount > 0 {
		q.reservedCount--
		q.file.reservedCount.Add(-1)
	}
	address, err := q.file.writeBlock(q.shard, sealed.Bytes[:size])
	if q.writeErr = err; err == nil {
		q.blocks = append(q.blocks, storedBlock{address, uint32(size), [tagSize]byte(sealed.Bytes[size:])})
		q.tail.Release()
		q.tail = nil
	}
}

// fillUnread returns io.EOF if the queue is empty.
func (q *Queue) fillUnread() error {
	if len(q.unread) > 0 {
		return nil
	}
	q.head.Release()
	q.head = nil
	switch {
	case len(q.blocks) == 0 && q.tail == nil:
		return io.EOF
	case len(q.blocks) == 0:
		q.head, q.unread, q.tail = q.tail, q.tail.Bytes, nil
		return nil
	case q.tail != nil && q.writeErr == nil:
		// A queue that is being read then holds one buffer and not two.
		q.storeTail()
	}
	return q.loadBlock()
}

func (q *Queue) loadBlock() error {
	stored := q.blocks[q.loadedCount]
	sealed := buffer.Get(BlockSize + tagSize)
	defer sealed.Release()
	err := q.file.readBlock(stored.address, sealed.Bytes[:stored.size])
	if err == nil {
		q.head = buffer.Get(BlockSize)
		ciphertext := append(sealed.Bytes[:stored.size], stored.tag[:]...)
		q.unread, err = q.aead.Open(q.head.Bytes[:0], q.formatNonce(q.readCount), ciphertext, nil)
	}
	if err != nil {
		q.file.recordFailure(err)
		return fmt.Errorf("read from the spool: %w", err)
	}
	q.readCount++
	q.loadedCount++
	if q.loadedCount == freeBatchSize || q.loadedCount == len(q.blocks) {
		q.file.freeBlocks(q.blocks[:q.loadedCount])
		q.blocks, q.loadedCount = q.blocks[q.loadedCount:], 0
	}
	return nil
}

// Read removes verified bytes. It returns io.EOF itself only if the queue is empty.
func (q *Queue) Read(target []byte) (int, error) {
	err := q.fillUnread()
	count := copy(target, q.unread)
	q.unread = q.unread[count:]
	return count, err
}

// WriteTo removes all bytes and passes them to writer, one block at a time.
func (q *Queue) WriteTo(writer io.Writer) (writtenSize int64, err error) {
	for err = q.fillUnread(); err == nil; err = q.fillUnread() {
		count, err := writer.Write(q.unread)
		q.unread, writtenSize = q.unread[count:], writtenSize+int64(count)
		if err != nil {
			return writtenSize, err
		}
	}
	if err == io.EOF { //nolint:errorlint // An error that wraps io.EOF reports a truncated file.
		return writtenSize, nil
	}
	return writtenSize, err
}

// Close discards the bytes. q may be nil.
func (q *Queue) Close() {
	if q == nil {
		return
	}
	q.file.freeBlocks(q.blocks)
	if q.reservedCount > 0 {
		q.file.reservedCount.Add(-q.reservedCount)
	}
	q.head.Release()
	q.tail.Release()
	*q = Queue{}
}

func (q *Queue) formatNonce(position uint64) []byte {
	return binary.BigEndian.AppendUint64(q.nonce[:nonceSize-8], position)
}
