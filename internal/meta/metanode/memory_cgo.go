//go:build cgo

package metanode

// isPebbleOffHeap says that Pebble allocates its blocks and memtables with malloc.
const isPebbleOffHeap = true
