//go:build !cgo

package metanode

const isPebbleOffHeap = false
