package undo

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func checkTimeIsLost(t *testing.T, index Index, targetTime int64) error {
	u := undoer{Options: Options{Time: time.UnixMilli(targetTime)}, index: index, bucket: &model.Bucket{}}
	restoredAt, err := u.readRestoreTime(t.Context())
	require.NoError(t, err)
	if restoredAt.IsZero() {
		return fmt.Errorf("the undo trusts the history at targetTime=%d, whose deletes are lost", targetTime)
	}
	return nil
}

// The backup is from 2000, the member's slow clock read 1000, and the restore was finished at 3000.
func TestUndoIgnoresASlowClockAtARestoreBeforeFormat4(t *testing.T) {
	index := restoredIndex{
		points:   []indexquery.RestorePoint{{Time: 2000}},
		settings: model.Settings{CollectionEnabled: true, CollectionResumedAt: 3000, RestoreEndedAt: 3000},
	}
	require.NoError(t, checkTimeIsLost(t, index, 2500))
	index.settings.Format4UpgradedAt, index.settings.RestoreEndedAt = 8000, 8000
	require.NoError(t, checkTimeIsLost(t, index, 2500))
}

// The log forked at 2000, and the last write of the kept branch is from 5000.
func TestForkWithoutARecordedTimeMayPrecedeTheLastWrite(t *testing.T) {
	index := restoredIndex{
		points:   []indexquery.RestorePoint{{Time: 5000, ForkTime: 2000}},
		settings: model.Settings{CollectionEnabled: true, CollectionResumedAt: 9000},
	}
	require.NoError(t, checkTimeIsLost(t, index, 2500))
	index.points[0].ForkTime = 0
	require.NoError(t, checkTimeIsLost(t, index, 2500))
}

func TestAssumptionOfNoLostChangesCoversOnlyTheUnrecordedPeriods(t *testing.T) {
	index := restoredIndex{
		points:   []indexquery.RestorePoint{{Time: 600}},
		settings: model.Settings{CollectionEnabled: true, Format4UpgradedAt: 8000, RestoreEndedAt: 8000},
	}
	for targetTime, isLost := range map[int64]bool{550: false, 700: true, 2500: false} {
		require.NoError(t, checkTimeIsLost(t, index, targetTime))
		u := undoer{Options: Options{Time: time.UnixMilli(targetTime), AssumesNoLostChanges: true}, index: index}
		restoredAt, err := u.readRestoreTime(t.Context())
		require.NoError(t, err)
		require.Equal(t, isLost, !restoredAt.IsZero(), "targetTime=%d", targetTime)
	}
	require.Error(t, checkTimeIsLost(t, index, 8000), "the upgrade followed the restore")
}

func TestAssumptionOfNoLostChangesKeepsTheBoundsOfARestoreOfUnknownKind(t *testing.T) {
	backup := []indexquery.RestorePoint{{Time: 2000}}
	for name, index := range map[string]Index{
		"unfinished": restoredIndex{points: backup},
		"slow clock": slowRestoreIndex{settings: model.Settings{CollectionResumedAt: 3000, RestoreEndedAt: 4000}},
		"earlier": restoredIndex{
			points:   []indexquery.RestorePoint{{Time: 2000}, {Time: 5000, PreviousFinishedAt: 3000}},
			settings: model.Settings{CollectionEnabled: true, CollectionResumedAt: 9000},
		},
	} {
		for targetTime, isLost := range map[int64]bool{1500: false, 2500: true, 9500: name == "unfinished"} {
			u := undoer{Options: Options{Time: time.UnixMilli(targetTime), AssumesNoLostChanges: true}, index: index}
			restoredAt, err := u.readRestoreTime(t.Context())
			require.NoError(t, err)
			require.Equal(t, isLost, !restoredAt.IsZero(), "%s, targetTime=%d", name, targetTime)
		}
	}
}
