package deletionproof

import (
	"testing"
	"time"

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

func TestGenerationFromTheFutureFailsTheCheck(t *testing.T) {
	log := []indexquery.GenerationEnd{{Generation: 10, Time: 60_000}}
	require.NoError(t, checkGenerationTimes(log, time.UnixMilli(60_000)))
	require.ErrorContains(t, checkGenerationTimes(log, time.UnixMilli(0)), "correct the clocks")
}

func TestVersionIsHeldFromTheTimeOfItsSuccessor(t *testing.T) {
	history := indexread.KeyHistory{
		{Version: 3, ModifiedAt: 30, IsDeleteMarker: true, Origin: model.VersionOrigin{IsKnown: true, Predecessor: 2}},
		{Version: 2, ModifiedAt: 20, Origin: model.VersionOrigin{IsKnown: true, Predecessor: 1}},
		{Version: 1, ModifiedAt: 10},
	}
	for before, expected := range map[int64]int{15: 0, 25: 1, 35: 3} {
		require.Equal(t, expected, countHeldVersions(history, before, false), "before=%d", before)
	}
}

func TestVersionIsHeldFromTheWriteOfAMarkerWithAFutureDate(t *testing.T) {
	origin := model.VersionOrigin{IsKnown: true, Predecessor: 1, TimeOffset: 580}
	history := indexread.KeyHistory{
		{Version: 2, ModifiedAt: 600, IsDeleteMarker: true, Origin: origin}, {Version: 1, ModifiedAt: 600},
	}
	indexread.ApplyWriteTimes([]indexread.KeyHistory{history})
	require.Equal(t, 2, countHeldVersions(history, 25, false))
	require.Zero(t, countHeldVersions(history, 15, false))
}

func TestVersionIsHeldAlthoughItsMarkerHasADateThatAClockResetTookBack(t *testing.T) {
	origin := model.VersionOrigin{IsKnown: true, Predecessor: 1}
	history := indexread.KeyHistory{
		{Version: 2, ModifiedAt: 1020, IsDeleteMarker: true, Origin: origin},
		{Version: 1, ModifiedAt: 10},
	}
	resets := []model.ClockReset{{LastID: 2, FormerTime: 1030, Time: 30}}
	indexread.ApplyClockResets([]indexread.KeyHistory{history}, resets)
	require.Equal(t, 2, countHeldVersions(history, 25, false))
	require.Zero(t, countHeldVersions(history, 15, false))
}

func TestVersionIsHeldFromItsOwnTimeIfItsSuccessorMayBeGone(t *testing.T) {
	for name, origin := range map[string]model.VersionOrigin{
		"removed delete marker": {IsKnown: true},
		"removed object":        {IsKnown: true, Predecessor: 2},
		"earlier format":        {},
	} {
		history := indexread.KeyHistory{{Version: 3, ModifiedAt: 30, Origin: origin}, {Version: 1, ModifiedAt: 10}}
		require.Equal(t, 1, countHeldVersions(history, 25, false), name)
		require.Zero(t, countHeldVersions(history, 5, false), name)
	}
}
