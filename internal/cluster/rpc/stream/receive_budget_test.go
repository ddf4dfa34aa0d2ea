package stream

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"photostore/internal/base/buffer"
)

func TestPayloadWithoutRoomIsDiscardedAndTheStreamContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload := buffer.Wrap(make([]byte, minBudgetedPayloadBytes))
		encoded := marshalFrame(t, IncomingFrame{Kind: KindRequest, Payload: payload})
		budget := semaphore.NewWeighted(minBudgetedPayloadBytes)

		stalledSource, stalledPeer := io.Pipe()
		stalled := &frameReader{source: stalledSource, budget: budget}
		go func() { _, _ = stalled.readFrame() }()
		_, err := stalledPeer.Write(encoded[:len(encoded)-1])
		require.NoError(t, err)

		reader := &frameReader{source: bytes.NewReader(slices.Repeat(encoded, 2)), budget: budget}
		received, err := reader.readFrame()
		require.NoError(t, err)
		require.True(t, received.IsPayloadDiscarded)
		require.Nil(t, received.Payload)

		require.True(t, stalled.holdsBudget.Load())
		require.NoError(t, stalledPeer.Close())

		received, err = reader.readFrame()
		require.NoError(t, err)
		require.Equal(t, payload.Bytes, received.Payload.Bytes)
	})
}

func TestBypassPayloadWithoutRoomIsDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload := buffer.Wrap(make([]byte, minBudgetedPayloadBytes))
		frame, err := EncodeFrame(KindRequest, "put", nil, Payload{Buffer: payload})
		require.NoError(t, err)
		frame.BypassTLS(GeneratePayloadTag(payload.Bytes))
		head := slices.Concat(frame.encodeHeader(new([headerSize]byte)), frame.head.Bytes, frame.tag[:])
		bypassSource := bytes.NewReader(append([]byte{bypassMarker}, payload.Bytes...))
		reader := &frameReader{
			source: bytes.NewReader(head), bypassSource: bypassSource, budget: semaphore.NewWeighted(1),
		}

		received, err := reader.readFrame()
		require.NoError(t, err)
		require.True(t, received.IsPayloadDiscarded)
		require.Zero(t, bypassSource.Len())
	})
}
