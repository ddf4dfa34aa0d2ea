package uncached

import "unsafe"

// hugePageBytes is the size of a transparent huge page on amd64, and on arm64 with pages of 4 KiB.
const hugePageBytes = 2 << 20

// StagingBuffer is memory for large direct writes. The kernel describes a write to the device as a
// list of physically contiguous segments, so huge pages shorten that list 512 times. That doubled a
// virtual disk's bandwidth (journal/large-objects.md).
type StagingBuffer struct {
	// Bytes is aligned for every Geometry. A page takes memory only once it has been written.
	Bytes   []byte
	mapping []byte
}

// NewStagingBuffer returns a buffer of size bytes outside the Go heap, which the caller must release.
func NewStagingBuffer(size int) (*StagingBuffer, error) {
	mapping, err := mapHugePages(size + 2*hugePageBytes)
	if err != nil {
		return nil, err
	}
	return &StagingBuffer{Bytes: alignSlice(mapping, hugePageBytes)[:size], mapping: mapping}, nil
}

// Release frees the memory. b may be nil.
func (b *StagingBuffer) Release() {
	if b != nil {
		unmapPages(b.mapping)
		*b = StagingBuffer{}
	}
}

// alignSlice returns data from its first address that is a multiple of alignment.
func alignSlice(data []byte, alignment int64) []byte {
	return data[countBytesToAlignment(data, alignment):]
}

func countBytesToAlignment(data []byte, alignment int64) uintptr {
	return -uintptr(unsafe.Pointer(&data[0])) % uintptr(alignment)
}
