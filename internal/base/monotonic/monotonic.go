// Package monotonic reads CLOCK_MONOTONIC, whose readings the processes of one boot can compare.
package monotonic

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// ReadClockID identifies the origin of CLOCK_MONOTONIC by the kernel's boot ID and the offsets of the time
// namespace. It returns zero if they are unknown.
func ReadClockID() uint64 {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	// A kernel without time namespaces lacks this file.
	offsets, err := os.ReadFile("/proc/self/timens_offsets")
	if bootErr != nil || len(bootID) == 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	return xxhash.Sum64(append(bootID, offsets...))
}

// ReadClock returns the time since the origin that ReadClockID identifies.
func ReadClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}
