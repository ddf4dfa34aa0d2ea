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

// prefetcher receives one blob of an upload while the memory is under pressure, and then replays it
// as an io.Reader, so that the blob's buffer is never held during a wait for the client.
//
//  1. The first maxUnmeteredSize bytes arrive without a reservation. Most slow clients show here.
//  2. A client that is still fast reserves the blob, and its bytes collect in chunks.
//  3. If the client turns out to be slow, a timer moves the chunks to the spool and releases the
//     reservation, even while a read is blocked. Later bytes go to the spool too.
//  4. When the blob is complete, a spooled upload reserves its memory again.
type prefetcher struct {
	memory *Memory
	source io.Reader
	// sourceErr is what source returned after the prefetched bytes, or nil if more bytes follow.
	sourceErr error

	// mutex guards the fields below while receiveBlob runs.
	mutex    sync.Mutex
	reserved reservation
	// The prefetched bytes are in chunks, from readOffset in the first, unless spooled is not nil.
	chunks     []*buffer.Buffer
	readOffset int
	spooled    *spool.Queue
	spoolErr   error
	// slowAt is when timer spools the chunks. It is zero while the client is not waited for.
	slowAt time.Time
	timer  *time.Timer
}

// receiveBlob prefetches up to capacity bytes, and one more that shows whether the payload ends. It
// returns their number and a reservation for them. afterRead is called after each successful read.
func (p *prefetcher) receiveBlob(
	ctx context.Context, capacity int64, isResumed bool, afterRead func() error,
) (size int64, reserved reservation, err error) {
	size, err = p.receiveBytes(maxUnmeteredSize, afterRead)
	if err == nil && p.sourceErr == nil && p.spooled == nil {
		reserved, err = p.memory.reserveBlob(ctx, capacity, isResumed)
	}
	if err != nil {
		return 0, reservation{}, err
	}
	p.reserved = reserved
	restSize, err := p.receiveBytes(capacity+1-size, afterRead)
	size, reserved, p.reserved = size+restSize, p.reserved, reservation{}
	err = cmp.Or(err, describeSpoolFailure(p.spoolErr))
	if err == nil && reserved.blobCount == 0 {
		reserved, err = p.memory.reserveBlob(ctx, min(size, capacity), true)
	}
	return size, reserved, err
}

// receiveBytes reads until it has maxSize bytes or sourceErr is set. On return the timer is inert.
func (p *prefetcher) receiveBytes(maxSize int64, afterRead func() error) (size int64, err error) {
	defer p.setSlowDeadline(time.Time{})
	for nextProgressSize := int64(0); size < maxSize && p.sourceErr == nil && err == nil; {
		if size >= nextProgressSize {
			nextProgressSize = size + spool.ProgressSize
			p.setSlowDeadline(time.Now().Add(spool.SlowWait))
		}
		chunk := buffer.Get(int(min(p.getChunkSize(), maxSize-size)))
		filledSize := 0
		for filledSize < chunk.Len() && p.sourceErr == nil && err == nil {
			var count int
			count, p.sourceErr = p.source.Read(chunk.Bytes[filledSize:])
			filledSize += count
			if p.sourceErr == nil {
				err = afterRead()
			}
		}
		chunk.Bytes, size = chunk.Bytes[:filledSize], size+int64(filledSize)
		spoolErr := p.addChunk(chunk)
		if spoolErr != nil {
			return size, describeSpoolFailure(spoolErr)
		}
	}
	return size, err
}

func (p *prefetcher) getChunkSize() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reserved.memory != nil {
		return fastChunkSize
	}
	return spool.BlockSize
}

func (p *prefetcher) setSlowDeadline(slowAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowAt = slowAt
	if p.timer != nil {
		p.timer.Stop()
	}
	if !slowAt.IsZero() && p.spooled == nil {
		p.timer = time.AfterFunc(time.Until(slowAt), p.startSpooling)
	}
}

func (p *prefetcher) startSpooling() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isSlow := !p.slowAt.IsZero() && !time.Now().Before(p.slowAt)
	if !isSlow || p.spooled != nil {
		return
	}
	if !p.memory.spool.HasRoom() {
		p.timer.Reset(time.Second)
		return
	}
	p.spooled = p.memory.spool.NewQueue()
	p.spoolChunks()
	p.reserved.releaseMemory()
}

func (p *prefetcher) addChunk(chunk *buffer.Buffer) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chunks = append(p.chunks, chunk)
	if p.spooled != nil {
		p.spoolChunks()
	}
	return p.spoolErr
}

func (p *prefetcher) spoolChunks() {
	for _, chunk := range p.chunks {
		if p.spoolErr == nil {
			_, p.spoolErr = p.spooled.Write(chunk.Bytes)
		}
		chunk.Release()
	}
	clear(p.chunks)
	p.chunks = p.chunks[:0]
}

// Read returns the prefetched bytes, and then continues with source.
func (p *prefetcher) Read(target []byte) (int, error) {
	if len(p.chunks) > 0 {
		count := copy(target, p.chunks[0].Bytes[p.readOffset:])
		p.readOffset += count
		if p.readOffset == p.chunks[0].Len() {
			p.chunks[0].Release()
			p.chunks, p.readOffset = p.chunks[1:], 0
		}
		return count, nil
	}
	if p.spooled != nil {
		count, err := p.spooled.Read(target)
		if err != io.EOF { //nolint:errorlint // An error that wraps io.EOF reports a truncated file.
			return count, describeSpoolFailure(err)
		}
		p.discardBytes()
	}
	if p.sourceErr != nil {
		return 0, p.sourceErr
	}
	return p.source.Read(target)
}

func (p *prefetcher) discardBytes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, chunk := range p.chunks {
		chunk.Release()
	}
	p.spooled.Close()
	p.chunks, p.readOffset, p.spooled = nil, 0, nil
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
	// A copy has no client to wait for, and holds the reservation of its source.
	_, isCopy := t.payload.Reader.(*Reader)
	if capacity <= maxUnmeteredSize || isCopy || !t.store.memory.isUnderPressure() {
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
	if t.prefetcher == nil {
		t.prefetcher = &prefetcher{memory: t.store.memory, source: t.payload.Reader}
		t.payload.Reader = t.prefetcher
	}
	// The previous blob's lookahead byte was the last that had been prefetched.
	t.prefetcher.discardBytes()
	lookaheadSize, isResumed := int64(len(t.lookahead)), len(t.staged) > 0
	var size int64
	size, t.memory, err = t.prefetcher.receiveBlob(ctx, capacity-lookaheadSize, isResumed, func() error {
		if isResumed {
			return t.renewUpload(ctx)
		}
		return nil
	})
	return min(capacity, lookaheadSize+size), err
}
