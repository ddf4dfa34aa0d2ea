package stream

import (
	"encoding"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

const (
	// MaxMessageSize is the largest encoded request or response in bytes.
	MaxMessageSize = 64 << 20
	// MaxPayloadSize is the largest raw payload in bytes.
	MaxPayloadSize = 16 << 20

	// durationOffset follows the kind (1 byte), the length of the method name (1), the call ID (8),
	// the length of the message (4) and the length of the payload (4), all big-endian.
	durationOffset = 18
	// headerSize adds a duration in microseconds (4).
	headerSize = durationOffset + 4
	// initialHeadSize holds the name and message of a blob call without growing.
	initialHeadSize = 256
)

// Kind is the type of a frame.
type Kind uint8

// The kinds.
const (
	KindRequest Kind = iota + 1
	KindResponse
	// KindError carries a model.Error instead of a response.
	KindError
	// KindKeepalive shows that the sender runs. It has no content.
	KindKeepalive
	// kindUntaggedResponse encodes a KindResponse whose payload bypasses TLS without a PayloadTag.
	kindUntaggedResponse
	// KindCancel says that the caller no longer needs the result of a call. It has no content.
	KindCancel
)

// Payload is the raw bytes that follow a frame's message. The zero value has none.
type Payload struct {
	Buffer *buffer.Buffer
	// File replaces Buffer, and implies BypassesTLS. Only a response has one.
	File *FileRange
	// BypassesTLS sends the bytes unchanged, so they must be encrypted already (see bypass.go). The
	// receiver of such a response must authenticate them itself.
	BypassesTLS bool
}

func (p *Payload) getSize() int { return p.Buffer.Len() + p.File.getLength() }

// OutgoingFrame is an encoded frame. It owns one reference to each buffer until it is written.
type OutgoingFrame struct {
	CallID uint64
	// Deadline, unless it is zero, is when the sender of a request stops waiting. The header carries the
	// time that remains when it is written, so the peers' clocks need not agree.
	Deadline time.Time
	// QueueTime is reported by a response or an error.
	QueueTime time.Duration
	// IsPaced lets the frame wait for the interval of Config.SendInterval.
	IsPaced bool

	kind Kind
	// head holds the method name and the message. It is nil once the frame has left the queue, by
	// being taken for writing or by being withdrawn.
	head       *buffer.Buffer
	methodSize uint8
	payload    Payload
	tag        *PayloadTag
}

// EncodeFrame adds a reference to payload.Buffer, and takes ownership of payload.File. message may be nil.
func EncodeFrame(kind Kind, method string, message any, payload Payload) (OutgoingFrame, error) {
	payload.Buffer.Retain()
	payload.BypassesTLS = payload.File != nil || (payload.BypassesTLS && payload.Buffer != nil)
	head, err := encodeHead(method, message)
	frame := OutgoingFrame{kind: kind, head: head, methodSize: uint8(len(method)), payload: payload}
	if err == nil {
		err = checkSizes(head.Len()-len(method), payload.getSize())
	}
	if err != nil {
		frame.Release()
		return OutgoingFrame{}, model.Errorf(model.CodeInternal, "encode %T: %v", message, err)
	}
	return frame, nil
}

// encodeHead returns method and the encoding of message in a pooled buffer, even after an error.
func encodeHead(method string, message any) (*buffer.Buffer, error) {
	switch message.(type) {
	case nil, encoding.BinaryAppender:
		head := buffer.Get(initialHeadSize)
		var err error
		head.Bytes, err = AppendMessage(append(head.Bytes[:0], method...), message)
		return head, err
	}
	var head *buffer.Buffer
	codec.UseEncoding(message, func(data []byte) {
		head = buffer.Get(len(method) + len(data))
		head.Bytes = append(append(head.Bytes[:0], method...), data...)
	})
	return head, nil
}

// AppendMessage appends the encoding of message, which may be nil.
func AppendMessage(data []byte, message any) ([]byte, error) {
	switch typed := message.(type) {
	case nil:
		return data, nil
	case encoding.BinaryAppender:
		return typed.AppendBinary(data)
	}
	return append(data, codec.Marshal(message)...), nil
}

// DecodeMessage fills message, which keeps no reference to data.
func DecodeMessage(data []byte, message any) error {
	if unmarshaler, ok := message.(encoding.BinaryUnmarshaler); ok {
		return unmarshaler.UnmarshalBinary(data)
	}
	return codec.Unmarshal(data, message)
}

func checkSizes(messageSize, payloadSize int) error {
	if messageSize > MaxMessageSize || payloadSize > MaxPayloadSize {
		return fmt.Errorf("a message of %d bytes with a payload of %d bytes exceeds the limits of %d and %d",
			messageSize, payloadSize, MaxMessageSize, MaxPayloadSize)
	}
	return nil
}

func (f *OutgoingFrame) encodeHeader(header *[headerSize]byte) []byte {
	header[0], header[1] = byte(f.kind), f.methodSize
	if f.tag != nil {
		header[0] |= taggedPayloadFlag
	} else if f.payload.BypassesTLS {
		header[0] = byte(kindUntaggedResponse)
	}
	binary.BigEndian.PutUint64(header[2:], f.CallID)
	binary.BigEndian.PutUint32(header[10:], uint32(f.head.Len()-int(f.methodSize)))
	binary.BigEndian.PutUint32(header[14:], uint32(f.payload.getSize()))
	duration := max(f.QueueTime, 0)
	if !f.Deadline.IsZero() {
		duration = max(time.Until(f.Deadline), time.Microsecond) // Zero would mean no deadline.
	}
	binary.BigEndian.PutUint32(header[durationOffset:], uint32(min(duration.Microseconds(), math.MaxUint32)))
	return header[:]
}

func (f *OutgoingFrame) getSize() int { return headerSize + f.head.Len() + f.payload.getSize() }

// Release frees a frame that is in no queue.
func (f *OutgoingFrame) Release() {
	f.head.Release()
	f.payload.Buffer.Release()
	if f.payload.File != nil {
		f.payload.File.Release()
	}
	*f = OutgoingFrame{}
}
