package diskqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogAppendOvertakesTheWaitingWrites(t *testing.T) {
	scheduler := NewScheduler()
	var started []*Operation
	submit := func(operation *Operation) {
		operation.OnDispatch = func(error) { started = append(started, operation) }
		scheduler.SubmitOperation(0, operation)
	}
	for range 2 * maxActiveOperations {
		submit(&Operation{Class: Commit, Kind: Write, Bytes: MaxRunBytes})
	}
	activeCount, logAppend := len(started), &Operation{Class: Commit, Kind: Sync, IsFirstOfClass: true}
	submit(logAppend)
	for _, active := range started[:activeCount] {
		scheduler.CompleteOperation(0, active)
	}
	require.Same(t, logAppend, started[activeCount])
}
