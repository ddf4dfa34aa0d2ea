package metaclient

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// The gateway knows log index 10 at the start of the silence, and 50 when the request arrives.
func TestOnlyAChangeDuringTheSilenceCausesAProbe(t *testing.T) {
	for name, test := range map[string]struct {
		changedIndex       model.LogIndex
		probeErr           error
		expectedProbeCount int
	}{
		"earlier change": {changedIndex: 10},
		"open socket":    {changedIndex: 30, expectedProbeCount: 1},
		"closed socket":  {changedIndex: 30, expectedProbeCount: 1, probeErr: errors.New("reset")},
	} {
		t.Run(name, func(t *testing.T) {
			group := &fakeGroup{}
			group.onCommit = func(_ context.Context, _ string, encoded []byte) (indexcmd.BatchResult, error) {
				result := indexcmd.CommandResult{Version: 5}
				index, hasOwn := decodeBatch(t, encoded).DelayedKnownIndexes[0]
				if hasOwn && index < test.changedIndex {
					result = indexcmd.CommandResult{Error: model.Errorf(model.CodeConflict, "the key changed")}
				}
				return newBatchResult(result), nil
			}
			client, probeCount := startFakeGroup(t, group), 0
			_, err := client.RefreshState(t.Context())
			require.NoError(t, err)
			silence := &Silence{Start: time.Now().Add(-MaxUndetectedDelay)}
			silence.Probe = func(context.Context) (time.Duration, error) {
				probeCount++
				return 0, test.probeErr
			}
			time.Sleep(2 * historyResolution)
			client.ObserveState(group.updateState(func(s *indexquery.State) { s.Index = 50 }))
			requester := &fakeRequester{checkConnected: func() error { return nil }, timing: newTiming(time.Now())}
			requester.timing.Silence = silence
			result, err := client.CommitFor(t.Context(), requester, newDeleteProposal("a").command)
			require.Equal(t, test.expectedProbeCount, probeCount)
			if test.probeErr != nil {
				require.ErrorContains(t, err, "dropped before its commit: reset")
				return
			}
			require.NoError(t, err)
			require.EqualValues(t, 5, result.Version)
		})
	}
}

// The request ended an hour ago, and its key has changed since.
func TestOnlyTheRoundTripOfAProbeExtendsTheDeadline(t *testing.T) {
	for roundTrip, isCommitted := range map[time.Duration]bool{time.Minute: false, 2 * time.Hour: true} {
		group := &fakeGroup{}
		group.onCommit = func(_ context.Context, _ string, encoded []byte) (indexcmd.BatchResult, error) {
			if _, isDelayed := decodeBatch(t, encoded).DelayedKnownIndexes[0]; isDelayed {
				conflict := model.Errorf(model.CodeConflict, "the key changed")
				return newBatchResult(indexcmd.CommandResult{Error: conflict}), nil
			}
			return newBatchResult(indexcmd.CommandResult{}), nil
		}
		client, endedAt := startFakeGroup(t, group), time.Now().Add(-time.Hour)
		requester := &fakeRequester{checkConnected: func() error { return nil }, timing: newTiming(endedAt)}
		requester.timing.Silence = &Silence{
			Start: endedAt.Add(-time.Second),
			Probe: func(context.Context) (time.Duration, error) { return roundTrip, nil },
		}
		_, err := client.CommitFor(t.Context(), requester, newDeleteProposal("a").command)
		require.Equal(t, isCommitted, err == nil, "round trip %v: %v", roundTrip, err)
	}
}
