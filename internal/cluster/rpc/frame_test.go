package rpc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
)

func marshalFrame(
	t testing.TB, kind frameKind, callID uint64, method string, message rawMessage, payload *buffer.Buffer,
) []byte {
	frame, err := encodeFrame(kind, method, &message, payload)
	require.NoError(t, err)
	defer frame.release()
	frame.setCallID(callID)
	if payload == nil {
		return slices.Clone(frame.head.Bytes)
	}
	return slices.Concat(frame.head.Bytes, payload.Bytes)
}

func TestFrameFormatIsStable(t *testing.T) {
	expected := "\x01\x03\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x02\x00\x00\x00\x04Gethidata"
	require.Equal(t, expected,
		string(marshalFrame(t, kindRequest, 7, "Get", rawMessage("hi"), buffer.Wrap([]byte("data")))))
}

func TestOversizedFrameIsRefusedFromItsHeader(t *testing.T) {
	for _, offset := range []int{10, 14} {
		header := marshalFrame(t, kindRequest, 1, "", nil, nil)
		header[offset] = 0x7f
		reader := frameReader{source: bytes.NewReader(header)}
		_, err := reader.readFrame()
		require.ErrorContains(t, err, "exceeds the limits")
	}
}

// Every frame that the parser accepts encodes to the bytes that it consumed.
func FuzzReadFrame(f *testing.F) {
	request := marshalFrame(f, kindRequest, 7, "Get", rawMessage("hi"), buffer.Wrap([]byte("data")))
	f.Add(request[:len(request)-1])
	f.Add(slices.Concat(request, marshalFrame(f, kindKeepalive, 0, "", nil, nil),
		marshalFrame(f, kindError, 7, "", rawMessage("\xa1\x01\x41x"), nil)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		source := bytes.NewReader(stream)
		reader := frameReader{source: source, clearSource: bytes.NewReader(nil)}
		for {
			start := len(stream) - source.Len()
			frame, err := reader.readFrame()
			if err != nil {
				return
			}
			require.Equal(t, stream[start:len(stream)-source.Len()],
				marshalFrame(t, frame.kind, frame.callID, string(frame.method), frame.message, frame.payload))
			require.Error(t, decodeError(frame.message))
			frame.head.Release()
			frame.payload.Release()
		}
	})
}
