package query

import (
	"cmp"
	"strings"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// changeBytesPerPage ends a page of changes, whether or not its query has selected them.
const changeBytesPerPage = 256 << 10

func (v *View) readChanges(query *change.Query) (*change.Page, error) {
	if query.Log != change.LogDestructions || v.Format < model.Format5 {
		return nil, model.Errorf(model.CodeInvalidRequest, "format %d has no change log %d", v.Format, query.Log)
	}
	page := &change.Page{End: v.Position.Index, Horizon: v.ChangeLogs[query.Log].Horizon}
	byteCount := 0
	for key, value := range v.ScanChanges(max(query.After, page.Horizon.Index)) {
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

// findOldestChange returns a time that no recorded change and no stored event precedes, or zero if there is none.
func (v *View) findOldestChange() (oldest int64) {
	observe := func(index model.LogIndex, time int64) {
		time = v.LimitByClockResets(index, time)
		oldest = min(cmp.Or(oldest, time), time)
	}
	if row := v.FindChangeRow(v.ChangeLogs[change.LogDestructions].Horizon.Index); row != nil {
		observe(row.Index, row.Time)
	}
	for _, queue := range v.EventQueues {
		if events := v.ReadEvents(queue.ID, queue.TrimmedHead, 1); len(events) > 0 {
			observe(events[0].Entry.Index, events[0].Entry.Time)
		}
	}
	return oldest
}

// LimitByClockResets returns the cluster time of the log entry at index, or less if the clock was set back since.
func (v *View) LimitByClockResets(index model.LogIndex, time int64) int64 {
	for _, reset := range v.ClockResets {
		if reset.Index >= index {
			time = min(time, reset.Time)
		}
	}
	return time
}
