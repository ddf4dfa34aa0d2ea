package rows

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	// MinGapTombstones is the fewest tombstones for which a gap is remembered.
	MinGapTombstones = 32
	maxGapCount      = 1 << 14
)

// historyGap says that TableHistory has no version of a key above older and below newer.
//
// Deleting a key's versions newest first leaves tombstones in front of the rest, and each deletion
// looks for the newest one that remains. Skipping the gap makes that linear and not quadratic. Gaps
// are only in memory and change no result, so members may remember different ones.
type historyGap struct{ older, newer model.VersionID }

// HistoryGaps is nil for a reader whose rows may be older than the gaps.
type HistoryGaps map[indexcmd.ObjectKey]historyGap

// RecordInsertion narrows the key's gap to exclude version.
func (g HistoryGaps) RecordInsertion(target indexcmd.ObjectKey, version model.VersionID) {
	if gap, hasGap := g[target]; hasGap && gap.older < version && version < gap.newer {
		g[target] = historyGap{older: gap.older, newer: version}
	}
}

// readNewestHistory returns the key's first row in TableHistory, or nil.
func (r *Reader) readNewestHistory(target indexcmd.ObjectKey) *Version {
	prefix := TableHistory.EncodeEscapedKey(target)
	end := ComputePrefixEnd(prefix)
	upper := end
	gap, hasGap := r.HistoryGaps[target]
	if hasGap {
		upper = ComputeSuccessor(EncodeHistoryKey(target, gap.newer))
	}
	value, tombstoneCount := r.ReadFirst(prefix, upper)
	isBehindGap := hasGap && value == nil
	if isBehindGap {
		value, _ = r.ReadFirst(EncodeHistoryKey(target, gap.older), end)
	}
	row := r.DecodeVersion(target.Key, value, TableHistory)
	if r.HistoryGaps == nil || r.err != nil || (!isBehindGap && tombstoneCount < MinGapTombstones) {
		return row
	}
	if len(r.HistoryGaps) >= maxGapCount {
		clear(r.HistoryGaps)
	}
	gap = historyGap{newer: model.NullVersion} // No version is that new.
	if row != nil {
		gap.older = row.Version
	}
	r.HistoryGaps[target] = gap
	return row
}
