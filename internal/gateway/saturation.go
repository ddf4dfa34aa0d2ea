package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"photostore/internal/base/average"
	"photostore/internal/base/wait"
)

const (
	// The shares of GOMAXPROCS at which saturation begins and ends.
	saturatedUtilization = 0.85
	recoveredUtilization = 0.7
	// saturatedDelay makes a read of two round trips miss its latency limit, and recoveredDelay
	// means that a core is usually idle.
	saturatedDelay = 20 * time.Millisecond
	recoveredDelay = time.Millisecond
	// probeWeight is one probe's share of the averages. With maxProbeDelay it takes three
	// late probes to reach saturatedDelay, so one pause of the process does not.
	probeWeight   = 0.25
	maxProbeDelay = 2 * saturatedDelay
	// Below minBusyUtilization, other processes cause the delay, and larger batches would save too
	// little CPU to shorten it.
	minBusyUtilization = 0.25
)

// saturationDetector notices that the gateway's cores are its bottleneck.
//
// Reading and refusing a small request costs over half as much CPU as serving it. Quick refusals
// would therefore halve the throughput at 1.2 times the capacity. While the cores are saturated, the
// gates defer their refusals: a waiting request costs no CPU, and keeps its connection from sending
// another. journal/admission-control.md has the figures.
//
// On cores of its own, the process's CPU time shows saturation. If other processes take the cores,
// only the wait of a readable socket for its goroutine does, which the detector measures with a pipe.
type saturationDetector struct {
	isSaturated     atomic.Bool
	meanDelay       time.Duration
	meanUtilization float64
}

func (d *saturationDetector) recordProbe(delay time.Duration, utilization float64) {
	d.meanDelay = average.Move(d.meanDelay, min(delay, maxProbeDelay), probeWeight)
	d.meanUtilization = average.Move(d.meanUtilization, min(utilization, 1), probeWeight)
	if d.meanDelay >= saturatedDelay || d.meanUtilization >= saturatedUtilization {
		d.isSaturated.Store(true)
	} else if d.meanDelay <= recoveredDelay && d.meanUtilization <= recoveredUtilization {
		d.isSaturated.Store(false)
	}
}

// getBusyDelay returns the mean scheduling delay, or zero while the process uses little CPU.
func (d *saturationDetector) getBusyDelay() time.Duration {
	if d.meanUtilization < minBusyUtilization {
		return 0
	}
	return d.meanDelay
}

// readCPUTime returns the user and system time of the process.
func readCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runProbes sends its own uptime through a pipe every scanInterval, until ctx ends. reportDelay
// gets getBusyDelay after each probe.
func (d *saturationDetector) runProbes(ctx context.Context, clock clock, reportDelay func(time.Duration)) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("create the pipe that detects CPU saturation: %w", err)
	}
	defer reader.Close()
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		defer writer.Close()
		wait.Repeat(ctx, scanInterval, func() {
			_ = binary.Write(writer, binary.NativeEndian, int64(clock.getUptime())) // The reader outlives it.
		})
	})
	var sentAt int64
	sampledAt, sampledCPUTime, utilization := clock.getUptime(), readCPUTime(), 0.0
	for binary.Read(reader, binary.NativeEndian, &sentAt) == nil {
		now := clock.getUptime()
		// Probes that arrive together share one sample.
		if now-sampledAt >= scanInterval/2 {
			cpuTime := readCPUTime()
			utilization = float64(cpuTime-sampledCPUTime) / float64(now-sampledAt) / float64(runtime.GOMAXPROCS(0))
			sampledAt, sampledCPUTime = now, cpuTime
		}
		d.recordProbe(now-uptime(sentAt), utilization)
		reportDelay(d.getBusyDelay())
	}
	return nil
}
