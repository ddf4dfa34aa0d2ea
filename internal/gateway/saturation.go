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
	// saturatedDelay, at each of its round trips, leaves a read within its latency limit.
	saturatedDelay = 8 * time.Millisecond
	// delaySmoothing is the reciprocal of one probe's weight. With maxProbeDelay it takes three
	// late probes to reach saturatedDelay, so one pause of the process does not.
	delaySmoothing = 4
	maxProbeDelay  = 2 * saturatedDelay

	// At maxRefusalDelay, a client with 4,096 connections causes 1,000 refusals a second, which
	// take less than a tenth of a core.
	minRefusalDelay = 25 * time.Millisecond
	maxRefusalDelay = 4 * time.Second
	// Each probe multiplies the refusal delay by one of these.
	refusalDelayGrowth = 1.3
	refusalDelayDecay  = 0.96
)

// saturationDetector makes refusals as quick as the gateway's cores can afford.
//
// Reading and refusing a small request costs about half as much CPU as serving it. At twice the
// capacity, quick refusals would therefore take all of the CPU, and the answers of the other nodes
// would wait behind them in the kernel's list of readable sockets. The detector measures that wait
// with a pipe. While it is long, the delay before a refusal grows, and otherwise it decays to zero.
// A waiting request costs no CPU, and keeps its connection from sending another, so N connections
// cause at most N refusals in each delay. The delay never keeps a request from being admitted.
//
// The delay changes gradually, because a sudden drop refuses thousands of waiters at once, which
// saturates the CPU again. journal/admission-control.md has the figures.
type saturationDetector struct {
	refusalDelay atomic.Int64
	meanDelay    time.Duration
}

func (d *saturationDetector) getRefusalDelay() time.Duration {
	return time.Duration(d.refusalDelay.Load())
}

func (d *saturationDetector) recordDelay(delay time.Duration) {
	d.meanDelay += (min(delay, maxProbeDelay) - d.meanDelay) / delaySmoothing
	previous := float64(d.getRefusalDelay())
	next := time.Duration(previous * refusalDelayDecay)
	if d.meanDelay >= saturatedDelay {
		next = min(max(time.Duration(previous*refusalDelayGrowth), minRefusalDelay), maxRefusalDelay)
	} else if next < minRefusalDelay/2 {
		next = 0
	}
	d.refusalDelay.Store(int64(next))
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
