package rpc

import (
	"net"
	"slices"
	"sync/atomic"

	"photostore/internal/base/recordbatch"
)

// socket sits between crypto/tls and the kernel. It joins the records of a batch, and separates the
// payloads that bypass TLS from the records.
type socket struct {
	net.Conn

	// receivedBytes and sentBytes let the watchdog see progress.
	receivedBytes atomic.Uint64
	sentBytes     atomic.Uint64

	unsent recordbatch.Batch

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
		s.unread = s.unread[count:]
		if len(s.unread) == 0 {
			s.unread = nil
		}
		return count, nil
	}
	count, err := s.Conn.Read(destination)
	s.receivedBytes.Add(uint64(count))
	return count, err
}

func (s *socket) Write(record []byte) (int, error) { return s.unsent.Write(record, s.send) }

// sendClearPayload sends the batch's records so far, and then payload outside TLS, without a copy.
func (s *socket) sendClearPayload(payload []byte) error {
	_, err := s.Write([]byte{clearPayloadMarker})
	if err == nil {
		err = s.unsent.Flush(s.send)
	}
	if err == nil && len(payload) > 0 {
		// Only a server's watchdog needs progress in sentBytes, and only clients send these payloads.
		_, err = s.send(payload)
	}
	return err
}

func (s *socket) send(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.sentBytes.Add(uint64(count))
	return count, err
}
