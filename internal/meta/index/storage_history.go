package index

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	// minGapTombstones is the fewest tombstones for which a gap is remembered.
	minGapTombstones = 32
	maxGapCount      = 1 << 14
)

// historyGap says that tableHistory has no version of a key above older and below newer.
//
// Deleting a key's versions newest first leaves tombstones in front of the rest, and each deletion
// looks for the newest one that remains. Skipping the gap makes that linear and not quadratic. Gaps
// are only in memory and change no result, so members may remember different ones.
type historyGap struct{ older, newer model.VersionID }

// historyGaps is nil for a reader whose rows may be older than the gaps.
type historyGaps map[indexcmd.ObjectKey]historyGap

// recordInsertion narrows the key's gap to exclude version.
func (g historyGaps) recordInsertion(target indexcmd.ObjectKey, version model.VersionID) {
	if gap, hasGap := g[target]; hasGap && gap.older < version && version < gap.newer {
		g[target] = historyGap{older: gap.older, newer: version}
	}
}

// readNewestHistory returns the key's first row in tableHistory, or nil.
func (r *rowReader) readNewestHistory(target indexcmd.ObjectKey) *versionRow {
	prefix := tableHistory.encodeEscapedKey(target)
	end := computePrefixEnd(prefix)
	upper := end
	gap, hasGap := r.historyGaps[target]
	if hasGap {
		upper = computeSuccessor(encodeHistoryKey(target, gap.newer))
	}
	value, tombstoneCount := r.readFirst(prefix, upper)
	isBehindGap := hasGap && value == nil
	if isBehindGap {
		value, _ = r.readFirst(encodeHistoryKey(target, gap.older), end)
	}
	row := r.decodeVersion(target.Key, value, tableHistory)
	if r.historyGaps == nil || r.err != nil || (!isBehindGap && tombstoneCount < minGapTombstones) {
		return row
	}
	if len(r.historyGaps) >= maxGapCount {
		clear(r.historyGaps)
	}
	gap = historyGap{newer: model.NullVersion} // No version is that new.
	if row != nil {
		gap.older = row.Version
	}
	r.historyGaps[target] = gap
	return row
}
