package flashcache

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/telemetry"
)

// recentLookupCount is the number of lookups after which the counts behind RecentHitRate are halved.
const recentLookupCount = 4096

// Statistics describe a Cache. The counts begin with the process.
type Statistics struct {
	SizeBytes, UsedBytes, BlobCount int64
	// LookupCount includes HitCount, and the reads that failed or were late.
	LookupCount, HitCount, HitBytes int64
	RecentHitRate                   float64
	WrittenBytes                    int64
	// SkippedWriteCount counts the admitted blobs that exceeded the write limit or the queue.
	SkippedWriteCount int64
	// ErrorCount counts failed verifications and failed I/O.
	ErrorCount int64
	// IsErasing means that removed blobs may still have bytes on the flash.
	IsErasing bool
	// Failure is why the cache is out of service, or nil.
	Failure error
}

type recentCounts struct{ lookupCount, hitCount float64 }

// countLookup requires c.mutex.
func (c *Cache) countLookup() {
	c.statistics.LookupCount++
	if c.recent.lookupCount++; c.recent.lookupCount >= 2*recentLookupCount {
		c.recent = recentCounts{c.recent.lookupCount / 2, c.recent.hitCount / 2}
	}
}

func (c *Cache) countHit(length uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recent.hitCount++
	c.statistics.HitCount++
	c.statistics.HitBytes += int64(length)
}

// GetStatistics returns the current figures.
func (c *Cache) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.statistics
	s.SizeBytes, s.UsedBytes, s.BlobCount = c.config.SizeBytes, c.index.CountBytes(), int64(c.index.CountBlobs())
	s.RecentHitRate = min(c.recent.hitCount/max(c.recent.lookupCount, 1), 1)
	s.IsErasing = s.IsErasing || len(c.unerased) > 0 || s.Failure != nil
	if errors.Is(s.Failure, errLoading) {
		s.Failure = nil
	}
	for _, startTime := range []time.Time{c.busySince, c.reads.lateSince} {
		if !startTime.IsZero() && time.Since(startTime) >= stallTimeout {
			s.Failure = errStalled
		}
	}
	return s
}

// RegisterMetrics exports the statistics. registerer may be nil.
func (c *Cache) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(Statistics) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return float64(getValue(c.GetStatistics())) })
	}
	addCounter := func(name, help string, getValue func(Statistics) int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(getValue(c.GetStatistics())) })
	}
	addGauge("photostore_flash_size_bytes", "Configured size of the flash cache.",
		func(s Statistics) int64 { return s.SizeBytes })
	addGauge("photostore_flash_used_bytes", "Size of the blobs in the flash cache.",
		func(s Statistics) int64 { return s.UsedBytes })
	addGauge("photostore_flash_blobs", "Blobs in the flash cache.", func(s Statistics) int64 { return s.BlobCount })
	addGauge("photostore_flash_failed", "1 while the flash cache is out of service.", func(s Statistics) int64 {
		return int64(telemetry.EncodeFlag(s.Failure != nil))
	})
	addCounter("photostore_flash_lookups_total", "Reads that were looked up in the flash cache.",
		func(s Statistics) int64 { return s.LookupCount })
	addCounter("photostore_flash_hits_total", "Reads that the flash cache served.",
		func(s Statistics) int64 { return s.HitCount })
	addCounter("photostore_flash_hit_bytes_total", "Bytes that the flash cache served.",
		func(s Statistics) int64 { return s.HitBytes })
	addCounter("photostore_flash_written_bytes_total", "Bytes written to the flash cache.",
		func(s Statistics) int64 { return s.WrittenBytes })
	addCounter("photostore_flash_skipped_writes_total", "Blobs not cached because of the write limit or a slow flash.",
		func(s Statistics) int64 { return s.SkippedWriteCount })
	addCounter("photostore_flash_errors_total", "Failed verifications and failed I/O of the flash cache.",
		func(s Statistics) int64 { return s.ErrorCount })
}
