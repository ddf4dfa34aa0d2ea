package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/wait"
)

const (
	// saturatedDelay makes a read of two round trips miss its latency limit, and recoveredDelay
	// means that a core is usually idle.
	saturatedDelay = 20 * time.Millisecond
	recoveredDelay = time.Millisecond
	// delaySmoothing is the reciprocal of one probe's weight. With maxProbeDelay it takes three
	// late probes to reach saturatedDelay, so one pause of the process does not.
	delaySmoothing = 4
	maxProbeDelay  = 2 * saturatedDelay
)

// saturationDetector notices that requests arrive faster than the gateway's cores can read them.
//
// Reading and refusing a small request costs about half as much CPU as serving it. At twice the
// capacity, quick refusals would therefore take all of the CPU, and the answers of the other nodes
// would wait behind them in the kernel's list of readable sockets. The detector measures that wait
// with a pipe. While it is long, the gates defer their refusals, and a waiting request costs no CPU
// and keeps its connection from sending another. journal/admission-control.md has the figures.
type saturationDetector struct {
	isSaturated atomic.Bool
	meanDelay   time.Duration
}

func (d *saturationDetector) recordDelay(delay time.Duration) {
	d.meanDelay += (min(delay, maxProbeDelay) - d.meanDelay) / delaySmoothing
	if d.meanDelay >= saturatedDelay {
		d.isSaturated.Store(true)
	} else if d.meanDelay <= recoveredDelay {
		d.isSaturated.Store(false)
	}
}

// runProbes sends its own uptime through a pipe every scanInterval, until ctx ends.
func (d *saturationDetector) runProbes(ctx context.Context, clock clock) error {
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
	for binary.Read(reader, binary.NativeEndian, &sentAt) == nil {
		d.recordDelay(clock.getUptime() - uptime(sentAt))
	}
	return nil
}
