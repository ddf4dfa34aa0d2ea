package rpc

import (
	"net"
	"sync/atomic"

	"photostore/internal/buffer"
)

const (
	// socketBufferSize is the most that one system call moves. It fits a core's L2 cache.
	socketBufferSize = 256 << 10
	// minReadAheadSize is the smallest payload for which read-ahead saves system calls.
	minReadAheadSize = 32 << 10
)

// socket sits between crypto/tls and the kernel. TLS makes one system call for each record of
// 16 KiB; socket makes one for many records. It holds pooled buffers only while bytes are in
// transit, so an idle connection has none.
type socket struct {
	net.Conn

	// receivedBytes and sentBytes let the watchdog see progress.
	receivedBytes atomic.Uint64
	sentBytes     atomic.Uint64

	// Only the reading goroutine uses these. expectedBytes is how much of a large payload has not
	// arrived yet, and unread is the rest of readAhead.
	expectedBytes int
	readAhead     *buffer.Buffer
	unread        []byte

	// unsent is not nil between beginBatch and endBatch. TLS may also write an alert from the
	// reading goroutine, but it serializes its writes, and unsent is taken for each use.
	unsent atomic.Pointer[buffer.Buffer]
}

func (s *socket) announcePayload(size int) { s.expectedBytes = size }

func (s *socket) Read(destination []byte) (int, error) {
	if s.readAhead == nil {
		if s.expectedBytes < minReadAheadSize {
			return s.receive(destination)
		}
		readAhead := buffer.Get(socketBufferSize)
		count, err := s.receive(readAhead.Bytes)
		if count == 0 {
			readAhead.Release()
			return 0, err
		}
		s.readAhead, s.unread = readAhead, readAhead.Bytes[:count]
	}
	count := copy(destination, s.unread)
	s.expectedBytes -= count
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		s.readAhead.Release()
		s.readAhead, s.unread = nil, nil
	}
	return count, nil
}

func (s *socket) receive(destination []byte) (int, error) {
	count, err := s.Conn.Read(destination)
	s.receivedBytes.Add(uint64(count))
	return count, err
}

// beginBatch buffers writes, of about size bytes in total, until endBatch.
func (s *socket) beginBatch(size int) {
	const recordOverhead = 64
	unsent := buffer.Get(min(size+size/256+recordOverhead, socketBufferSize))
	unsent.Bytes = unsent.Bytes[:0]
	s.unsent.Store(unsent)
}

func (s *socket) Write(record []byte) (int, error) {
	unsent := s.unsent.Swap(nil)
	if unsent == nil {
		return s.send(record)
	}
	defer s.unsent.Store(unsent)
	if len(unsent.Bytes)+len(record) > socketBufferSize {
		if _, err := s.send(unsent.Bytes); err != nil {
			return 0, err
		}
		unsent.Bytes = unsent.Bytes[:0]
	}
	unsent.Bytes = append(unsent.Bytes, record...)
	return len(record), nil
}

func (s *socket) endBatch() error {
	unsent := s.unsent.Swap(nil)
	if unsent == nil {
		// A fatal alert is being written.
		return net.ErrClosed
	}
	defer unsent.Release()
	_, err := s.send(unsent.Bytes)
	return err
}

func (s *socket) send(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.sentBytes.Add(uint64(count))
	return count, err
}
