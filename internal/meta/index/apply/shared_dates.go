package apply

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (k keyState) hashName() rows.ChangeHash { return rows.HashObjectName(k.bucket.Name, k.Key) }

// isDateShared returns model.Object.SharesDate for an object that is about to become the current one of key.
func (t *Transaction) isDateShared(key keyState, object *model.Object) bool {
	date := object.ModifiedAt / millisecondsPerSecond
	switch {
	case t.Format < model.Format4 || object.IsDeleteMarker:
		return false
	case key.current != nil && hasSameDate(&key.current.Object, object):
		return true
	}
	if date > t.MaxHiddenDate {
		return false
	}
	hash := key.hashName()
	return t.readHiddenDateFrom(hash, date).MatchesKey(hash, date)
}

// readHiddenDateFrom is ReadHiddenDate, but returns the zero value for a row without a date from minDate on. One
// delete of a new object raises MaxHiddenDate, and each write of that second would otherwise search every level.
func (t *Transaction) readHiddenDateFrom(hash rows.ChangeHash, minDate int64) rows.HiddenDate {
	if t.hiddenDateBounds[hash.GetSlot()] < minDate {
		return rows.HiddenDate{}
	}
	return t.ReadHiddenDate(hash)
}

// findLaterHiddenDate returns model.Object.HiddenDate for an object that is about to become the current one of key.
func (t *Transaction) findLaterHiddenDate(key keyState, object *model.Object) int64 {
	date, hiddenDate := max(object.ModifiedAt, object.PromotedAt)/millisecondsPerSecond, int64(0)
	if t.Format >= model.Format5 && key.current != nil {
		hiddenDate = t.getHighestDate(&key.current.Object) // It is later only if it precedes a model.ClockReset.
	}
	if t.Format >= model.Format4 && date < t.MaxHiddenDate {
		hash := key.hashName()
		hiddenDate = max(hiddenDate, t.readHiddenDateFrom(hash, date).GetDate(hash))
	}
	if hiddenDate > date {
		return hiddenDate
	}
	return 0
}

// getHighestDate returns the highest date that a client can have seen under the key of a current object.
func (t *Transaction) getHighestDate(object *model.Object) int64 {
	if t.Format < model.Format5 {
		return object.ModifiedAt / millisecondsPerSecond
	}
	return max(object.ModifiedAt/millisecondsPerSecond, object.HiddenDate)
}

func hasSameDate(first, second *model.Object) bool {
	return first.ModifiedAt/millisecondsPerSecond == second.ModifiedAt/millisecondsPerSecond
}

// markSharedDate sets SharesDate in the newest noncurrent object of target up to maxVersion, if that has the date of
// added. It may become current again after added has been removed.
func (t *Transaction) markSharedDate(target indexcmd.ObjectKey, maxVersion model.VersionID, added *model.Object) {
	var older *rows.Version
	end := rows.ComputePrefixEnd(rows.TableHistory.EncodeEscapedKey(target))
	for _, value := range t.ScanRange(rows.EncodeHistoryKey(target, maxVersion), end) {
		t.batch.work++
		older = t.DecodeVersion(target.Key, value, rows.TableHistory)
		if !older.IsDeleteMarker || !hasSameDate(&older.Object, added) {
			break
		}
	}
	t.chargeVersion(older)
	if older != nil && !older.IsDeleteMarker && !older.SharesDate && hasSameDate(&older.Object, added) {
		older.SharesDate = true
		t.setRow(rows.EncodeHistoryKey(target, older.Version), older.Encode())
	}
}

// recordHiddenDate precedes a delete of the current object of key, if it has one.
func (t *Transaction) recordHiddenDate(key keyState) {
	if t.Format < model.Format4 || key.current == nil {
		return
	}
	date, minDate := t.getHighestDate(&key.current.Object), t.Time/millisecondsPerSecond
	if t.Format < model.Format5 {
		minDate = t.selectTimestamp(0) / millisecondsPerSecond
	}
	if t.Format >= model.Format6 {
		t.MaxDeletedDate = max(t.MaxDeletedDate, date)
	}
	if date < minDate {
		return
	}
	hash := key.hashName()
	if row := t.ReadHiddenDate(hash); row.GetDate(hash) < date {
		t.setRow(rows.EncodeHiddenDateKey(hash), row.EncodeWithKey(hash, date, minDate))
		t.MaxHiddenDate = max(t.MaxHiddenDate, date)
		t.hiddenDateBounds[hash.GetSlot()] = max(date, row.GetHighestDate())
	}
}

// recordForwardStep maintains Header.LargestStep. No object has a date within that step.
func (t *Transaction) recordForwardStep(formerTime int64) {
	largest := t.LargestStep[1] - t.LargestStep[0]
	if t.LargestStep[0] == 0 {
		largest = 0 // The step to the first time of a new cluster would outweigh every other.
	}
	if t.Format >= model.Format6 && t.Time-formerTime > max(largest, model.ClockTolerance.Milliseconds()) {
		t.LargestStep = [2]int64{formerTime, t.Time}
	}
}

// recordDeletedDates follows a backward step. The range omits the forward step that it corrects, so that an error
// of a year does not make a year of dates ambiguous.
func (t *Transaction) recordDeletedDates() {
	now := t.Time / millisecondsPerSecond
	dates := model.DeletedDates{ResetAt: now, First: now, Last: t.MaxDeletedDate}
	if t.LargestStep[0] <= t.Time {
		dates.First = max(now, t.LargestStep[1]/millisecondsPerSecond)
	}
	if former := t.DeletedDates; dates.Last >= dates.First {
		if t.DeletedDates = dates; former.Last >= now {
			t.DeletedDates = model.DeletedDates{
				ResetAt: min(former.ResetAt, now), First: min(former.First, dates.First),
				Last: max(former.Last, dates.Last),
			}
		}
	}
	t.MaxDeletedDate, t.LargestStep = 0, [2]int64{}
}
