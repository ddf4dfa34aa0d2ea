package apply

import (
	"encoding/binary"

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
	return date <= t.MaxHiddenDate && date == t.ReadHiddenDate(key.ObjectKey)
}

// recordHiddenDate precedes a delete of the current object of key, if it has one.
func (t *Transaction) recordHiddenDate(key keyState) {
	if t.Format < model.Format4 || key.current == nil {
		return
	}
	date := key.current.ModifiedAt / millisecondsPerSecond
	if date >= t.selectTimestamp(0)/millisecondsPerSecond {
		t.setRow(rows.EncodeHiddenDateKey(key.ObjectKey), binary.AppendUvarint(nil, uint64(date)))
		t.MaxHiddenDate = max(t.MaxHiddenDate, date)
	}
}
