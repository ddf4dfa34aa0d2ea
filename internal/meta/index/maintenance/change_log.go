package maintenance

import (
	"time"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

const (
	// maxChangeLogBytes holds about four million changes.
	maxChangeLogBytes = 256 << 20
	// maxFullIndexLogBytes applies at the reserve, where a removal must free more than it records.
	maxFullIndexLogBytes = 16 << 20
	// A log that exceeds a limit is cut by 1/trimDivisor of it, which keeps the range deletions few.
	trimDivisor = 8
)

// planChangeLog bounds the age and the size of the change log. Ages are measured by the uptime, which no clock steps.
func (p *Planner) planChangeLog(v *query.View) (steps []*indexcmd.Maintenance) {
	maxBytes := uint64(maxChangeLogBytes)
	if v.Settings.IndexFull {
		maxBytes = maxFullIndexLogBytes
	}
	// A pass of erasure counts for what was deleted before the previous pass. A record that is dropped within less than
	// one interval therefore does not delay the erasure of its key.
	if trim := planTrim(v, p.ErasureInterval*3/4, maxBytes); trim != nil {
		steps = append(steps, &indexcmd.Maintenance{TrimChanges: trim})
	}
	return steps
}

// planTrim returns nil if the log is within maxAge and maxBytes.
func planTrim(v *query.View, maxAge time.Duration, maxBytes uint64) *indexcmd.TrimChanges {
	state := v.ChangeLogs[change.LogDestructions]
	exceedsLimits := func(row *rows.ChangeRow) bool {
		return row != nil && (v.Uptime-row.Uptime > maxAge || state.WrittenBytes-row.Offset > maxBytes)
	}
	oldest := v.FindChangeRow(state.Horizon.Index)
	if !exceedsLimits(oldest) {
		return nil
	}
	maxAge, maxBytes = maxAge-maxAge/trimDivisor, maxBytes-maxBytes/trimDivisor
	// A binary search: the row at lastDropped exceeds the limits, and none after end does.
	lastDropped := oldest.Index
	for end := v.Position.Index; lastDropped < end; {
		middle := lastDropped + (end-lastDropped)/2
		if row := v.FindChangeRow(middle); exceedsLimits(row) {
			lastDropped = row.Index
		} else {
			end = middle
		}
	}
	return &indexcmd.TrimChanges{Log: change.LogDestructions, LastIndex: lastDropped}
}
