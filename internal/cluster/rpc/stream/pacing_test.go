package stream

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/base/recordbatch"
)

func TestOnlyASmallPacedBatchWaitsForTheSendInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 3 * time.Millisecond
		queue := newSendQueue(&SendBudget{LimitBytes: testBudgetBytes})
		queue.pacer.interval = new(atomic.Int64)
		pushFrame := func(isPaced bool, payloadSize int) {
			frame, err := EncodeFrame(KindRequest, "test", nil, Payload{Buffer: buffer.Get(payloadSize)})
			require.NoError(t, err)
			frame.IsPaced = isPaced
			require.NoError(t, queue.Push(&frame))
		}
		var batch []OutgoingFrame
		var size int
		measureWait := func(isPaced bool, payloadSize int) time.Duration {
			pushFrame(isPaced, payloadSize)
			startTime := time.Now()
			batch, size = queue.takeBatch(nil, size)
			return time.Since(startTime)
		}
		require.Zero(t, measureWait(true, 1)+measureWait(true, 1), "without an interval")

		queue.pacer.interval.Store(int64(interval))
		require.Zero(t, measureWait(true, 1), "the first write")
		require.Zero(t, measureWait(false, 1), "a request that is not paced")
		require.Zero(t, measureWait(true, recordbatch.MaxSize), "a full batch")
		time.AfterFunc(interval/2, func() { pushFrame(true, 1) })
		require.Equal(t, interval, measureWait(true, 1))
		require.Len(t, batch, 2, "a request that arrives during the wait joins the batch")
		time.Sleep(interval)
		require.Zero(t, measureWait(true, 1), "a write after the interval")
	})
}
