package apply

import (
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// isDateShared returns model.Object.SharesDate for an object that is about to become the current one of key.
func (t *Transaction) isDateShared(key keyState, object *model.Object) bool {
	date := object.ModifiedAt / millisecondsPerSecond
	switch {
	case t.Format < model.Format4 || object.IsDeleteMarker:
		return false
	case key.current != nil && key.current.ModifiedAt/millisecondsPerSecond == date:
		return true
	}
	return date <= t.MaxHiddenDate && t.ReadHiddenDate(key.ObjectKey).MatchesKey(key.ObjectKey, date)
}

// recordHiddenDate precedes a delete of the current object of key, if it has one.
func (t *Transaction) recordHiddenDate(key keyState) {
	if t.Format < model.Format4 || key.current == nil {
		return
	}
	date := key.current.ModifiedAt / millisecondsPerSecond
	if date < t.selectTimestamp(0)/millisecondsPerSecond {
		return
	}
	if row := t.ReadHiddenDate(key.ObjectKey); !row.MatchesKey(key.ObjectKey, date) {
		t.setRow(rows.EncodeHiddenDateKey(key.ObjectKey), row.EncodeWithKey(key.ObjectKey, date))
		t.MaxHiddenDate = max(t.MaxHiddenDate, date)
	}
}
