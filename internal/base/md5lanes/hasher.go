// Package md5lanes computes the MD5 digests of concurrent streams in the background.
//
// MD5 is serial, so one stream leaves most of a core idle. A worker therefore hashes up to eight streams at once, each
// in one lane of the vector registers, and each about as fast as alone. A stream joins a running worker at that
// worker's next round, or starts one. journal/md5-lanes.md has the measurements.
package md5lanes

import (
	"crypto/md5"
	"hash"
	"math"
	"runtime"
	"slices"
	"sync"
)

// yieldInterval is the number of rounds, each of one slice a lane, after which a worker with free lanes yields.
// Each yield adds the scheduler's queueing delay to its streams.
const yieldInterval = 4

// Hasher schedules streams on workers. It is safe for concurrent use, and has goroutines only while it has work.
type Hasher struct {
	kernel kernel

	// mutex guards the fields below, and those of the streams.
	mutex sync.Mutex
	// ready has the streams with queued slices that no worker holds. activeCount also counts those that workers hold.
	ready       []*Stream
	activeCount int
	workerCount int
}

// NewHasher returns a hasher with the fastest kernel of this processor.
func NewHasher() *Hasher { return &Hasher{kernel: listKernels()[0]} }

// Stream is one digest. AwaitSize may be called concurrently with any method.
type Stream struct {
	hasher *Hasher
	// hash belongs to the workers while queue is not empty.
	hash  hash.Hash
	queue [][]byte
	// addedSize counts the bytes of all calls of AddSlice, and hashedSize those that have left queue.
	addedSize, hashedSize int64
	// progress is signalled when hashedSize has reached wakeSize, the least size that any caller awaits.
	wakeSize int64
	progress sync.Cond
}

// NewStream returns an empty stream. It needs no cleanup.
func (h *Hasher) NewStream() *Stream {
	return &Stream{hasher: h, hash: md5.New(), progress: sync.Cond{L: &h.mutex}}
}

// AddSlice queues data, which must not change until AwaitSize has returned a size that includes it.
// Lanes are used best if the slices of all streams have the same size, of some tens of KiB.
func (s *Stream) AddSlice(data []byte) {
	h := s.hasher
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s.addedSize += int64(len(data))
	if len(data) == 0 {
		return
	}
	if s.queue = append(s.queue, data); len(s.queue) > 1 {
		return
	}
	h.ready = append(h.ready, s)
	if h.activeCount++; h.activeCount > h.workerCount*h.kernel.getWidth() {
		h.workerCount++
		go h.runWorker()
	}
}

// AwaitSize returns the number of hashed bytes, once that is at least minSize or all slices are hashed.
func (s *Stream) AwaitSize(minSize int64) int64 {
	s.hasher.mutex.Lock()
	defer s.hasher.mutex.Unlock()
	for minSize = min(minSize, s.addedSize); s.hashedSize < minSize; {
		s.wakeSize = min(s.wakeSize, minSize)
		s.progress.Wait()
	}
	return s.hashedSize
}

// ComputeSum waits for all slices, and returns their digest.
func (s *Stream) ComputeSum() (sum [md5.Size]byte) {
	s.AwaitSize(math.MaxInt64)
	return [md5.Size]byte(s.hash.Sum(sum[:0]))
}

func (h *Hasher) runWorker() {
	var (
		registers laneRegisters
		held      = make([]*Stream, 0, laneCount)
		writes    = make([]laneWrite, 0, laneCount)
	)
	for round := 0; ; round++ {
		if held, writes = h.exchangeStreams(held, writes[:0]); len(held) == 0 {
			return
		}
		h.kernel.writeAll(writes, &registers)
		if len(held) < h.kernel.getWidth() && round%yieldInterval == 0 {
			// In a saturated process, the goroutines that run first fill the free lanes. An idle one returns at once.
			runtime.Gosched()
		}
	}
}

// exchangeStreams records that the first slice of each held stream is hashed, and returns the worker's next streams
// with their writes. It returns none if the other workers have enough lanes, and the worker must then end.
func (h *Hasher) exchangeStreams(held []*Stream, writes []laneWrite) ([]*Stream, []laneWrite) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, stream := range held {
		stream.hashedSize += int64(len(stream.queue[0]))
		if stream.queue = slices.Delete(stream.queue, 0, 1); len(stream.queue) > 0 {
			h.ready = append(h.ready, stream)
		} else {
			h.activeCount--
		}
		if stream.hashedSize >= stream.wakeSize {
			stream.wakeSize = math.MaxInt64
			stream.progress.Broadcast()
		}
	}
	width := h.kernel.getWidth()
	// If ready is empty, the other workers hold all streams, so they have enough lanes.
	if h.activeCount <= (h.workerCount-1)*width {
		h.workerCount--
		return nil, nil
	}
	held = append(held[:0], h.ready[:min(width, len(h.ready))]...)
	h.ready = slices.Delete(h.ready, 0, len(held))
	for _, stream := range held {
		writes = append(writes, laneWrite{hash: stream.hash, hashedSize: stream.hashedSize, data: stream.queue[0]})
	}
	return held, writes
}
