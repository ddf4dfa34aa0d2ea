package index

// Tuning varies what must change no result and no checksum. Production uses the zero value. The
// metamorphic test and the simulation use the others, which only make the index slower.
type Tuning struct {
	DisablesRowCache, DisablesBlobFilter, DisablesPacking bool
	// DisablesTableReads makes every read go through Pebble.
	DisablesTableReads bool
	// DisablesPrefetch makes each command read its own rows.
	DisablesPrefetch bool
	// RecentKeyCount, unless zero, replaces the capacity of a filter of recent keys. Each transaction then loads the
	// list of tables, without a background goroutine or a clock.
	RecentKeyCount int
}

func (t Tuning) loadsTablesInApply() bool { return t.RecentKeyCount != 0 }

func (c *Config) getRowCacheBytes() int64 {
	if c.Tuning.DisablesRowCache {
		return 0
	}
	return c.CacheBytes / rowCacheDivisor
}

func (c *Config) getBlobFilterBytes() int64 {
	if c.Tuning.DisablesBlobFilter {
		return 0
	}
	return max(c.CacheBytes/blobFilterDivisor, min(c.CacheBytes/smallBlobFilterDivisor, fullRateBlobFilterBytes))
}

func (c *Config) getMemTableBytes() int64 { return min(maxMemTableBytes, c.CacheBytes/memTableDivisor) }
