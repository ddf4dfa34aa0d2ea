// Package gccredit lets a process with hundreds of busy goroutines keep working while the garbage collector marks.
//
// A goroutine's first allocation in a cycle costs it 64 KiB of scan work, however little it allocates. It takes that
// from the credit of the background workers, or else does the work itself. The credit starts at zero, so a few hundred
// goroutines do all of the marking at once, and no request proceeds until it ends.
//
// The runtime credits a scanned stack with its size, and skips a frame without pointers. It scans stacks before the
// heap, in the order in which their goroutines were created. Early goroutines with large, empty frames therefore give
// the workers their credit in the first millisecond. The workers then mark on a quarter of the processors, as the
// runtime intends. A runtime that counts differently only wastes these stacks. journal/collector-credit.md has the
// measurements.
package gccredit

import "runtime"

const (
	// stackSize is a power of two, as the size of every stack is.
	stackSize = 128 << 10
	// frameSize leaves room for the other frames and the stack guard.
	frameSize = stackSize - 4<<10
)

// Reserve turns size bytes of memory into credit for each later collection, for the life of the process. Each
// goroutine that allocates during a collection needs 64 KiB. Call Reserve before those goroutines start.
func Reserve(size int64) {
	started := make(chan struct{})
	for range size / stackSize {
		go holdFrame(started, make(chan struct{}))
		<-started
	}
}

// holdFrame returns when done is closed. Until then its frame is allocated, but not written.
func holdFrame(started chan<- struct{}, done <-chan struct{}) {
	started <- struct{}{}
	<-done
	var frame [frameSize]byte
	runtime.KeepAlive(&frame)
}
