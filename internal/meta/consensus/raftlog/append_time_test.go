package raftlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestAppendTimeRequiresTheSameClockAndLastEntry(t *testing.T) {
	storeVote := func(log *Log) error { return log.Append(State{Term: 2}, nil, true) }
	for name, testCase := range map[string]struct {
		changeLog func(*Log) error
		clockID   uint64
		isKnown   bool
	}{
		"same clock":    {storeVote, 1, true},
		"reboot":        {storeVote, 2, false},
		"unknown clock": {storeVote, 0, false},
		"snapshot": {func(log *Log) error {
			return log.Reset(model.NewHistory(model.EntryID{Term: 1, Index: 9}))
		}, 1, false},
		"untracked append": {func(log *Log) error {
			log.adoptClock(0)
			return log.Append(State{}, buildEntries(1, 2, 1, 1), true)
		}, 1, false},
	} {
		disk := vfs.NewMem()
		log, _ := openTestLog(t, disk)
		beforeAppend := log.adoptClock(1)
		require.NoError(t, log.Append(State{}, buildEntries(1, 1, 1, 1), true))
		afterAppend := time.Now()
		require.NoError(t, testCase.changeLog(log))
		require.NoError(t, log.Close())
		log, _ = openTestLog(t, disk)
		openedAt := time.Now()
		appendedBy := log.adoptClock(testCase.clockID)
		if testCase.isKnown {
			require.WithinRange(t, appendedBy, beforeAppend, afterAppend.Add(time.Since(openedAt)), name)
		} else {
			require.WithinRange(t, appendedBy, openedAt, time.Now(), name)
		}
		require.NoError(t, log.Close())
	}
}
