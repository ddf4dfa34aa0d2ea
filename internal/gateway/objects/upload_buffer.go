package objects

import (
	"context"
	"io"
	"slices"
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
//  4. When the blob is complete, a spooled upload reserves its memory again. It does so at once if the
//     spool takes no more bytes, and the rest collects in chunks.
//
// An upload that has a reservation from its previous blob keeps it, unless it comes to step 3.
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
	// The buffered bytes are those of spooled, which may be nil, and then of chunks, from readOffset in the first.
	chunks     []*buffer.Buffer
	readOffset int
	spooled    *spool.Queue
	// isSpoolFull means that spooled takes no more bytes.
	isSpoolFull bool
	// slowAt is when timer spools the chunks. It is zero while the client is not waited for.
	slowAt time.Time
	timer  *time.Timer
}

// receiveBlob buffers up to capacity bytes, and one more that shows whether the payload ends. It
// returns their number. It takes ownership of held, which may be empty, and returns a reservation that
// the caller releases, also after an error.
func (b *uploadBuffer) receiveBlob(
	ctx context.Context, capacity int64, held reservation, isResumed bool,
) (size int64, reserved reservation, err error) {
	b.capacity, b.reserved = capacity, held
	size = b.receiveBytes(maxUnmeteredSize)
	for err == nil && b.sourceErr == nil && size <= capacity {
		if b.reserved.blobCount == 0 && (b.spooled == nil || b.isSpoolFull) {
			b.reserved, err = b.memory.reserveBlob(ctx, directionUpload, capacity, isResumed || b.isSpoolFull)
		} else {
			size += b.receiveBytes(capacity + 1 - size)
		}
	}
	reserved, b.reserved = b.reserved, reservation{}
	if err == nil && reserved.blobCount == 0 {
		reserved, err = b.memory.reserveBlob(ctx, directionUpload, min(size, capacity), true)
	}
	return size, reserved, err
}

// receiveBytes reads until it has maxSize bytes, sourceErr is set, or the spool is full and nothing is
// reserved. On return the timer is inert.
func (b *uploadBuffer) receiveBytes(maxSize int64) (size int64) {
	defer b.setSlowDeadline(time.Time{})
	for nextProgressSize := int64(0); size < maxSize && b.sourceErr == nil; {
		if size >= nextProgressSize {
			nextProgressSize = size + spool.ProgressSize
			b.setSlowDeadline(time.Now().Add(spool.SlowWait))
		}
		chunk := buffer.Get(int(min(b.getChunkSize(), maxSize-size)))
		filledSize := 0
		for filledSize < chunk.Len() && b.sourceErr == nil {
			var count int
			count, b.sourceErr = b.source.Read(chunk.Bytes[filledSize:])
			filledSize += count
		}
		chunk.Bytes, size = chunk.Bytes[:filledSize], size+int64(filledSize)
		if needsReservation := b.addChunk(chunk); needsReservation {
			break
		}
	}
	return size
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
	if b.spoolChunks(); !b.isSpoolFull {
		b.reserved.releaseMemory()
	}
}

func (b *uploadBuffer) addChunk(chunk *buffer.Buffer) (needsReservation bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.chunks = append(b.chunks, chunk)
	if b.spooled != nil {
		b.spoolChunks()
	}
	return b.isSpoolFull && b.reserved.blobCount == 0
}

// spoolChunks leaves in chunks what the spool does not take.
func (b *uploadBuffer) spoolChunks() {
	spooledCount := 0
	for !b.isSpoolFull && spooledCount < len(b.chunks) {
		chunk := b.chunks[spooledCount]
		count, err := b.spooled.Write(chunk.Bytes)
		if b.isSpoolFull = err != nil; b.isSpoolFull {
			b.readOffset = count
		} else {
			chunk.Release()
			spooledCount++
		}
	}
	b.chunks = slices.Delete(b.chunks, 0, spooledCount)
}

// Read returns the buffered bytes, and then continues with source.
func (b *uploadBuffer) Read(target []byte) (int, error) {
	if b.spooled != nil {
		count, err := b.spooled.Read(target)
		if err != io.EOF { //nolint:errorlint // An error that wraps io.EOF reports a truncated file.
			return count, describeSpoolFailure(err)
		}
		b.mutex.Lock() // A timer that has fired may still read the field.
		b.spooled.Close()
		b.spooled = nil
		b.mutex.Unlock()
	}
	if len(b.chunks) > 0 {
		count := copy(target, b.chunks[0].Bytes[b.readOffset:])
		b.readOffset += count
		if b.readOffset == b.chunks[0].Len() {
			b.chunks[0].Release()
			b.chunks, b.readOffset = b.chunks[1:], 0
		}
		return count, nil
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
	b.chunks, b.readOffset, b.spooled, b.isSpoolFull = nil, 0, nil, false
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
	if t.isCopy() {
		if t.memory.blobCount == 0 {
			t.memory = reservation{memory: t.store.memory, blobSize: capacity, blobCount: 1, direction: directionUpload}
		}
		return capacity, nil
	}
	if capacity <= maxUnmeteredSize || !t.store.memory.isUnderPressure() {
		if t.memory.blobCount == 0 {
			t.memory, err = t.store.memory.reserveBlob(ctx, directionUpload, capacity, false)
		}
		return capacity, err
	}

	for len(t.staging) > 0 && err == nil {
		err = t.awaitOldestBlob()
	}
	if err != nil {
		return 0, err
	}
	t.memory.releaseExtraBlobs()
	if t.uploadBuffer == nil {
		t.uploadBuffer = &uploadBuffer{memory: t.store.memory, source: t.payload.Reader}
		t.payload.Reader = t.uploadBuffer
	}
	// The previous blob's lookahead byte was the last that had been buffered.
	t.uploadBuffer.discardBytes()
	lookaheadSize, isResumed := int64(len(t.lookahead)), len(t.staged) > 0
	var size int64
	size, t.memory, err = t.uploadBuffer.receiveBlob(ctx, capacity-lookaheadSize, t.memory, isResumed)
	return min(capacity, lookaheadSize+size), err
}
