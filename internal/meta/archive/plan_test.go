package archive

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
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

func TestStampsSelectThePrefixAcrossAResetOfTheClock(t *testing.T) {
	// The clock is far ahead until entry 3 resets it. Entry 4 was stamped before that, and entry 6 has no proposal.
	stamps := []*indexcmd.Stamp{
		{Time: 100}, {Time: 9000}, {Time: 9001}, {Time: 9002}, {Time: 200, ResetIndex: 3}, nil,
		{Time: 201, ResetIndex: 3},
	}
	for _, test := range []struct{ until, resetIndex, expectedLateIndex int }{
		{100, 0, 2}, {199, 3, 5}, {200, 3, 7}, {201, 3, 0},
	} {
		finder := cutFinder{until: time.UnixMilli(int64(test.until)), clockResetIndex: model.LogIndex(test.resetIndex)}
		for position, stamp := range stamps {
			entry := model.LogEntry{ID: model.EntryID{Index: uint64(position + 1)}}
			if stamp != nil {
				entry.Proposal = codec.Marshal(indexcmd.Batch{Time: 1e12, Stamp: stamp})
			}
			if finder.visitEntry(entry, time.Time{}) {
				break
			}
		}
		require.EqualValues(t, test.expectedLateIndex, finder.firstLateIndex, "until %d", test.until)
	}
}

// Below model.Format5, a leader gives every entry a stamp without a time.
func TestClocksOfFormat4SelectThePrefixDuringAnUpgrade(t *testing.T) {
	finder := cutFinder{until: time.UnixMilli(2500)}
	for index, stamp := range []indexcmd.Stamp{{}, {}, {}, {}, {Time: 5000, ResetIndex: 4}} {
		now := int64(index+1) * 1000
		advance := &indexcmd.Maintenance{AdvanceClock: &indexcmd.AdvanceClock{WallTime: now}}
		batch := codec.Marshal(indexcmd.Batch{Time: now, Commands: []indexcmd.Command{{Maintenance: advance}}})
		entry := model.LogEntry{ID: model.EntryID{Index: uint64(index + 1)}, Proposal: indexcmd.AddStamp(batch, stamp)}
		if finder.visitEntry(entry, time.UnixMilli(now)) {
			break
		}
	}
	require.EqualValues(t, 3, finder.firstLateIndex)
}
