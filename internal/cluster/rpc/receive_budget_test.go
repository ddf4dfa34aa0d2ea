package rpc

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
		frame, err := encodeFrame(kindRequest, "put", nil, payload)
		require.NoError(t, err)
		encoded := slices.Concat(frame.head.Bytes, payload.Bytes)
		budget := semaphore.NewWeighted(minBudgetedPayloadBytes)

		stalledSource, stalledPeer := io.Pipe()
		stalled := &frameReader{source: stalledSource, budget: budget}
		go func() { _, _ = stalled.readFrame() }()
		_, err = stalledPeer.Write(encoded[:len(encoded)-1])
		require.NoError(t, err)

		reader := &frameReader{source: bytes.NewReader(slices.Repeat(encoded, 2)), budget: budget}
		received, err := reader.readFrame()
		require.NoError(t, err)
		require.True(t, received.isPayloadDiscarded)
		require.Nil(t, received.payload)

		// The watchdog ends the connection that holds the budget.
		connection := newServerConnection(&Server{ctx: t.Context()}, nil)
		connection.reader.holdsBudget.Store(stalled.holdsBudget.Load())
		for range maxSilentTicks {
			require.NoError(t, connection.ctx.Err())
			connection.checkLiveness()
		}
		require.Error(t, connection.ctx.Err())
		require.NoError(t, stalledPeer.Close())

		received, err = reader.readFrame()
		require.NoError(t, err)
		require.Equal(t, payload.Bytes, received.payload.Bytes)
	})
}

func TestClearPayloadWithoutRoomIsDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload := buffer.Wrap(make([]byte, minBudgetedPayloadBytes))
		frame, err := encodeFrame(kindRequest, "put", nil, payload)
		require.NoError(t, err)
		frame.markPayloadClear(GeneratePayloadTag(payload.Bytes))
		clearSource := bytes.NewReader(append([]byte{clearPayloadMarker}, payload.Bytes...))
		reader := &frameReader{
			source: bytes.NewReader(frame.head.Bytes), clearSource: clearSource, budget: semaphore.NewWeighted(1),
		}

		received, err := reader.readFrame()
		require.NoError(t, err)
		require.True(t, received.isPayloadDiscarded)
		require.Zero(t, clearSource.Len())
	})
}
