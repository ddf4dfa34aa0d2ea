package archive

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestOneWrongClockDoesNotMoveTheCut(t *testing.T) {
	for name, test := range map[string]struct{ leaderError, followerError, wrongSeconds int }{
		"one fast reading":     {leaderError: 3_600_000, wrongSeconds: 1},
		"fast leader past cut": {leaderError: 3_600_000, wrongSeconds: 7},
		"slow follower":        {followerError: -3_600_000, wrongSeconds: 7},
		"fast follower":        {followerError: 3_600_000, wrongSeconds: 7},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 7)
			f.runSeconds(2)
			f.leaderClockError, f.followerClockError = test.leaderError, test.followerError
			f.runSeconds(test.wrongSeconds)
			f.leaderClockError, f.followerClockError = 0, 0
			f.runSeconds(8 - test.wrongSeconds)
			restored, err := f.restoreIndex(f.directory, getTestTime(6200))
			require.NoError(t, err)
			// Entry 12 is the last bucket before that time, and entry 13 only advances the clock.
			require.Contains(t, []model.LogIndex{12, 13}, restored)
		})
	}
}

func TestRefusalForDamageBesideACheckpointNamesWhatCanBeRestored(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(4)
	f.addCheckpoint()
	f.runSeconds(1)
	damageFirstFrame := func(segmentStart uint64) {
		require.NoError(t, os.Truncate(joinNumberedPath(f.writer.directory, segmentPrefix, segmentStart), 10))
	}
	damageFirstFrame(8)
	checkpointDirectory := joinNumberedPath(f.writer.directory, checkpointPrefix, 9)
	f.requireRefusal(checkpointDirectory+" can be restored as a single backup", time.Time{})
	restored, err := f.restoreIndex(checkpointDirectory, time.Time{})
	require.NoError(t, err)
	require.EqualValues(t, 9, restored)
	f.requireRefusal("--until "+formatTime(getTestTime(2000))+" avoids it", time.Time{})
	f.requireRestoredIndex(5, getTestTime(2000))

	damageFirstFrame(2)
	f.requireRefusal("no time for --until precedes the damage", time.Time{})
}
