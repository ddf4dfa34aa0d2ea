package diskqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImmediateOperationOvertakesTheWaitingWrites(t *testing.T) {
	scheduler := NewScheduler()
	startedCount, isStarted := 0, false
	for range 2 * maxActiveOperations {
		scheduler.SubmitOperation(0,
			&Operation{Class: Commit, Kind: Write, Bytes: MaxRunBytes, OnDispatch: func(error) { startedCount++ }})
	}
	scheduler.SubmitOperation(0,
		&Operation{Class: Commit, Kind: Sync, IsImmediate: true, OnDispatch: func(error) { isStarted = true }})
	require.True(t, isStarted)
	require.LessOrEqual(t, startedCount, maxActiveOperations)
}
