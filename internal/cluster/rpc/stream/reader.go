package stream

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"photostore/internal/base/buffer"
)

// IncomingFrame is a received frame. Method and Message point into Head.
type IncomingFrame struct {
	Kind   Kind
	CallID uint64
	// Duration is the time until a request's deadline, or the queue time of an answer. Zero means none.
	Duration time.Duration
	Method   []byte
	Message  []byte
	Head     *buffer.Buffer
	// Payload is nil if the frame has none.
	Payload *buffer.Buffer
	// IsPayloadDiscarded means that Config.ReceiveBudget had no room for the payload.
	IsPayloadDiscarded bool
}

// frameReader parses frames from a stream.
type frameReader struct {
	source io.Reader
	// bypassSource has the payloads that bypass TLS.
	bypassSource io.Reader
	header       [headerSize]byte
	// budget, unless it is nil, covers each large payload while it arrives. holdsBudget is set meanwhile.
	budget      *semaphore.Weighted
	holdsBudget atomic.Bool
	// beforeWait, unless it is nil, is called before a wait for budget.
	beforeWait func() error
}

// readFrame returns the next frame. The caller releases its Head and Payload.
func (r *frameReader) readFrame() (IncomingFrame, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return IncomingFrame{}, err
	}
	frame := IncomingFrame{
		Kind: Kind(r.header[0] &^ taggedPayloadFlag), CallID: binary.BigEndian.Uint64(r.header[2:]),
		Duration: time.Duration(binary.BigEndian.Uint32(r.header[durationOffset:])) * time.Microsecond,
	}
	methodSize := int(r.header[1])
	messageSize, payloadSize := int(binary.BigEndian.Uint32(r.header[10:])), int(binary.BigEndian.Uint32(r.header[14:]))
	if frame.Kind < KindRequest || frame.Kind > KindCancel {
		return IncomingFrame{}, fmt.Errorf("unknown frame kind %d", frame.Kind)
	}
	if err := checkSizes(messageSize, payloadSize); err != nil {
		return IncomingFrame{}, err
	}
	frame.Head = buffer.Get(methodSize + messageSize)
	frame.Method, frame.Message = frame.Head.Bytes[:methodSize], frame.Head.Bytes[methodSize:]
	_, err := io.ReadFull(r.source, frame.Head.Bytes)
	switch {
	case err != nil:
	case frame.Kind == kindUntaggedResponse:
		frame.Kind = KindResponse
		err = r.readBypassPayload(&frame, payloadSize)
	case r.header[0]&taggedPayloadFlag != 0:
		err = r.readTaggedPayload(&frame, payloadSize)
	case payloadSize > 0:
		err = r.readPayload(&frame, r.source, payloadSize)
	}
	if err != nil {
		frame.Head.Release()
		frame.Payload.Release()
		return IncomingFrame{}, err
	}
	return frame, nil
}
