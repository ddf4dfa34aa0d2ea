// Package wakeup measures how long this process waits for a CPU after an event.
//
// The event is a kernel timer, which arrives through the network poller like a message. A Go timer would itself be up
// to a millisecond late. The delay includes steal by a hypervisor, throttling by a cgroup, competing processes and
// SIGSTOP, and also this process's own work once that fills every core. It ends in user mode, because the kernel may
// throttle a thread only on its return from a system call.
package wakeup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// SampleDelays calls record with the delay of each wakeup, until ctx ends. The sleeps last meanInterval on average.
// They are random, so that they do not fall into step with a periodic pause.
func SampleDelays(ctx context.Context, meanInterval time.Duration, record func(delay time.Duration)) error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return fmt.Errorf("create a timerfd: %w", err)
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	defer timer.Close()
	var expirationCount [8]byte
	for ctx.Err() == nil {
		interval, start := meanInterval/2+rand.N(meanInterval), time.Now()
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(interval))}
		if err := unix.TimerfdSettime(descriptor, 0, &setting, nil); err != nil {
			return fmt.Errorf("set a timerfd: %w", err)
		}
		if _, err := timer.Read(expirationCount[:]); err != nil {
			return err
		}
		record(time.Since(start) - interval)
	}
	return nil
}
