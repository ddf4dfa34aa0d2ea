package objects

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/spool"
)

// fastChunkSize is the size of one read while the client is fast. A client that stalls keeps that
// much memory, which no reservation covers.
const fastChunkSize = 64 << 10

// uploadBuffer receives one blob of an upload while the memory is under pressure, and then replays it
// as an io.Reader, so that the blob's buffer is never held during a wait for the client.
//
//  1. The first maxUnmeteredSize bytes arrive without a reservation. Most slow clients show here.
//  2. A client that is still fast reserves the blob, and its bytes collect in chunks.
//  3. If the client turns out to be slow, a timer moves the chunks to the spool and releases the
//     reservation, even while a read is blocked. Later bytes go to the spool too.
//  4. When the blob is complete, a spooled upload reserves its memory again.
type uploadBuffer struct {
	memory *Memory
	source io.Reader
	// sourceErr is what source returned after the buffered bytes, or nil if more bytes follow.
	sourceErr error

	// mutex guards the fields below while receiveBlob runs.
	mutex    sync.Mutex
	reserved reservation
	// capacity bounds the blob that is being received.
	capacity int64
	// The buffered bytes are in chunks, from readOffset in the first, unless spooled is not nil.
	chunks     []*buffer.Buffer
	readOffset int
	spooled    *spool.Queue
	spoolErr   error
	// slowAt is when timer spools the chunks. It is zero while the client is not waited for.
	slowAt time.Time
	timer  *time.Timer
}

// receiveBlob buffers up to capacity bytes, and one more that shows whether the payload ends. It
// returns their number and a reservation for them. afterRead is called after each successful read.
func (b *uploadBuffer) receiveBlob(
	ctx context.Context, capacity int64, isResumed bool, afterRead func() error,
) (size int64, reserved reservation, err error) {
	b.capacity = capacity
	size, err = b.receiveBytes(maxUnmeteredSize, afterRead)
	if err == nil && b.sourceErr == nil && b.spooled == nil {
		reserved, err = b.memory.reserveBlob(ctx, capacity, isResumed)
	}
	if err != nil {
		return 0, reservation{}, err
	}
	b.reserved = reserved
	restSize, err := b.receiveBytes(capacity+1-size, afterRead)
	size, reserved, b.reserved = size+restSize, b.reserved, reservation{}
	err = cmp.Or(err, describeSpoolFailure(b.spoolErr))
	if err == nil && reserved.blobCount == 0 {
		reserved, err = b.memory.reserveBlob(ctx, min(size, capacity), true)
	}
	return size, reserved, err
}

// receiveBytes reads until it has maxSize bytes or sourceErr is set. On return the timer is inert.
func (b *uploadBuffer) receiveBytes(maxSize int64, afterRead func() error) (size int64, err error) {
	defer b.setSlowDeadline(time.Time{})
	for nextProgressSize := int64(0); size < maxSize && b.sourceErr == nil && err == nil; {
		if size >= nextProgressSize {
			nextProgressSize = size + spool.ProgressSize
			b.setSlowDeadline(time.Now().Add(spool.SlowWait))
		}
		chunk := buffer.Get(int(min(b.getChunkSize(), maxSize-size)))
		filledSize := 0
		for filledSize < chunk.Len() && b.sourceErr == nil && err == nil {
			var count int
			count, b.sourceErr = b.source.Read(chunk.Bytes[filledSize:])
			filledSize += count
			if b.sourceErr == nil {
				err = afterRead()
			}
		}
		chunk.Bytes, size = chunk.Bytes[:filledSize], size+int64(filledSize)
		spoolErr := b.addChunk(chunk)
		if spoolErr != nil {
			return size, describeSpoolFailure(spoolErr)
		}
	}
	return size, err
}

func (b *uploadBuffer) getChunkSize() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reserved.memory != nil {
		return fastChunkSize
	}
	return spool.BlockSize
}

func (b *uploadBuffer) setSlowDeadline(slowAt time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.slowAt = slowAt
	if b.timer != nil {
		b.timer.Stop()
	}
	if !slowAt.IsZero() && b.spooled == nil {
		b.timer = time.AfterFunc(time.Until(slowAt), b.startSpooling)
	}
}

