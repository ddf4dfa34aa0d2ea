// Package descriptors sizes the kernel's table of a process's file descriptors in advance.
//
// Linux doubles the table when it is full. In a process with several threads, each doubling waits
// for an RCU grace period, 15 to 35 ms, during which no thread gets a new descriptor. The first
// burst of 4,000 connections would therefore stall for 150 ms (journal/admission-control.md).
package descriptors

import "golang.org/x/sys/unix"

// maxReservedCount exceeds the connections of a gateway with the default memory. The table takes
// eight bytes for each.
const maxReservedCount = 1 << 16

// ReserveTable grows the table in one step, which the kernel never undoes. A failure is ignored,
// since the table then grows on demand.
func ReserveTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highestDescriptor := int(min(limit.Cur, maxReservedCount)) - 1
	duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highestDescriptor)
	if err == nil {
		_ = unix.Close(duplicate)
	}
}
