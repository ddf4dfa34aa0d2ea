package stream

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
)

type encodedMessage []byte

func (m encodedMessage) AppendBinary(data []byte) ([]byte, error) { return append(data, m...), nil }

func marshalFrame(t testing.TB, content IncomingFrame) []byte {
	frame, err := EncodeFrame(
		content.Kind, string(content.Method), encodedMessage(content.Message), Payload{Buffer: content.Payload})
	require.NoError(t, err)
	defer frame.Release()
	frame.CallID, frame.QueueTime = content.CallID, content.Duration
	encoded := slices.Concat(frame.encodeHeader(new([headerSize]byte)), frame.head.Bytes)
	if content.Payload == nil {
		return encoded
	}
	return append(encoded, content.Payload.Bytes...)
}

func marshalRequest(t testing.TB) []byte {
	return marshalFrame(t, IncomingFrame{
		Kind: KindRequest, CallID: 7, Duration: 9 * time.Microsecond,
		Method: []byte("Get"), Message: []byte("hi"), Payload: buffer.Wrap([]byte("data")),
	})
}

func TestFrameFormatIsStable(t *testing.T) {
	const shortHeader = "\x01\x03\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x02\x00\x00\x00\x04"
	require.Equal(t, shortHeader+"\x00\x00\x00\x09Gethidata", string(marshalRequest(t)))
}

func TestOversizedFrameIsRefusedFromItsHeader(t *testing.T) {
	for _, offset := range []int{10, 14} {
		header := marshalRequest(t)[:headerSize]
		header[offset] = 0x7f
		reader := frameReader{source: bytes.NewReader(header)}
		_, err := reader.readFrame()
		require.ErrorContains(t, err, "exceeds the limits")
	}
}

// Every frame that the parser accepts encodes to the bytes that it consumed.
func FuzzReadFrame(f *testing.F) {
	request := marshalRequest(f)
	f.Add(request[:len(request)-1])
	f.Add(slices.Concat(request, marshalFrame(f, IncomingFrame{Kind: KindCancel, CallID: 7}),
		marshalFrame(f, IncomingFrame{Kind: KindError, CallID: 7, Message: []byte("\xa1\x01\x41x")})))
	f.Fuzz(func(t *testing.T, input []byte) {
		source := bytes.NewReader(input)
		reader := frameReader{source: source, bypassSource: bytes.NewReader(nil)}
		for {
			start := len(input) - source.Len()
			frame, err := reader.readFrame()
			if err != nil {
				return
			}
			require.Equal(t, input[start:len(input)-source.Len()], marshalFrame(t, frame))
			frame.Head.Release()
			frame.Payload.Release()
		}
	})
}
