package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
)

func TestQueuesOfPeersThatDoNotReadShareOneBudget(t *testing.T) {
	budget, payload := &sendBudget{limitBytes: serverSendBudgetBytes}, buffer.Get(2<<20)
	pushFrame := func(queue *sendQueue) error {
		frame, err := encodeFrame(kindResponse, "", nil, payload)
		require.NoError(t, err)
		return queue.push(&frame)
	}
	var queues []*sendQueue
	for range 27 {
		queues = append(queues, newSendQueue(budget))
	}
	for range serverSendBudgetBytes / payload.Len() {
		for _, queue := range queues {
			_ = pushFrame(queue)
		}
	}
	require.InDelta(t, 0.95*serverSendBudgetBytes, budget.usedBytes.Load(), 0.05*serverSendBudgetBytes)
	queues = append(queues, newSendQueue(budget))
	require.NoError(t, pushFrame(queues[len(queues)-1]), "a peer that reads is still served")
	for _, queue := range queues {
		queue.close()
	}
	require.Zero(t, budget.usedBytes.Load())
}

func FuzzRelayRequest(f *testing.F) {
	f.Add([]byte("\x01\x04\x00\x03Echoa:1message"))
	f.Add([]byte("\x01\x04\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request relayRequest
		if request.UnmarshalBinary(data) != nil {
			return
		}
		encoded, err := request.AppendBinary(nil)
		require.NoError(t, err)
		require.Equal(t, data[1:], encoded[1:])
	})
}
