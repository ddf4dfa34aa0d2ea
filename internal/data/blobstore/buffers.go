package blobstore

import (
	"math/bits"
	"sync"
	"unsafe"
)

// pageSize is the alignment of direct I/O and of holes.
const pageSize = 4096

// bufferPool recycles page-aligned buffers in power-of-two sizes. An idle pool holds no memory.
type bufferPool struct {
	classes [bits.UintSize]sync.Pool
}

// get returns a buffer of the given length with undefined content.
func (p *bufferPool) get(length int) *[]byte {
	class := bits.Len(uint(max(length, blockSize) - 1))
	buffer, _ := p.classes[class].Get().(*[]byte)
	if buffer == nil {
		memory := make([]byte, 1<<class+pageSize)
		start := int(-uintptr(unsafe.Pointer(&memory[0])) % pageSize)
		memory = memory[start : start+1<<class : start+1<<class]
		buffer = &memory
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (p *bufferPool) put(buffer *[]byte) { p.classes[bits.Len(uint(cap(*buffer)-1))].Put(buffer) }
