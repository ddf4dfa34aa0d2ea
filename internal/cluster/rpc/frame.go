package rpc

import (
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/buffer"
	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

const (
	// MaxMessageSize is the largest encoded request or response in bytes.
	MaxMessageSize = 64 << 20
	// MaxPayloadSize is the largest raw payload in bytes.
	MaxPayloadSize = 16 << 20

	// headerSize covers the kind (1 byte), the length of the method name (1), the call ID (8),
	// the length of the message (4) and the length of the payload (4), all big-endian.
	headerSize = 18
	// initialHeadSize holds the header, name and message of a blob call without growing.
	initialHeadSize = 256
)

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindResponse
	// kindError carries a model.Error in place of a response.
	kindError
	// kindKeepalive shows that the sender runs. It has no content.
	kindKeepalive
	// kindFileResponse is a kindResponse whose payload follows outside TLS without a tag.
	kindFileResponse
)

// oneWayCallID marks a request that gets no response.
const oneWayCallID = 0

// outgoingFrame is an encoded frame. It owns one reference to each buffer until it is written.
type outgoingFrame struct {
	// head holds the header, the method name and the message. It is nil once the frame has left
	// the queue, by being taken for writing or by being withdrawn.
	head    *buffer.Buffer
	payload *buffer.Buffer
	// file may replace payload in a kindFileResponse.
	file *FilePayload
	// isPaced is set by Method.WithPacing.
	isPaced bool
}

// encodeFrame encodes a frame whose call ID is set later. message is nil for a keepalive.
func encodeFrame(kind frameKind, method string, message any, payload *buffer.Buffer) (outgoingFrame, error) {
	head := buffer.Get(initialHeadSize)
	data, err := appendMessage(append(head.Bytes[:headerSize], method...), message)
	messageSize := len(data) - headerSize - len(method)
	if err == nil {
		err = checkSizes(messageSize, payload.Len())
	}
	if err != nil {
		head.Release()
		return outgoingFrame{}, model.Errorf(model.CodeInternal, "encode %T: %v", message, err)
	}
	data[0], data[1] = byte(kind), byte(len(method))
	binary.BigEndian.PutUint64(data[2:], oneWayCallID)
	binary.BigEndian.PutUint32(data[10:], uint32(messageSize))
	head.Bytes = data
	frame := outgoingFrame{head: head, payload: payload.Retain()}
	frame.setPayloadSize(payload.Len())
	return frame, nil
}

// appendMessage appends the encoding of message, which may be nil.
func appendMessage(data []byte, message any) ([]byte, error) {
	switch typed := message.(type) {
	case nil:
		return data, nil
	case encoding.BinaryAppender:
		return typed.AppendBinary(data)
	}
	return append(data, codec.Marshal(message)...), nil
}

func checkSizes(messageSize, payloadSize int) error {
	if messageSize > MaxMessageSize || payloadSize > MaxPayloadSize {
		return fmt.Errorf("a message of %d bytes with a payload of %d bytes exceeds the limits of %d and %d",
			messageSize, payloadSize, MaxMessageSize, MaxPayloadSize)
	}
	return nil
}

func (f *outgoingFrame) getCallID() uint64 { return binary.BigEndian.Uint64(f.head.Bytes[2:]) }

func (f *outgoingFrame) setCallID(id uint64) { binary.BigEndian.PutUint64(f.head.Bytes[2:], id) }

func (f *outgoingFrame) setPayloadSize(size int) {
	binary.BigEndian.PutUint32(f.head.Bytes[14:], uint32(size))
}

func (f *outgoingFrame) getSize() int { return f.head.Len() + f.payload.Len() + f.file.getLength() }

func (f *outgoingFrame) release() {
	f.head.Release()
	f.payload.Release()
	if f.file != nil {
		f.file.Release()
	}
	*f = outgoingFrame{}
}

// incomingFrame is a received frame. method and message point into head.
type incomingFrame struct {
	kind    frameKind
	callID  uint64
	method  []byte
	message []byte
	head    *buffer.Buffer
	// payload is nil if the frame has none.
	payload *buffer.Buffer
	// isPayloadDiscarded means that the reader's budget had no room for the payload.
	isPayloadDiscarded bool
}

// frameReader parses frames from a stream.
type frameReader struct {
	source io.Reader
	// clearSource has the payloads that bypass TLS.
	clearSource io.Reader
	header      [headerSize]byte
	// budget, unless it is nil, covers each large payload while it arrives. holdsBudget is set meanwhile.
	budget      *semaphore.Weighted
	holdsBudget atomic.Bool
}

// readFrame returns the next frame. The caller releases its head and payload.
func (r *frameReader) readFrame() (incomingFrame, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return incomingFrame{}, err
	}
	frame := incomingFrame{
		kind: frameKind(r.header[0] &^ clearPayloadFlag), callID: binary.BigEndian.Uint64(r.header[2:]),
	}
	methodSize := int(r.header[1])
	messageSize, payloadSize := int(binary.BigEndian.Uint32(r.header[10:])), int(binary.BigEndian.Uint32(r.header[14:]))
	if frame.kind < kindRequest || frame.kind > kindFileResponse {
		return incomingFrame{}, fmt.Errorf("unknown frame kind %d", frame.kind)
	}
	if err := checkSizes(messageSize, payloadSize); err != nil {
		return incomingFrame{}, err
	}
	frame.head = buffer.Get(methodSize + messageSize)
	frame.method, frame.message = frame.head.Bytes[:methodSize], frame.head.Bytes[methodSize:]
	_, err := io.ReadFull(r.source, frame.head.Bytes)
	switch {
	case err != nil:
	case frame.kind == kindFileResponse:
		err = r.readFilePayload(&frame, payloadSize)
	case r.header[0]&clearPayloadFlag != 0:
		err = r.readClearPayload(&frame, payloadSize)
	case payloadSize > 0:
		err = r.readPayload(&frame, r.source, payloadSize)
	}
	if err != nil {
		frame.head.Release()
		frame.payload.Release()
		return incomingFrame{}, err
	}
	return frame, nil
}

// decodeMessage fills message, which keeps no reference to data.
func decodeMessage(data []byte, message any) error {
	if unmarshaler, ok := message.(encoding.BinaryUnmarshaler); ok {
		return unmarshaler.UnmarshalBinary(data)
	}
	return codec.Unmarshal(data, message)
}

func decodeError(data []byte) error {
	var decoded model.Error
	if err := codec.Unmarshal(data, &decoded); err != nil {
		return errors.Join(model.Errorf(model.CodeOutcomeUnknown, "the peer sent a malformed error"), err)
	}
	return &decoded
}
