// Package stream carries frames over one TLS connection. It has the frames' encoding, the queue
// that batches them, and the payloads that bypass TLS. It knows nothing of methods or pending calls.
package stream

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/buffer"
	"photostore/internal/base/rawsocket"
	"photostore/internal/cluster/model"
)

// recordSize is the most plaintext in a TLS record. Frames are packed into whole records.
const recordSize = 16 << 10

// Config has the limits of a Stream.
type Config struct {
	SendBudget *SendBudget
	// SendInterval, unless it is nil, is the least time.Duration from one write to the next, if that
	// begins with a paced frame and is not full.
	SendInterval *atomic.Int64
	// ReceiveBudget, unless it is nil, bounds the large payloads that are arriving.
	ReceiveBudget *semaphore.Weighted
}

// Stream is one end of a connection. Any goroutine may queue frames, even before the handshake. After
// it, one goroutine calls WriteFrames and another calls ReadFrame.
type Stream struct {
	*SendQueue
	socket socket
	tls    *tls.Conn
	reader frameReader

	// writeMutex is held while a batch is written, and guards header.
	writeMutex sync.Mutex
	header     [headerSize]byte

	// Only the reading goroutine uses these.
	isCorked    bool
	corkedBatch []OutgoingFrame
}

// New returns a stream without a connection.
func New(config Config) *Stream {
	s := &Stream{SendQueue: newSendQueue(config.SendBudget)}
	s.pacer.interval = config.SendInterval
	s.reader.budget, s.reader.beforeWait, s.socket.beforeRead = config.ReceiveBudget, s.uncork, s.uncork
	return s
}

// Handshake returns the newest format that both ends implement. startTLS is tls.Client or tls.Server.
// The caller closes connection.
func (s *Stream) Handshake(
	connection net.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
) (model.Format, error) {
	s.socket.Conn = rawsocket.WrapIfTCP(connection)
	s.tls = startTLS(&s.socket, config)
	if err := s.tls.Handshake(); err != nil {
		return 0, err
	}
	s.reader.source, s.reader.bypassSource = s.tls, payloadReader{&s.socket}
	return parseProtocolName(s.tls.ConnectionState().NegotiatedProtocol), nil
}

// GetPeerCertificate returns the certificate that Handshake has verified.
func (s *Stream) GetPeerCertificate() *x509.Certificate {
	return s.tls.ConnectionState().PeerCertificates[0]
}

// CountReceivedBytes returns the bytes that have been read from the connection.
func (s *Stream) CountReceivedBytes() uint64 { return s.socket.receivedBytes.Load() }

// CountSentBytes returns the bytes that have been written to the connection.
func (s *Stream) CountSentBytes() uint64 { return s.socket.sentBytes.Load() }

// HoldsReceiveBudget reports whether a payload under Config.ReceiveBudget is arriving.
func (s *Stream) HoldsReceiveBudget() bool { return s.reader.holdsBudget.Load() }

// ReadFrame returns the next frame. The caller releases its Head and Payload.
func (s *Stream) ReadFrame() (IncomingFrame, error) { return s.reader.readFrame() }

// Cork keeps new frames from waking the writing goroutine, until ReadFrame has no buffered input left.
// ReadFrame then writes them itself, so a request that is answered at once wakes one thread and not
// three. Only the reading goroutine calls Cork.
//
// That write blocks while the peer does not read. It delays only requests whose responses would wait
// for the same socket, and IsEmpty reports false meanwhile.
func (s *Stream) Cork() {
	if !s.isCorked {
		s.isCorked = true
		s.suspendWakeups()
	}
}

func (s *Stream) uncork() error {
	if !s.isCorked {
		return nil
	}
	s.isCorked = false
	canWrite := s.writeMutex.TryLock()
	if canWrite {
		defer s.writeMutex.Unlock()
	}
	var size int
	if s.corkedBatch, size = s.resumeWakeups(s.corkedBatch[:0], canWrite); size == 0 {
		return nil
	}
	defer s.finishBatch(size)
	return s.sendBatch(s.corkedBatch, size)
}

// WriteFrames writes batches until the queue is closed or a write fails.
func (s *Stream) WriteFrames() error {
	var batch []OutgoingFrame
	var size int
	for {
		batch, size = s.takeBatch(batch[:0], size)
		if len(batch) == 0 {
			return net.ErrClosed
		}
		s.writeMutex.Lock()
		err := s.sendBatch(batch, size)
		s.writeMutex.Unlock()
		if err != nil {
			return err
		}
	}
}

func (s *Stream) sendBatch(batch []OutgoingFrame, size int) error {
	s.socket.unsent.Begin(size)
	return errors.Join(s.writeBatch(batch, size), s.socket.unsent.End(s.socket.send))
}

// writeBatch encrypts and releases the frames. Small parts are copied to share a record, and
// large parts are encrypted from where they are.
func (s *Stream) writeBatch(batch []OutgoingFrame, size int) error {
	recordBuffer := buffer.Get(min(size, recordSize))
	defer recordBuffer.Release()
	record := recordBuffer.Bytes[:0]
	var err error
	write := func(data []byte) {
		if err == nil && len(data) > 0 {
			_, err = s.tls.Write(data)
		}
	}
	appendPart := func(part []byte) {
		if room := recordSize - len(record); len(part) > room {
			write(append(record, part[:room]...))
			part, record = part[room:], record[:0]
			direct := len(part) - len(part)%recordSize
			write(part[:direct])
			part = part[direct:]
		}
		record = append(record, part...)
	}
	for index := range batch {
		frame := &batch[index]
		appendPart(frame.encodeHeader(&s.header))
		appendPart(frame.head.Bytes)
		if frame.tag != nil {
			appendPart(frame.tag[:])
		}
		if frame.payload.BypassesTLS {
			write(record)
			record = record[:0]
			if err == nil {
				err = s.socket.sendBypassPayload(frame)
			}
		} else if frame.payload.Buffer != nil {
			appendPart(frame.payload.Buffer.Bytes)
		}
		frame.Release()
	}
	write(record)
	return err
}
