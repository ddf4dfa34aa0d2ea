package checkpoint

import (
	"context"
	"math"
	"sync"
	"time"

	"photostore/internal/base/buffer"
)

const (
	// targetQueueDelay is the latency that a transfer may add, a quarter of what a lookup may take.
	targetQueueDelay = 5 * time.Millisecond
	// minWindowSize keeps a transfer going beside any load.
	minWindowSize = 2
	// maxWindowSize is also the number of files that are copied at once.
	maxWindowSize = 32
)

// chunkWindow bounds the chunks in flight, so that a transfer takes the bandwidth that clients leave.
//
// It follows LEDBAT (RFC 6817). A chunk that takes longer than the fastest one has waited for the
// source's disk, its processors or the link, where the requests of clients wait too. The window grows by
// up to one chunk in each round trip while that delay is below targetQueueDelay, and shrinks above it.
type chunkWindow struct {
	mutex         sync.Mutex
	hasRoom       *sync.Cond
	size          float64
	inFlightCount int
	minLatency    time.Duration
}

func newChunkWindow() *chunkWindow {
	window := &chunkWindow{size: minWindowSize, minLatency: math.MaxInt64}
	window.hasRoom = sync.NewCond(&window.mutex)
	return window
}

// limitReader returns a reader that calls read when the window has room.
func (w *chunkWindow) limitReader(read chunkReader) chunkReader {
	return func(ctx context.Context, name string, offset int64, length int) (*buffer.Buffer, error) {
		w.beginChunk()
		start := time.Now()
		chunk, err := read(ctx, name, offset, length)
		w.endChunk(time.Since(start), err == nil && length == chunkBytes)
		return chunk, err
	}
}

func (w *chunkWindow) beginChunk() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.inFlightCount >= int(w.size) {
		w.hasRoom.Wait()
	}
	w.inFlightCount++
}

// endChunk adjusts the size only for a whole chunk, because the latency of another is not comparable.
func (w *chunkWindow) endChunk(latency time.Duration, isWhole bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isWhole {
		w.minLatency = min(w.minLatency, latency)
		gain := max(1-float64(latency-w.minLatency)/float64(targetQueueDelay), -1)
		w.size = min(max(w.size+gain/w.size, minWindowSize), maxWindowSize)
	}
	w.inFlightCount--
	for range int(w.size) - w.inFlightCount {
		w.hasRoom.Signal()
	}
}
