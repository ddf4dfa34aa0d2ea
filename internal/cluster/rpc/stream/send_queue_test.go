package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
)

const testBudgetBytes = 256 << 20

func TestQueuesOfPeersThatDoNotReadShareOneBudget(t *testing.T) {
	budget, payload := &SendBudget{LimitBytes: testBudgetBytes}, buffer.Get(2<<20)
	pushFrame := func(queue *SendQueue) error {
		frame, err := EncodeFrame(KindResponse, "", nil, Payload{Buffer: payload})
		require.NoError(t, err)
		return queue.Push(&frame)
	}
	var queues []*SendQueue
	for range 27 {
		queues = append(queues, newSendQueue(budget))
	}
	for range testBudgetBytes / payload.Len() {
		for _, queue := range queues {
			_ = pushFrame(queue)
		}
	}
	require.InDelta(t, 0.95*testBudgetBytes, budget.usedBytes.Load(), 0.05*testBudgetBytes)
	queues = append(queues, newSendQueue(budget))
	require.NoError(t, pushFrame(queues[len(queues)-1]), "a peer that reads is still served")
	for _, queue := range queues {
		queue.Close()
	}
	require.Zero(t, budget.usedBytes.Load())
}
