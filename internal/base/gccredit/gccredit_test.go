package gccredit

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/assert"
)

// A compiler that drops or moves the frame, or a runtime that shrinks the stack, would silently end the credit.
func TestReservedBytesCountAsScannedStacks(t *testing.T) {
	const size = 8 << 20
	Reserve(size)
	samples := []metrics.Sample{{Name: "/gc/scan/stack:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for range 3 {
		runtime.GC()
	}
	metrics.Read(samples)
	assert.Greater(t, samples[0].Value.Uint64(), uint64(size*9/10), "scanned bytes")
	assert.Less(t, samples[1].Value.Uint64(), uint64(size*3/2), "memory")
}
