// Package buffer provides reference-counted byte buffers from size-class pools, so that moving a
// blob allocates nothing. Like the heap, the pools belong to the process.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	minSizeBits = 8
	// maxPooledSize holds the largest blob together with a record header.
	maxPooledSize = 10 << 20
	// classBits divides each doubling into four classes, which wastes at most a fifth of a buffer.
	classBits  = 2
	classCount = (24-minSizeBits)<<classBits + 1
)

var pools [classCount]sync.Pool

// Buffer is a byte slice with a reference count. A buffer that is never released is left to the
// garbage collector. Its bytes must not change while it has more than one reference.
type Buffer struct {
	// Bytes may be resliced or replaced by the holder of the only reference.
	Bytes []byte

	// storage is nil unless the buffer belongs to a pool.
	storage    []byte
	references atomic.Int32
}

// Get returns a buffer with one reference and size bytes of unspecified content.
func Get(size int) *Buffer {
	if size > maxPooledSize {
		return Wrap(make([]byte, size))
	}
	class, capacity := findClass(size)
	buffer, isReused := pools[class].Get().(*Buffer)
	if !isReused {
		buffer = &Buffer{storage: make([]byte, capacity)}
	}
	buffer.Bytes = buffer.storage[:size]
	buffer.references.Store(1)
	return buffer
}

// Wrap returns a buffer with one reference to data, which never enters a pool.
func Wrap(data []byte) *Buffer {
	buffer := &Buffer{Bytes: data}
	buffer.references.Store(1)
	return buffer
}

// Len returns the length of Bytes, or zero for a nil buffer.
func (b *Buffer) Len() int {
	if b == nil {
		return 0
	}
	return len(b.Bytes)
}

// Retain adds a reference and returns b. The caller must hold a reference. b may be nil.
func (b *Buffer) Retain() *Buffer {
	if b != nil && b.references.Add(1) <= 1 {
		panic("buffer: Retain after the last Release")
	}
	return b
}

// Release drops a reference. After the last one the bytes may be reused. b may be nil.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	remaining := b.references.Add(-1)
	if remaining < 0 {
		panic("buffer: Release after the last Release")
	}
	if remaining == 0 && b.storage != nil {
		b.Bytes = nil
		class, _ := findClass(len(b.storage))
		pools[class].Put(b)
	}
}

// findClass returns the smallest class that holds size bytes, and its capacity.
func findClass(size int) (class, capacity int) {
	if size <= 1<<minSizeBits {
		return 0, 1 << minSizeBits
	}
	stepBits := bits.Len(uint(size-1)) - 1 - classBits
	stepCount := (size-1)>>stepBits + 1
	return (stepBits+classBits-minSizeBits)<<classBits + stepCount - 1<<classBits, stepCount << stepBits
}