func (b *uploadBuffer) startSpooling() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isSlow := !b.slowAt.IsZero() && !time.Now().Before(b.slowAt)
	if !isSlow || b.spooled != nil {
		return
	}
	if !b.memory.spool.HasRoom() {
		b.timer.Reset(time.Second)
		return
	}
	b.spooled = b.memory.spool.NewQueue(b.capacity)
	b.spoolChunks()
	b.reserved.releaseMemory()
}

func (b *uploadBuffer) addChunk(chunk *buffer.Buffer) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.chunks = append(b.chunks, chunk)
	if b.spooled != nil {
		b.spoolChunks()
	}
	return b.spoolErr
}

func (b *uploadBuffer) spoolChunks() {
	for _, chunk := range b.chunks {
		if b.spoolErr == nil {
			_, b.spoolErr = b.spooled.Write(chunk.Bytes)
		}
		chunk.Release()
	}
	clear(b.chunks)
	b.chunks = b.chunks[:0]
}

// Read returns the buffered bytes, and then continues with source.
func (b *uploadBuffer) Read(target []byte) (int, error) {
	if len(b.chunks) > 0 {
		count := copy(target, b.chunks[0].Bytes[b.readOffset:])
		b.readOffset += count
		if b.readOffset == b.chunks[0].Len() {
			b.chunks[0].Release()
			b.chunks, b.readOffset = b.chunks[1:], 0
		}
		return count, nil
	}
	if b.spooled != nil {
		count, err := b.spooled.Read(target)
		if err != io.EOF { //nolint:errorlint // An error that wraps io.EOF reports a truncated file.
			return count, describeSpoolFailure(err)
		}
		b.discardBytes()
	}
	if b.sourceErr != nil {
		return 0, b.sourceErr
	}
	return b.source.Read(target)
}

func (b *uploadBuffer) discardBytes() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, chunk := range b.chunks {
		chunk.Release()
	}
	b.spooled.Close()
	b.chunks, b.readOffset, b.spooled = nil, 0, nil
}

func describeSpoolFailure(err error) error {
	if err == nil {
		return nil
	}
	return model.Errorf(model.CodeUnavailable, "the gateway cannot buffer the body of a slow upload: %v", err)
}

// prepareBlob reserves the memory for the next blob, and returns the size of its buffer.
func (t *transfer) prepareBlob(ctx context.Context) (capacity int64, err error) {
	capacity = min(t.getSizeLimit()-t.digester.size, model.MaxContentSize)
	// A copy has no client to wait for, and its source holds the memory of its first blob.
	if source, isReader := t.payload.Reader.(*Reader); isReader && source.isCopySource {
		if t.memory.blobCount == 0 {
			t.memory = reservation{memory: t.store.memory, blobSize: capacity, blobCount: 1}
		}
		return capacity, nil
	}
	if capacity <= maxUnmeteredSize || !t.store.memory.isUnderPressure() {
		if t.memory.blobCount == 0 {
			t.memory, err = t.store.memory.reserveBlob(ctx, capacity, false)
		}
		return capacity, err
	}

	for len(t.staging) > 0 && err == nil {
		err = t.awaitOldestBlob()
	}
	if err != nil {
		return 0, err
	}
	t.memory.releaseMemory()
	if t.uploadBuffer == nil {
		t.uploadBuffer = &uploadBuffer{memory: t.store.memory, source: t.payload.Reader}
		t.payload.Reader = t.uploadBuffer
	}
	// The previous blob's lookahead byte was the last that had been buffered.
	t.uploadBuffer.discardBytes()
	lookaheadSize, isResumed := int64(len(t.lookahead)), len(t.staged) > 0
	var size int64
	size, t.memory, err = t.uploadBuffer.receiveBlob(ctx, capacity-lookaheadSize, isResumed, func() error {
		if isResumed {
			return t.renewUpload(ctx)
		}
		return nil
	})
	return min(capacity, lookaheadSize+size), err
}
