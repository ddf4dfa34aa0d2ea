package undo

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// slowRestoreIndex has a lineage whose time precedes that of its backup.
type slowRestoreIndex struct {
	Index
	settings model.Settings
	versions []indexquery.ListedObject
}

func (i slowRestoreIndex) QueryAll(
	context.Context, []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	i.settings.CollectionEnabled = true
	return []indexquery.QueryResult{{
		Restores: &indexquery.RestoreHistory{Points: []indexquery.RestorePoint{{Time: 2000}}},
		Settings: &i.settings, Objects: &indexquery.ObjectPage{Objects: i.versions},
	}}, indexquery.State{Lineage: 1000}, nil
}

func TestRestoreTimeIgnoresASlowClockOfTheRestoringMember(t *testing.T) {
	index := slowRestoreIndex{settings: model.Settings{CollectionResumedAt: 3000, RestoreEndedAt: 4000}}
	index.settings.RestoreKind = model.RestoreBackup
	for targetTime, isLost := range map[int64]bool{1500: false, 2500: true, 3500: false} {
		u := undoer{Options: Options{Time: time.UnixMilli(targetTime)}, index: index}
		restoredAt, err := u.readRestoreTime(t.Context())
		require.NoError(t, err)
		require.Equal(t, isLost, !restoredAt.IsZero(), "targetTime=%d", targetTime)
	}
}

func TestUpgradeIsNotTakenForTheEndOfAnEarlierRestore(t *testing.T) {
	settings := model.Settings{RestoreEndedAt: 8000, Format4UpgradedAt: 8000, CollectionResumedAt: 9000}
	index := slowRestoreIndex{settings: settings, versions: []indexquery.ListedObject{{Version: 1, ModifiedAt: 6000}}}
	u := undoer{Options: Options{Time: time.UnixMilli(7000)}, index: index, bucket: &model.Bucket{}}
	restoredAt, err := u.readRestoreTime(t.Context())
	require.NoError(t, err)
	require.Zero(t, restoredAt)
}

// restoredIndex has a last restore whose lineage is 1000.
type restoredIndex struct {
	Index
	points   []indexquery.RestorePoint
	settings model.Settings
}

func (i restoredIndex) QueryAll(
	context.Context, []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	return []indexquery.QueryResult{{
		Restores: &indexquery.RestoreHistory{Points: i.points}, Settings: &i.settings,
		Objects: &indexquery.ObjectPage{Objects: []indexquery.ListedObject{{Key: "from the backup", ModifiedAt: 500}}},
	}}, indexquery.State{Lineage: 1000, Format: model.Format4}, nil
}

func TestRestoreTimeCoversEveryLostPeriod(t *testing.T) {
	backup := []indexquery.RestorePoint{{Time: 2000}}
	finished := model.Settings{CollectionEnabled: true, CollectionResumedAt: 9000}
	for name, index := range map[string]restoredIndex{
		"unfinished": {points: backup},
		"closed": {points: backup, settings: model.Settings{
			CollectionEnabled: true, CollectionResumedAt: 9000, IsClosed: true, RestoreEndedAt: 500,
		}},
		"earlier": {
			points: []indexquery.RestorePoint{{Time: 2000}, {Time: 5000, PreviousFinishedAt: 3000}}, settings: finished,
		},
		"fork": {points: []indexquery.RestorePoint{{Time: 5000, ForkTime: 2000}}, settings: finished},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "fork" {
				index.points[0].Kind, index.settings.RestoreKind = model.RestoreBackup, model.RestoreBackup
			}
			for targetTime, isLost := range map[int64]bool{1500: false, 2500: true, 9500: name == "unfinished"} {
				u := undoer{Options: Options{Time: time.UnixMilli(targetTime)}, index: index}
				restoredAt, err := u.readRestoreTime(t.Context())
				require.NoError(t, err)
				require.Equal(t, isLost, !restoredAt.IsZero(), "targetTime=%d", targetTime)
			}
		})
	}
}
