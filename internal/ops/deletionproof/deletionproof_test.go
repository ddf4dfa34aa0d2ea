package deletionproof

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

func TestFindPurgedGeneration(t *testing.T) {
	// The clock steps back in generation 12.
	log := []indexquery.GenerationEnd{
		{Generation: 10, Time: 100},
		{Generation: 11, Time: 250},
		{Generation: 12, Time: 200},
		{Generation: 13, Time: 300},
		{Generation: 14, Time: 400, PurgedBelow: 14},
	}
	for before, expected := range map[int64]model.Generation{1: 10, 100: 10, 101: 11, 220: 13, 301: 0, 401: 0} {
		generation, isPurged := findPurgedGeneration(log, before)
		require.Equal(t, expected != 0, isPurged, "before=%d", before)
		require.True(t, !isPurged || generation == expected, "before=%d gives generation %d", before, generation)
	}
	_, isPurged := findPurgedGeneration(nil, 1)
	require.False(t, isPurged)
}

func TestVersionIsHeldFromTheTimeOfItsSuccessor(t *testing.T) {
	history := indexread.KeyHistory{{ModifiedAt: 30, IsDeleteMarker: true}, {ModifiedAt: 20}, {ModifiedAt: 10}}
	for before, expected := range map[int64]int{15: 0, 25: 1, 35: 3} {
		require.Equal(t, expected, countHeldVersions(history, before, false), "before=%d", before)
	}
}
