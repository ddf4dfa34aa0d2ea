package stream

// A payload that is already encrypted can bypass TLS on the same TCP connection.
//
// Goal: save the encryption, the decryption and two copies of each hop, and keep the guarantee of
// TLS that a handler receives only bytes that the authenticated peer sent in that frame.
//
// Invariants:
//   - The frame's header, method and message stay inside TLS, and so does its PayloadTag.
//   - A tag's key authenticates one content, so the fixed nonce never repeats under a key.
//   - A payload reaches a handler only after its tag has verified. A mismatch closes the connection.
//   - Only a response may lack the tag, and its header says so inside TLS. Nothing protects its payload,
//     so the caller must authenticate the bytes itself. A relay forwards every payload inside TLS.
//   - crypto/tls never sees a byte of such a payload (socket.Read).
//
// Steps: the sender ends a TLS record after the tag, writes bypassMarker and the payload to
// the socket, and continues with TLS records. The receiver follows the lengths of the records, and
// holds back whatever it has read from a marker on, until the frame asks for its payload.
//
// Example, with [] for a TLS record: [frame 1, head of frame 2, tag] 00 payload [frame 3].

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"
)

const (
	// taggedPayloadFlag is set in the kind of a frame whose message is followed by a PayloadTag.
	taggedPayloadFlag = 0x80
	// bypassMarker takes the place of a record's content type, for which TLS reserves 0 as invalid.
	bypassMarker = 0
	// A TLS record starts with its content type (1 byte), a version (2) and its length (2).
	recordHeaderSize = 5

	tagKeySize     = 32
	payloadTagSize = tagKeySize + aes.BlockSize
)

var (
	errPayloadForged    = errors.New("a payload outside TLS does not match its tag")
	errMisplacedPayload = errors.New("a payload outside TLS does not follow the frame that announces it")
)

// PayloadTag is a random AES-256 key, followed by the GMAC (NIST SP 800-38D) of one payload under it.
type PayloadTag [payloadTagSize]byte

// GeneratePayloadTag returns a tag for OutgoingFrame.BypassTLS. It serves any number of calls with payload.
func GeneratePayloadTag(payload []byte) *PayloadTag {
	var tag PayloadTag
	rand.Read(tag[:tagKeySize])
	copy(tag[tagKeySize:], tag.computeMAC(payload))
	return &tag
}

func (t *PayloadTag) computeMAC(payload []byte) []byte {
	block, err := aes.NewCipher(t[:tagKeySize])
	if err != nil {
		panic(err) // The key size is a constant.
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // The block size is a constant.
	}
	return gcm.Seal(nil, make([]byte, gcm.NonceSize()), nil, payload)
}

func (t *PayloadTag) verifyPayload(payload []byte) error {
	if subtle.ConstantTimeCompare(t.computeMAC(payload), t[tagKeySize:]) != 1 {
		return errPayloadForged
	}
	return nil
}

// BypassTLS makes the payload of a request leave outside TLS. tag was generated for that payload.
func (f *OutgoingFrame) BypassTLS(tag *PayloadTag) { f.tag, f.payload.BypassesTLS = tag, true }

// readTaggedPayload is readPayload for a frame that has taggedPayloadFlag.
func (r *frameReader) readTaggedPayload(frame *IncomingFrame, size int) error {
	var tag PayloadTag
	if _, err := io.ReadFull(r.source, tag[:]); err != nil {
		return err
	}
	if err := r.readBypassPayload(frame, size); err != nil || frame.IsPayloadDiscarded {
		return err
	}
	return tag.verifyPayload(frame.Payload.Bytes)
}

func (r *frameReader) readBypassPayload(frame *IncomingFrame, size int) error {
	var marker [1]byte
	if _, err := io.ReadFull(r.bypassSource, marker[:]); err != nil {
		return err
	}
	if marker[0] != bypassMarker {
		return errMisplacedPayload
	}
	return r.readPayload(frame, r.bypassSource, size)
}

// sendBypassPayload sends the batch's records so far, and then the payload of frame, without a copy.
func (s *socket) sendBypassPayload(frame *OutgoingFrame) error {
	if _, err := s.Write([]byte{bypassMarker}); err != nil {
		return err
	}
	if err := s.unsent.Flush(s.send); err != nil {
		return err
	}
	if frame.payload.File != nil {
		return s.sendFileRange(frame.payload.File)
	}
	return s.sendInChunks(frame.payload.Buffer.Bytes)
}

// recordScanner follows the boundaries of the TLS records in a stream.
type recordScanner struct {
	header       [recordHeaderSize]byte
	headerLength int
	// remainingBytes is the part of the current record's body that has not been scanned.
	remainingBytes int
}

// scanRecords consumes data up to a bypassMarker between two records, and returns the consumed length.
func (s *recordScanner) scanRecords(data []byte) int {
	for index := 0; index < len(data); {
		switch {
		case s.remainingBytes > 0:
			count := min(s.remainingBytes, len(data)-index)
			s.remainingBytes, index = s.remainingBytes-count, index+count
		case s.headerLength == 0 && data[index] == bypassMarker:
			return index
		default:
			count := copy(s.header[s.headerLength:], data[index:])
			s.headerLength, index = s.headerLength+count, index+count
			if s.headerLength == recordHeaderSize {
				s.headerLength, s.remainingBytes = 0, int(binary.BigEndian.Uint16(s.header[3:]))
			}
		}
	}
	return len(data)
}
