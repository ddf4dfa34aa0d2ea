package rows

import (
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

// IsRestoreUnfinished reports whether the index was restored and collection has not resumed.
func (s *State) IsRestoreUnfinished() bool {
	return s.Format >= model.Format3 && s.Settings.NeedsSalvage(s.Lineage)
}
