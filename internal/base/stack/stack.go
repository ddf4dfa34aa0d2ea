// Package stack prepares the stack of a short-lived goroutine.
package stack

// frameBytes makes the runtime choose a stack of 16 KiB.
const frameBytes = 10 << 10

// Grow is the first call of a goroutine that will be tens of frames deep. The runtime would otherwise double the stack
// twice on the way, and adjust every frame each time. That took 7% of a metadata node's CPU time
// (journal/metadata-time.md).
func Grow() { touchFrame(false) }

// touchFrame has a large frame, which it initializes only if isTouched is set.
//
//go:noinline
func touchFrame(isTouched bool) {
	if isTouched {
		var frame [frameBytes]byte
		useFrame(&frame)
	}
}

//go:noinline
func useFrame(frame *[frameBytes]byte) { frame[0] = 1 }
