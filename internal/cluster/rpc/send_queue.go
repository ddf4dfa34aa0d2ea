package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/recordbatch"
)

const (
	// These bound what peers that do not read can pin (I9).
	serverSendBudgetBytes = 256 << 20
	clientSendBudgetBytes = 512 << 20
	maxQueuedFrames       = 1 << 16
	// recordSize is the most plaintext in a TLS record. Frames are packed into whole records.
	recordSize = 16 << 10
)

var errQueueFull = errors.New("the send queue is full")

// sendBudget counts the bytes in the queues that share it. All connections of a server share one.
// A client's connections have one each, because its callers bound their own payloads.
//
// A queue may hold at most as many bytes as the budget has left. So one peer that does not read pins
// half of the budget, k such peers pin k/(k+1) of it, and an empty queue still finds room.
type sendBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// sendQueue holds the frames that wait for a connection's writing goroutine. Frames that are
// queued during one write leave together in the next.
type sendQueue struct {
	budget *sendBudget
	pacer  sendPacer
	// writeMutex is held while a batch is written.
	writeMutex sync.Mutex

	mutex    sync.Mutex
	nonEmpty sync.Cond
	// frames[next:] wait. Withdrawn frames stay in place without their buffers.
	frames []*outgoingFrame
	next   int
	// queuedBytes counts the waiting frames and the batch that is being written.
	queuedBytes int
	isClosed    bool
}

func newSendQueue(budget *sendBudget) *sendQueue {
	queue := &sendQueue{budget: budget}
	queue.nonEmpty.L = &queue.mutex
	return queue
}

// push queues frame, or releases it and returns errQueueFull or net.ErrClosed. It never blocks.
func (q *sendQueue) push(frame *outgoingFrame) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		frame.release()
		return net.ErrClosed
	}
	// The byte limit spares small frames, so that an error can still be reported.
	isLarge := frame.getSize() > initialHeadSize
	exceedsBudget := int64(q.queuedBytes+frame.getSize()) > q.budget.limitBytes-q.budget.usedBytes.Load()
	if len(q.frames)-q.next >= maxQueuedFrames || (isLarge && exceedsBudget) {
		frame.release()
		return errQueueFull
	}
	q.frames = append(q.frames, frame)
	q.addQueuedBytes(frame.getSize())
	q.nonEmpty.Signal()
	return nil
}

// addQueuedBytes does nothing after close, which has returned all bytes to the budget.
func (q *sendQueue) addQueuedBytes(size int) {
	if !q.isClosed {
		q.queuedBytes += size
		q.budget.usedBytes.Add(int64(size))
	}
}

func (q *sendQueue) pushKeepalive() {
	frame, _ := encodeFrame(kindKeepalive, "", nil, nil)
	_ = q.push(&frame) // A full queue has traffic to send, which serves as well.
}

// withdraw releases a queued frame, and reports whether it was in time: no byte was or will be sent.
func (q *sendQueue) withdraw(frame *outgoingFrame) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if frame.head == nil {
		return false
	}
	q.addQueuedBytes(-frame.getSize())
	frame.release()
	return true
}

func (q *sendQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedBytes == 0
}

// close stops the writing goroutine. Waiting requests can still be withdrawn.
func (q *sendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, frame := range q.frames[q.next:] {
		// The garbage collector frees buffers, but would leave a file open.
		if frame.file != nil {
			frame.release()
		}
	}
	q.addQueuedBytes(-q.queuedBytes)
	q.isClosed = true
	q.frames, q.next = nil, 0
	q.nonEmpty.Signal()
}

// takeBatch accounts for the writtenBytes of the previous batch, waits for frames, and moves
// about recordbatch.MaxSize of them to batch. It returns no frame once the queue is closed.
func (q *sendQueue) takeBatch(batch []outgoingFrame, writtenBytes int) (_ []outgoingFrame, size int) {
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
		for ; q.next < len(q.frames) && size < recordbatch.MaxSize; q.next++ {
			if frame := q.frames[q.next]; frame.head != nil {
				batch, size = append(batch, *frame), size+frame.getSize()
				*frame = outgoingFrame{}
			}
		}
		if q.next >= len(q.frames)/2 {
			remaining := copy(q.frames, q.frames[q.next:])
			clear(q.frames[remaining:])
			q.frames, q.next = q.frames[:remaining], 0
		}
	}
	return batch, size
}

// awaitSendInterval releases the mutex, which the caller holds, while it waits.
func (q *sendQueue) awaitSendInterval() {
	if q.next == len(q.frames) {
		return
	}
	if delay := q.pacer.computeDelay(q.frames[q.next], q.queuedBytes); delay > 0 {
		q.mutex.Unlock()
		time.Sleep(delay)
		q.mutex.Lock()
	}
}

// writeFrames writes batches until the queue is closed or a write fails.
func (q *sendQueue) writeFrames(stream *tls.Conn, transport *socket) error {
	var batch []outgoingFrame
	var size int
	for {
		batch, size = q.takeBatch(batch[:0], size)
		if len(batch) == 0 {
			return net.ErrClosed
		}
		q.writeMutex.Lock()
		err := sendBatch(stream, transport, batch, size)
		q.writeMutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// tryWriteBatch writes frames that were never queued, unless another batch is being written.
func (q *sendQueue) tryWriteBatch(
	stream *tls.Conn, transport *socket, batch []outgoingFrame, size int,
) (isWritten bool, err error) {
	if !q.writeMutex.TryLock() {
		return false, nil
	}
	defer q.writeMutex.Unlock()
	addBytes := func(size int) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.addQueuedBytes(size)
	}
	addBytes(size)
	defer addBytes(-size)
	return true, sendBatch(stream, transport, batch, size)
}

func sendBatch(stream *tls.Conn, transport *socket, batch []outgoingFrame, size int) error {
	transport.unsent.Begin(size)
	return errors.Join(writeBatch(stream, transport, batch, size), transport.unsent.End(transport.send))
}

// writeBatch encrypts and releases the frames. Small parts are copied to share a record, and
// large parts are encrypted from where they are.
func writeBatch(stream *tls.Conn, transport *socket, batch []outgoingFrame, size int) error {
	recordBuffer := buffer.Get(min(size, recordSize))
	defer recordBuffer.Release()
	record := recordBuffer.Bytes[:0]
	var err error
	write := func(data []byte) {
		if err == nil && len(data) > 0 {
			_, err = stream.Write(data)
		}
	}
	appendPart := func(part []byte) {
		if room := recordSize - len(record); len(part) > room {
			write(append(record, part[:room]...))
			part, record = part[room:], record[:0]
			direct := len(part) - len(part)%recordSize
			write(part[:direct])
			part = part[direct:]
		}
		record = append(record, part...)
	}
	for index := range batch {
		frame := &batch[index]
		appendPart(frame.head.Bytes)
		if frame.bypassesTLS() {
			write(record)
			record = record[:0]
			if err == nil {
				err = transport.sendOutsideTLS(frame)
			}
		} else if frame.payload != nil {
			appendPart(frame.payload.Bytes)
		}
		frame.release()
	}
	write(record)
	return err
}
