package rpc

import (
	"net"
	"slices"
	"sync/atomic"

	"photostore/internal/base/buffer"
)

// socketBufferSize bounds the TLS records that one system call writes. It fits a core's L2 cache.
const socketBufferSize = 256 << 10

// socket sits between crypto/tls and the kernel. TLS writes each record of 16 KiB with one system
// call; socket writes many records with one. It holds a pooled buffer only during a batch, so an
// idle connection has none.
type socket struct {
	net.Conn

	// receivedBytes and sentBytes let the watchdog see progress.
	receivedBytes atomic.Uint64
	sentBytes     atomic.Uint64

	// unsent is not nil between beginBatch and endBatch. TLS may also write an alert from the
	// reading goroutine, but it serializes its writes, and unsent is taken for each use.
	unsent atomic.Pointer[buffer.Buffer]

	// Only the reading goroutine uses these.
	records recordScanner
	// unread has the received bytes that Read has held back from TLS.
	unread []byte
}

// Read returns bytes of TLS records, and stops before a clear payload.
func (s *socket) Read(destination []byte) (int, error) {
	count, err := clearReader{s}.Read(destination)
	recordBytes := s.records.scanRecords(destination[:count])
	if recordBytes == count {
		return count, err
	}
	if recordBytes == 0 {
		return 0, errMisplacedPayload
	}
	s.unread = slices.Concat(destination[recordBytes:count], s.unread)
	return recordBytes, nil
}

// clearReader reads the bytes that follow those that TLS has taken from a socket.
type clearReader struct{ socket *socket }

func (r clearReader) Read(destination []byte) (int, error) {
	s := r.socket
	if len(s.unread) > 0 {
		count := copy(destination, s.unread)
		if s.unread = s.unread[count:]; len(s.unread) == 0 {
			s.unread = nil
		}
		return count, nil
	}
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

// sendClearPayload sends the batch's records so far, and then payload outside TLS, without a copy.
func (s *socket) sendClearPayload(payload []byte) error {
	unsent := s.unsent.Swap(nil)
	if unsent == nil {
		// A fatal alert is being written.
		return net.ErrClosed
	}
	defer s.unsent.Store(unsent)
	_, err := s.send(append(unsent.Bytes, clearPayloadMarker))
	unsent.Bytes = unsent.Bytes[:0]
	if err == nil && len(payload) > 0 {
		// Only a server's watchdog needs progress in sentBytes, and only clients send these payloads.
		_, err = s.send(payload)
	}
	return err
}

func (s *socket) endBatch() error {
	unsent := s.unsent.Swap(nil)
	if unsent == nil {
		// A fatal alert is being written.
		return net.ErrClosed
	}
	defer unsent.Release()
	if unsent.Len() == 0 {
		return nil
	}
	_, err := s.send(unsent.Bytes)
	return err
}

func (s *socket) send(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.sentBytes.Add(uint64(count))
	return count, err
}
