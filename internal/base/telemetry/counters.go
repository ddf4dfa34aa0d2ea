package telemetry

import (
	"sync"
	"sync/atomic"
)

const (
	// maxShardCount bounds the memory of Counters.
	maxShardCount = 16
	// countersPerLine share a cache line.
	countersPerLine = 8
)

// Counters is a row of counters that every request changes. Fetching a cache line that another core has written
// takes up to 0.5 µs, so each processor adds to its own copy of the row, and a reader sums the copies.
type Counters struct {
	stride int
	values []atomic.Uint64
}

// shardNumbers holds one *int for each processor that has asked. A processor that loses its number to a garbage
// collection gets the next one. Processors that share a shard are only slower.
var (
	shardNumbers    = sync.Pool{New: func() any { return new(int(lastShardNumber.Add(1) % maxShardCount)) }}
	lastShardNumber atomic.Uint32
)

// NewCounters returns counterCount counters at zero.
func NewCounters(counterCount int) Counters {
	stride := (counterCount + countersPerLine - 1) / countersPerLine * countersPerLine
	return Counters{stride: stride, values: make([]atomic.Uint64, stride*maxShardCount)}
}

// GetShard returns the copy of the row to which the caller should add.
func (c Counters) GetShard() []atomic.Uint64 {
	number := shardNumbers.Get().(*int)
	shard := c.values[*number*c.stride:][:c.stride]
	shardNumbers.Put(number)
	return shard
}

// Sum returns the value of the counter at index.
func (c Counters) Sum(index int) (total uint64) {
	for ; index < len(c.values); index += c.stride {
		total += c.values[index].Load()
	}
	return total
}
