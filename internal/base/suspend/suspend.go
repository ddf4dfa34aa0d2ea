// Package suspend measures the time for which the host was suspended, which Go's monotonic clock omits.
package suspend

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Resolution bounds the error of MeasureTotal.
const Resolution = time.Millisecond

// MeasureTotal returns the sum of all suspensions since the host booted.
func MeasureTotal() time.Duration {
	for {
		before, boot := readClock(unix.CLOCK_MONOTONIC), readClock(unix.CLOCK_BOOTTIME)
		if readClock(unix.CLOCK_MONOTONIC)-before < Resolution {
			return boot - before
		}
	}
}

func readClock(id int32) time.Duration {
	var reading unix.Timespec
	// The call never blocks, so the scheduler need not know of it. It fails only for an unknown clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}
