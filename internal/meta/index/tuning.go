package index

import "cmp"

// Tuning varies what must change no result and no checksum. Production uses the zero value. The
// metamorphic test and the simulation use the others, which only make the index slower.
type Tuning struct {
	DisablesRowCache, DisablesKeyFilter, DisablesBlobFilter bool
	// DisablesTableReads makes every read go through Pebble.
	DisablesTableReads bool
	// DisablesPrefetch makes each command read its own rows.
	DisablesPrefetch bool
	// KeyFilterStep, unless zero, replaces the thresholds and step sizes of the key filter, so that a few
	// keys make it rebuild and store itself. Each transaction then does one step, and loads the list of
	// tables, without a background goroutine or a clock.
	KeyFilterStep int
	// minStoredKeyCount, unless zero, replaces only the constant of that name.
	minStoredKeyCount int
}

// selectFilterSize returns productionSize, or what replaces it.
func (t Tuning) selectFilterSize(productionSize int) int {
	return cmp.Or(t.KeyFilterStep, productionSize)
}

func (t Tuning) isFilterSynchronous() bool { return t.KeyFilterStep != 0 }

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
	return c.CacheBytes / blobFilterDivisor
}

func (c *Config) getMemTableBytes() int64 { return min(maxMemTableBytes, c.CacheBytes/memTableDivisor) }
