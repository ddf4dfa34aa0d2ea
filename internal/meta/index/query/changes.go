package query

import (
	"strings"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// changeBytesPerPage ends a page of changes, whether or not its query has selected them.
const changeBytesPerPage = 256 << 10

func (v *View) readChanges(query *change.Query) (*change.Page, error) {
	if query.Log >= change.LogCount || v.Format < model.Format5 {
		return nil, model.Errorf(model.CodeInvalidRequest, "format %d has no change log %d", v.Format, query.Log)
	}
	page := &change.Page{End: v.Position.Index, Horizon: v.ChangeLogs[query.Log].Horizon}
	byteCount := 0
	for key, value := range v.ScanChanges(query.Log, max(query.After, page.Horizon.Index)) {
		for _, recorded := range v.DecodeChanges(key, value) {
			if (query.Bucket == 0 || query.Bucket == recorded.Bucket) && strings.HasPrefix(recorded.Key, query.Prefix) {
				page.Changes = append(page.Changes, recorded)
			}
		}
		if byteCount += len(value); byteCount >= changeBytesPerPage {
			page.End, page.IsTruncated = model.LogIndex(rows.DecodeNumber(key)), true
			break
		}
	}
	return page, nil
}

// findOldestChange returns a time that no recorded change precedes, or zero if there is none.
func (v *View) findOldestChange() (oldest int64) {
	for log := range change.LogCount {
		row := v.FindChangeRow(log, v.ChangeLogs[log].Horizon.Index)
		if row == nil {
			continue
		}
		for _, reset := range v.ClockResets {
			if reset.Index >= row.Index {
				row.Time = min(row.Time, reset.Time)
			}
		}
		if oldest == 0 || row.Time < oldest {
			oldest = row.Time
		}
	}
	return oldest
}
