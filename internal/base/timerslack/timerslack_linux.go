// Package timerslack makes the Go runtime's monitor thread poll less often.
//
// After each blocking system call, the monitor polls every 20 µs for as long as the process is busy. The kernel
// adds the thread's timer slack to each sleep, by default 50 µs. At 300 µs, a 2 MiB PUT causes 20 fewer
// context switches on the data nodes, and costs 1.2 ms less in all (journal/large-writes.md).
package timerslack

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// slackNanoseconds is well below the resolution of the runtime's own timers in an idle process, which is 1 ms.
const slackNanoseconds = 300_000

// RaiseSlack sets the timer slack of every thread of the process. Later threads inherit it. In a binary that
// uses cgo it needs CAP_SYS_NICE, without which the slack stays as it is.
func RaiseSlack() {
	_, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, slackNanoseconds, 0)
	if errno == 0 {
		return
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		path := filepath.Join("/proc", thread.Name(), "timerslack_ns")
		_ = os.WriteFile(path, []byte(strconv.Itoa(slackNanoseconds)), 0)
	}
}
