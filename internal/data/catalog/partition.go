package catalog

import (
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// minMappedEntries is the capacity from which a partition's entries live outside the Go heap. The
// garbage collector lets the heap grow to a multiple of its live size, which would double the
// memory of a large catalog.
const minMappedEntries = 2048

const (
	entrySize = int(unsafe.Sizeof(segment.Entry{}))
	// An array has room for 1/growthDivisor more entries than it holds, and for minSpareEntries.
	growthDivisor   = 32
	minSpareEntries = 8
)

// partition holds entries sorted by ID. IDs begin with their generation, so a new blob is inserted
// near the end.
type partition struct {
	// entries must not be referenced after the store's mutex is released, since reallocate unmaps them.
	entries []segment.Entry
	digest  model.Digest
	// allocatedCount is the size of the array, of which entries may be a suffix.
	allocatedCount int
	// mapping backs entries, unless it is nil. cleanup unmaps it when the partition is unreachable.
	mapping []byte
	cleanup runtime.Cleanup
}

func searchEntries(entries []segment.Entry, id model.BlobID) (int, bool) {
	return slices.BinarySearchFunc(entries, id, func(e segment.Entry, id model.BlobID) int {
		return compareIDs(&e.ID,
			&id)
	})
}

// reallocate moves the entries to an array for slightly more than entryCount of them. The growth
// factor of append would leave up to a quarter of the catalog unused.
func (p *partition) reallocate(entryCount int) {
	capacity := entryCount + entryCount/growthDivisor + minSpareEntries
	previous := *p
	p.allocatedCount, p.mapping, p.cleanup = capacity, nil, runtime.Cleanup{}
	if capacity >= minMappedEntries {
		// If the kernel refuses another mapping, the result is nil and the heap serves instead.
		p.mapping, _ = syscall.Mmap(-1, 0, capacity*entrySize,
			syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	}
	if p.mapping == nil {
		p.entries = make([]segment.Entry, 0, capacity)
	} else {
		p.entries = unsafe.Slice((*segment.Entry)(unsafe.Pointer(&p.mapping[0])), capacity)[:0]
		p.cleanup = runtime.AddCleanup(p, unmapMemory, p.mapping)
	}
	p.entries = append(p.entries, previous.entries...)
	if previous.mapping != nil {
		previous.cleanup.Stop()
		unmapMemory(previous.mapping)
	}
}

// unmapMemory ignores a failure, which leaks the mapping and affects no data.
func unmapMemory(mapping []byte) { _ = syscall.Munmap(mapping) }

func (p *partition) insertEntry(index int, e segment.Entry) {
	if len(p.entries) == cap(p.entries) {
		p.reallocate(len(p.entries))
	}
	p.entries = slices.Insert(p.entries, index, e)
}

// removeEntry moves the shorter side, so deleting all blobs in either order of ID takes linear
// time. It shrinks the array once half of it is unused.
func (p *partition) removeEntry(index int) {
	if index < len(p.entries)/2 {
		copy(p.entries[1:], p.entries[:index])
		p.entries = p.entries[1:]
	} else {
		p.entries = slices.Delete(p.entries, index, index+1)
	}
	if 2*len(p.entries) < p.allocatedCount-2*minSpareEntries {
		p.reallocate(len(p.entries))
	}
}

// CountHeapBytes returns the part of the table that the garbage collector counts.
func (c *Catalog) CountHeapBytes() (totalBytes int64) {
	for _, p := range c.partitions {
		if p.mapping == nil {
			totalBytes += int64(p.allocatedCount * entrySize)
		}
	}
	return totalBytes
}
