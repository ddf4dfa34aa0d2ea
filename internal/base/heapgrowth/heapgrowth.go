// Package heapgrowth paces the garbage collector of a process whose heap is mostly a cache.
//
// By default the heap may double between collections, so every byte of cache costs two, and the
// second is lost to the page cache. A fixed memory limit would instead collect without pause once
// the live heap reached it. Here the allowed growth follows the live heap.
package heapgrowth

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"photostore/internal/base/wait"
)

const (
	// The heap may grow by minGrowthPercent or by minGrowthBytes, whichever is more.
	minGrowthPercent = 25
	minGrowthBytes   = 192 << 20
	// maxGrowthPercent bounds the overshoot of a small heap that grows between two adjustments.
	maxGrowthPercent = 400
	adjustInterval   = 250 * time.Millisecond
)

// Limit adjusts the collector until ctx ends. It does nothing if the variable GOGC is set.
func Limit(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	liveBytes, currentPercent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	wait.Repeat(ctx, adjustInterval, func() {
		metrics.Read(liveBytes)
		// SetGCPercent stops the world, so it is called only for a change.
		if percent := computeGrowthPercent(liveBytes[0].Value.Uint64()); percent != currentPercent {
			currentPercent = percent
			debug.SetGCPercent(percent)
		}
	})
}

func computeGrowthPercent(liveBytes uint64) int {
	return int(min(max(100*minGrowthBytes/max(liveBytes, 1), minGrowthPercent), maxGrowthPercent))
}
