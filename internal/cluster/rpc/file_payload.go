package rpc

// A response's payload can leave from a file with sendfile, or from a buffer as it is, in the framing
// of clear_payload.go.
//
// Goal: the server neither copies, encrypts nor checksums the bytes.
//
// Invariants:
//   - Such a payload has no PayloadTag, so nothing protects it. Only a method whose caller
//     authenticates the bytes itself, and whose bytes are encrypted already, may send one.
//   - Only a response has one, and its header says so inside TLS. A relay forwards it inside TLS.
//   - A frame always gets its announced length. If the file fails, zeros fill the rest, which the
//     caller's check refuses, and the other calls of the connection carry on.

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"photostore/internal/base/buffer"
)

// progressBytes is the size of the writes of a buffer, after each of which the watchdog sees progress.
const progressBytes = 1 << 20

// FilePayload is a range of an open file. It must be in the page cache, or else the connection
// waits for the disk.
type FilePayload struct {
	Descriptor uintptr
	Offset     int64
	Length     int
	// Release is called once, when Descriptor is no longer used. It must not block.
	Release func()
}

func (p *FilePayload) getLength() int {
	if p == nil {
		return 0
	}
	return p.Length
}

// RespondWithFile is Respond with an empty message, and with a payload that the transport neither
// encrypts nor authenticates. It takes ownership of payload.
func (r Responder[Response]) RespondWithFile(payload *FilePayload) {
	defer r.connection.activeRequests.Add(-1)
	if r.callID == oneWayCallID {
		payload.Release()
		return
	}
	frame, err := encodeFileResponse(payload)
	r.connection.queueResponse(r.callID, &frame, err)
}

// RespondUnprotected is RespondWithFile for bytes in memory. payload is not nil, and the caller keeps
// its reference.
func (r Responder[Response]) RespondUnprotected(payload *buffer.Buffer) {
	defer r.connection.activeRequests.Add(-1)
	if r.callID != oneWayCallID {
		frame, err := encodeFrame(kindFileResponse, "", nil, payload)
		r.connection.queueResponse(r.callID, &frame, err)
	}
}

func encodeFileResponse(payload *FilePayload) (outgoingFrame, error) {
	frame, err := encodeFrame(kindFileResponse, "", nil, nil)
	if err == nil {
		err = checkSizes(0, payload.Length)
	}
	frame.file = payload
	if err != nil {
		frame.release()
		return outgoingFrame{}, err
	}
	frame.setPayloadSize(payload.Length)
	return frame, nil
}

func (f *outgoingFrame) bypassesTLS() bool {
	return f.hasClearPayload() || frameKind(f.head.Bytes[0]) == kindFileResponse
}

// sendOutsideTLS sends the batch's records so far, and then the payload or the file of frame.
func (s *socket) sendOutsideTLS(frame *outgoingFrame) error {
	if frame.hasClearPayload() {
		return s.sendClearPayload(frame.payload.Bytes)
	}
	if err := s.sendClearPayload(nil); err != nil {
		return err
	}
	if frame.payload != nil {
		return s.sendInChunks(frame.payload.Bytes)
	}
	sentBytes := s.sendFile(frame.file)
	if sentBytes == frame.file.Length {
		return nil
	}
	rest := buffer.Get(frame.file.Length - sentBytes)
	defer rest.Release()
	clear(rest.Bytes)
	// A failure of the file leaves zeros, and one of the socket recurs in send.
	_, _ = unix.Pread(int(frame.file.Descriptor), rest.Bytes, frame.file.Offset+int64(sentBytes))
	return s.sendInChunks(rest.Bytes)
}

func (s *socket) sendInChunks(data []byte) error {
	for chunk := range slices.Chunk(data, progressBytes) {
		if _, err := s.send(chunk); err != nil {
			return err
		}
	}
	return nil
}

// sendFile returns the number of bytes that it sent before the file or the socket failed.
func (s *socket) sendFile(payload *FilePayload) (sentBytes int) {
	rawConnection := s.getRawConnection()
	if rawConnection == nil {
		return 0
	}
	_ = rawConnection.Write(func(descriptor uintptr) (isDone bool) {
		for sentBytes < payload.Length {
			offset := payload.Offset + int64(sentBytes)
			count, err := unix.Sendfile(int(descriptor), int(payload.Descriptor), &offset, payload.Length-sentBytes)
			// Some systems report partial progress together with an error.
			sentBytes += max(count, 0)
			s.sentBytes.Add(uint64(max(count, 0)))
			if errors.Is(err, unix.EINTR) {
				continue
			}
			if err != nil || count == 0 {
				return !errors.Is(err, unix.EAGAIN)
			}
		}
		return true
	})
	return sentBytes
}

// readFilePayload is readPayload for a kindFileResponse, which it turns into a kindResponse.
func (r *frameReader) readFilePayload(frame *incomingFrame, size int) error {
	frame.kind = kindResponse
	if err := r.readClearMarker(); err != nil {
		return err
	}
	return r.readPayload(frame, r.clearSource, size)
}
