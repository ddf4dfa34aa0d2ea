package index

import (
	"bytes"
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/minio/minlz"

	"photostore/internal/base/pebblelog"
	"photostore/internal/meta/index/keycolumns"
)

const (
	// DefaultCacheBytes applies if Config.CacheBytes is zero.
	DefaultCacheBytes = 1 << 30
	maxMemTableBytes  = 64 << 20
	// The divisors give the shares of Config.CacheBytes that the row cache and the blob filter take.
	blobFilterDivisor = 128
	rowCacheDivisor   = 5
	// The blob filter depends on the rate of commits, and not on the size of the index. fullRateBlobFilterBytes has ten
	// bits for each blob of two default generations at 120,000 commits a second. It takes at most this share.
	fullRateBlobFilterBytes = 32 << 20
	smallBlobFilterDivisor  = 16
	// memTableDivisor gives the largest share that a memtable takes from the block cache.
	memTableDivisor = 12
	// The tables' metadata may take all of Config.CacheBytes but this share. See blockCache.
	tableMetadataRestDivisor = 8
	// minBlockCacheDivisor leaves room for the Bloom filters of the upper levels. Without those, each read
	// through Pebble allocates hundreds of KiB.
	minBlockCacheDivisor = 8
	bloomBitsPerKey      = 10
	// lastLevelBitsPerKey gives 2.5% false positives. Only a key that does not exist pays for one.
	lastLevelBitsPerKey = 8
	// A block stores its first header names and its first key in full, and its position takes memory. Most rows are
	// in the last two levels. A block of largeBlockBytes is one read of about 7 KiB.
	smallBlockBytes = 8 << 10
	largeBlockBytes = 16 << 10
	// Tables double in size from level to level. maxTableBytes bounds a filter to about 400 KiB.
	minTableBytes   = 4 << 20
	maxTableBytes   = 32 << 20
	walBytesPerSync = 512 << 10
	// Each compaction of level 0 rewrites the whole base level, because new keys lie everywhere. It starts at
	// level0Depth flushes, which Pebble counts twice, and the base level has the size of a few memtables.
	level0Depth            = 4
	baseLevelMemTableCount = 3
)

// lastLevelCompression saves 2 to 3% of the bytes, for a third more CPU time in the writer and none in a reader.
var lastLevelCompression = func() *block.CompressionProfile {
	profile := *block.MinLZCompression
	profile.DataBlocks.Level = minlz.LevelBalanced
	profile.MinReductionPercent = 2
	return &profile
}()

// buildOptions returns the Pebble options of the index. They read packed blocks, and write none.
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
		L0CompactionThreshold:       2 * level0Depth,
		L0StopWritesThreshold:       40,
		LBaseMaxBytes:               baseLevelMemTableCount * memTableBytes,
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
	options.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(
		bytes.Compare, packedKeyRange, pebble.SpanPolicy{})
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.L0CompactionConcurrency = level0Depth + 1
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{
			BlockSize: smallBlockBytes, FilterPolicy: bloom.FilterPolicy(bloomBitsPerKey),
			Compression: func() *block.CompressionProfile { return block.MinLZCompression },
		}
	}
	lastLevel := len(options.Levels) - 1
	options.Levels[lastLevel-1].BlockSize = largeBlockBytes
	// Pebble ignores the filters of the last level. Package tableread uses them.
	options.Levels[lastLevel] = pebble.LevelOptions{
		BlockSize: largeBlockBytes, FilterPolicy: bloom.FilterPolicy(lastLevelBitsPerKey),
		Compression: func() *block.CompressionProfile { return lastLevelCompression },
	}
	setKeySchema(options, func([]byte) bool { return false })
	return options
}

// buildWritingOptions returns options that also write packed blocks, while x.isPacking is set.
func (x *Index) buildWritingOptions() *pebble.Options {
	options := buildOptions(&x.config, x.cache.Cache)
	setKeySchema(options, func(firstKey []byte) bool { return x.isPacking.Load() && isPackedKey(firstKey) })
	return options
}

func setKeySchema(options *pebble.Options, isPacked func(firstKey []byte) bool) {
	schema := keycolumns.NewSchema(isPacked)
	options.KeySchema, options.KeySchemas = schema.Name, sstable.MakeKeySchemas(schema)
}

// getOpenFileLimit returns the process's limit on descriptors. Half of them are for the tables that lookups
// read, and a quarter for those that Pebble reads. A terabyte has 30,000 tables, and a lookup in one that is
// not open takes four more reads.
func getOpenFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // After a failure, zero selects Pebble's default.
	return int(min(limit.Cur, math.MaxInt32))
}
