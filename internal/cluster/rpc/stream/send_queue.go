package stream

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/recordbatch"
)

const maxQueuedFrames = 1 << 16

// ErrQueueFull is the error of a Push that exceeds the queue's limits.
var ErrQueueFull = errors.New("the send queue is full")

// SendBudget counts the bytes in the queues that share it. All connections of a server share one.
// A client's connections have one each, because its callers bound their own payloads.
//
// A queue may hold at most as many bytes as the budget has left. So one peer that does not read pins
// half of the budget, k such peers pin k/(k+1) of it, and an empty queue still finds room.
type SendBudget struct {
	LimitBytes int64
	usedBytes  atomic.Int64
}

// SendQueue holds the frames that wait for a connection's writing goroutine. Frames that are
// queued during one write leave together in the next.
type SendQueue struct {
	budget *SendBudget
	pacer  sendPacer

	mutex    sync.Mutex
	nonEmpty sync.Cond
	// frames[next:] wait. Withdrawn frames stay in place without their buffers.
	frames []*OutgoingFrame
	next   int
	// queuedBytes counts the waiting frames and the batch that is being written.
	queuedBytes int
	isClosed    bool
	// areWakeupsSuspended means that the reading goroutine will write the frames or wake the writing one.
	areWakeupsSuspended bool
}

func newSendQueue(budget *SendBudget) *SendQueue {
	queue := &SendQueue{budget: budget}
	queue.nonEmpty.L = &queue.mutex
	return queue
}

// Push queues frame, or releases it and returns ErrQueueFull or net.ErrClosed. It never blocks.
func (q *SendQueue) Push(frame *OutgoingFrame) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		frame.Release()
		return net.ErrClosed
	}
	// The byte limit spares small frames, so that an error can still be reported.
	isLarge := frame.getSize() > initialHeadSize
	exceedsBudget := int64(q.queuedBytes+frame.getSize()) > q.budget.LimitBytes-q.budget.usedBytes.Load()
	if len(q.frames)-q.next >= maxQueuedFrames || (isLarge && exceedsBudget) {
		frame.Release()
		return ErrQueueFull
	}
	q.frames = append(q.frames, frame)
	q.addQueuedBytes(frame.getSize())
	if !q.areWakeupsSuspended {
		q.nonEmpty.Signal()
	}
	return nil
}

// addQueuedBytes does nothing after Close, which has returned all bytes to the budget.
func (q *SendQueue) addQueuedBytes(size int) {
	if !q.isClosed {
		q.queuedBytes += size
		q.budget.usedBytes.Add(int64(size))
	}
}

// PushSignal queues a KindKeepalive or a KindCancel. Both are hints, which a full queue drops.
func (q *SendQueue) PushSignal(kind Kind, callID uint64) {
	frame, _ := EncodeFrame(kind, "", nil, Payload{}) // A frame without content is valid.
	frame.CallID = callID
	_ = q.Push(&frame)
}

// Withdraw releases a queued frame, and reports whether it was in time: no byte was or will be sent.
func (q *SendQueue) Withdraw(frame *OutgoingFrame) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if frame.head == nil {
		return false
	}
	q.addQueuedBytes(-frame.getSize())
	frame.Release()
	return true
}

// IsEmpty reports whether no frame waits or is being written.
func (q *SendQueue) IsEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedBytes == 0
}

// Close stops the writing goroutine. Waiting requests can still be withdrawn.
func (q *SendQueue) Close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, frame := range q.frames[q.next:] {
		// The garbage collector frees buffers, but would leave a file open.
		if frame.payload.File != nil {
			frame.Release()
		}
	}
	q.addQueuedBytes(-q.queuedBytes)
	q.isClosed = true
	q.frames, q.next = nil, 0
	q.nonEmpty.Signal()
}

// takeBatch accounts for the writtenBytes of the previous batch, waits for frames, and moves
// about recordbatch.MaxSize of them to batch. It returns no frame once the queue is closed.
func (q *SendQueue) takeBatch(batch []OutgoingFrame, writtenBytes int) (_ []OutgoingFrame, size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addQueuedBytes(-writtenBytes)
	for len(batch) == 0 && !q.isClosed {
		if len(q.frames) == 0 {
			q.nonEmpty.Wait()
			// Runnable goroutines that are about to send join this batch.
			q.mutex.Unlock()
			runtime.Gosched()
			q.mutex.Lock()
		}
		q.awaitSendInterval()
		batch, size = q.popFrames(batch)
	}
	return batch, size
}

// popFrames moves about recordbatch.MaxSize of frames to batch. The caller holds the mutex.
func (q *SendQueue) popFrames(batch []OutgoingFrame) (_ []OutgoingFrame, size int) {
	for ; q.next < len(q.frames) && size < recordbatch.MaxSize; q.next++ {
		if frame := q.frames[q.next]; frame.head != nil {
			batch, size = append(batch, *frame), size+frame.getSize()
			*frame = OutgoingFrame{}
		}
	}
	if q.next >= len(q.frames)/2 {
		remaining := copy(q.frames, q.frames[q.next:])
		clear(q.frames[remaining:])
		q.frames, q.next = q.frames[:remaining], 0
	}
	return batch, size
}

func (q *SendQueue) suspendWakeups() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.areWakeupsSuspended = true
}

// resumeWakeups moves frames to batch if canWrite is set and they are few, and otherwise wakes the
// writing goroutine for them. The caller writes batch, and then calls finishBatch.
func (q *SendQueue) resumeWakeups(batch []OutgoingFrame, canWrite bool) (_ []OutgoingFrame, size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.areWakeupsSuspended = false
	if canWrite && q.queuedBytes <= recordbatch.MaxSize {
		batch, size = q.popFrames(batch)
	}
	if q.next < len(q.frames) {
		q.nonEmpty.Signal()
	}
	return batch, size
}

func (q *SendQueue) finishBatch(writtenBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addQueuedBytes(-writtenBytes)
}

// awaitSendInterval releases the mutex, which the caller holds, while it waits.
func (q *SendQueue) awaitSendInterval() {
	if q.next == len(q.frames) {
		return
	}
	if delay := q.pacer.computeDelay(q.frames[q.next], q.queuedBytes); delay > 0 {
		q.mutex.Unlock()
		time.Sleep(delay)
		q.mutex.Lock()
	}
}
