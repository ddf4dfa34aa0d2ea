package undo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// The last restore has the lineage 1000, because its member's clock was slow.
func TestLostPeriodReachesFromTheBackupToTheEndOfItsRestore(t *testing.T) {
	backup := indexquery.RestorePoint{Time: 2000, Kind: model.RestoreBackup}
	finished := model.Settings{CollectionEnabled: true, RecoveryState: model.RecoveryState{CollectionResumedAt: 9000}}
	for name, test := range map[string]struct {
		points     []indexquery.RestorePoint
		settings   model.Settings
		lost, kept []int64
	}{
		"finished":   {[]indexquery.RestorePoint{backup}, finished, []int64{2000, 8999}, []int64{1999, 9000}},
		"unfinished": {[]indexquery.RestorePoint{backup}, model.Settings{}, []int64{2000, 9500}, []int64{1999}},
		"two restores": {
			[]indexquery.RestorePoint{backup, {Time: 5000, Kind: model.RestoreBackup, PreviousFinishedAt: 3000}},
			finished, []int64{2500, 5000}, []int64{1500, 3500, 9500},
		},
		"fork": {
			[]indexquery.RestorePoint{{Time: 5000, ForkTime: 2000}}, finished, []int64{2500}, []int64{1500},
		},
		"fork without a time": {[]indexquery.RestorePoint{{Time: 5000}}, finished, []int64{1500}, []int64{9500}},
		"before format 4": {
			[]indexquery.RestorePoint{backup},
			model.Settings{
				CollectionEnabled: true, RecoveryState: model.RecoveryState{RestoreEndedAt: 8000},
				ErasureState: model.ErasureState{Format4UpgradedAt: 8000},
			},
			[]int64{7999}, []int64{1500, 8000},
		},
	} {
		for _, targetTime := range test.lost {
			require.Greater(t, findLostPeriodEnd(test.points, &test.settings, 1000, targetTime), targetTime, name)
		}
		for _, targetTime := range test.kept {
			require.Zero(t, findLostPeriodEnd(test.points, &test.settings, 1000, targetTime), name)
		}
	}
}
