package rows

import (
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// IsFromBackup reports whether generation precedes a restore that is not finished.
//
// A blob of such a generation leaves the index without a grace period. If it was collected after the
// backup, it would keep its partition unconfirmed for that long. Otherwise downloads in progress can
// still read it, because collection is off.
func (s *State) IsFromBackup(generation model.Generation) bool {
	return s.IsRestoreUnfinished() && len(s.RestorePoints) > 0 &&
		generation <= s.RestorePoints[len(s.RestorePoints)-1].Generation
}

// HasRestoredChange answers query.
func (s *State) HasRestoredChange(reader *Reader, query *indexquery.RestoredChangeQuery) bool {
	history := indexquery.RestoreHistory{Points: s.RestorePoints}
	hash := uint64(HashChange(query.Bucket, query.Name))
	chain := history.GetChain(s.Settings.InterruptedRestoreCount)
	return slices.ContainsFunc(chain, func(point indexquery.RestorePoint) bool {
		period := uint64(point.Generation / model.GenerationsPerGrace)
		return reader.Get(TableRecentChange.EncodeNumbers(period, hash)) != nil ||
			reader.Get(TableRecentChange.EncodeNumbers(max(period, 1)-1, hash)) != nil
	})
}

// IsRestoreUnfinished reports whether the index was restored and collection has not resumed.
func (s *State) IsRestoreUnfinished() bool {
	return s.Format >= model.Format3 && s.Settings.NeedsSalvage(s.Lineage)
}
