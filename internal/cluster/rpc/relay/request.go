package relay

import (
	"bytes"
	"encoding/binary"
	"errors"

	"photostore/internal/cluster/rpc/stream"
)

var errTruncatedRequest = errors.New("the header of the relayed request is truncated")

// RawMessage is a message that is already encoded.
type RawMessage []byte

// AppendBinary implements encoding.BinaryAppender.
func (m *RawMessage) AppendBinary(data []byte) ([]byte, error) { return append(data, *m...), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (m *RawMessage) UnmarshalBinary(data []byte) error {
	*m = bytes.Clone(data)
	return nil
}

// Request asks a server to call Address. Its encoding is the lane (1 byte), the lengths of
// the method name (1) and of the address (2), those two, and the message.
type Request struct {
	Address, Method string
	Lane            uint8
	// Message is a *RawMessage after decoding.
	Message any
}

// AppendBinary implements encoding.BinaryAppender.
func (r *Request) AppendBinary(data []byte) ([]byte, error) {
	data = append(data, r.Lane, byte(len(r.Method)))
	data = binary.BigEndian.AppendUint16(data, uint16(len(r.Address)))
	return stream.AppendMessage(append(append(data, r.Method...), r.Address...), r.Message)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *Request) UnmarshalBinary(data []byte) error {
	const relayHeaderSize = 4
	if len(data) < relayHeaderSize {
		return errTruncatedRequest
	}
	methodEnd := relayHeaderSize + int(data[1])
	addressEnd := methodEnd + int(binary.BigEndian.Uint16(data[2:]))
	if addressEnd > len(data) {
		return errTruncatedRequest
	}
	r.Lane = data[0]
	r.Method, r.Address = string(data[relayHeaderSize:methodEnd]), string(data[methodEnd:addressEnd])
	r.Message = new(RawMessage(bytes.Clone(data[addressEnd:])))
	return nil
}
