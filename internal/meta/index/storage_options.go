package index

import (
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"photostore/internal/base/pebblelog"
)

const (
	// DefaultCacheBytes applies if Config.CacheBytes is zero.
	DefaultCacheBytes = 1 << 30
	maxMemTableBytes  = 64 << 20
	// The divisors give the shares of Config.CacheBytes that the row cache and the blob filter take.
	blobFilterDivisor = 128
	rowCacheDivisor   = 5
	// These give the largest shares that a key filter, the tables' metadata and a memtable take from the
	// block cache.
	keyFilterDivisor     = 4
	tableMetadataDivisor = 4
	memTableDivisor      = 12
	// minBlockCacheDivisor leaves room for the Bloom filters of the upper levels. Without those, each read
	// through Pebble allocates hundreds of KiB.
	minBlockCacheDivisor = 8
	bloomBitsPerKey      = 10
	// Tables double in size from level to level. maxTableBytes bounds a filter to about 400 KiB.
	minTableBytes   = 4 << 20
	maxTableBytes   = 32 << 20
	walBytesPerSync = 512 << 10
)

// buildOptions returns the Pebble options of the index.
func buildOptions(config *Config, cache *pebble.Cache) *pebble.Options {
	memTableBytes := config.getMemTableBytes()
	logger := pebblelog.Logger{Target: config.Logger, Database: "index"}
	options := &pebble.Options{
		FS:                          logger.WrapFS(config.FS),
		Cache:                       cache,
		Logger:                      logger,
		EventListener:               logger.NewEventListener(),
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MemTableSize:                uint64(memTableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       40,
		LBaseMaxBytes:               8 * memTableBytes,
		MaxOpenFiles:                getOpenFileLimit() / 4,
		FlushDelayDeleteRange:       time.Minute,
		CompactionConcurrencyRange: func() (int, int) {
			return 1, max(1, min(runtime.NumCPU(), runtime.GOMAXPROCS(0))/2)
		},
	}
	// Apply waits for the sync of the whole write-ahead log when a memtable is full.
	options.WALBytesPerSync = walBytesPerSync
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(int64(minTableBytes)<<level, maxTableBytes)
	}
	options.Experimental.ReadSamplingMultiplier = -1
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.UniformDBCompressionSettings(block.MinLZCompression)
	})
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	}
	// The key filter does their work, in one memory access.
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	return options
}

// getOpenFileLimit returns the process's limit on descriptors. Half of them are for the tables that lookups
// read, and a quarter for those that Pebble reads. A terabyte has 30,000 tables, and a lookup in one that is
// not open takes four more reads.
func getOpenFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // After a failure, zero selects Pebble's default.
	return int(min(limit.Cur, math.MaxInt32))
}
