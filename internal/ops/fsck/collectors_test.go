package fsck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
)

func TestCopyIsAnOrphanOnlyOnceCollectionHasPassedItOrStalled(t *testing.T) {
	const deletionPollCount = 3
	lateDeletions := wire.CollectionProgress{SweptFloor: testFloor, DeletionCursor: oldGeneration}
	lateSweep := wire.CollectionProgress{SweptFloor: oldGeneration, DeletionCursor: testGeneration}
	current := wire.CollectionProgress{SweptFloor: testFloor, DeletionCursor: testGeneration}
	unscanned := current
	unscanned.HasUnscannedPartitions = true
	for name, testCase := range map[string]struct {
		progress            wire.CollectionProgress
		readsPerPoll        uint64
		expectedOrphanCount int64
	}{
		"deletion log behind":   {lateDeletions, 1, 0},
		"sweep behind":          {lateSweep, 1, 0},
		"partition not scanned": {unscanned, 1, 0},
		"disabled":              {lateDeletions, 1, 1},
		"stalled":               {lateDeletions, 0, 1},
		"passed":                {current, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startFakeCluster(t)
			id, progress, pollCount := c.addCopies(oldGeneration, 1), testCase.progress, 0
			progress.IsEnabled = name != "disabled"
			c.getCollectionProgress = func() wire.CollectionProgress {
				if pollCount++; pollCount == deletionPollCount {
					c.removeCopies(id, 1)
				}
				progress.ReadCount += testCase.readsPerPoll
				return progress
			}
			report, err := Run(t.Context(), c, Options{CollectionTimeout: time.Nanosecond})
			require.NoError(t, err)
			require.Equal(t, testCase.expectedOrphanCount, report.Orphans)
		})
	}
}
