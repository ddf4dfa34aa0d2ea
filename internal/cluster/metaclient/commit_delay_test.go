package metaclient

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

var testOrigin = time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)

func getTestTime(milliseconds int) time.Time {
	return testOrigin.Add(time.Duration(milliseconds) * time.Millisecond)
}

func newTiming(start time.Time) RequestTiming {
	return RequestTiming{ArrivedAt: start, DelayStart: start}
}

func newTimedProposal(arrivalMilliseconds, delayStartMilliseconds int) *Proposal {
	timed := newDeleteProposal("hot")
	timed.timing = RequestTiming{
		ArrivedAt: getTestTime(arrivalMilliseconds), DelayStart: getTestTime(delayStartMilliseconds),
	}
	return timed
}

func TestIndexHistoryIsBoundedAndNeverAhead(t *testing.T) {
	const durationMilliseconds = 2 * 3600 * 1000
	var history indexHistory
	for now := 3; now <= durationMilliseconds; now += 3 {
		history.recordPosition(logPosition{1, model.LogIndex(now)}, getTestTime(now))
	}
	require.LessOrEqual(t, len(history.samples), maxHistorySamples)
	require.Equal(t, logPosition{lineage: 1}, history.findPosition(testOrigin))
	for age := 0; age < durationMilliseconds; age = 2*age + 1 {
		instant := durationMilliseconds - age
		lag := instant - int(history.findPosition(getTestTime(instant)).index)
		require.GreaterOrEqual(t, lag, 0)
		require.LessOrEqual(t, lag, int(historyResolution.Milliseconds())+3*age/historyAgeDivisor, "age %d ms", age)
	}
}

func TestBatchNeverPutsCommandBehindOneThatArrivedAfterItsDeadline(t *testing.T) {
	abandoned, later := newTimedProposal(100, 100), newTimedProposal(900, 900)
	// This request arrived at the end of a stall, whose start is all that bounds its delay.
	backdated := newTimedProposal(800, 0)
	ordered, postponed := orderByDeadline([]*Proposal{later, abandoned, backdated})
	require.Equal(t, []*Proposal{abandoned, later}, ordered)
	require.Equal(t, []*Proposal{backdated}, postponed)
}

func TestDelayedCommandSkipsOnlyWritesThatArrivedBeforeItsDeadline(t *testing.T) {
	var writes ownWrites
	recordWrite := func(arrivalMilliseconds int, knownIndex, appliedIndex model.LogIndex) {
		written := newTimedProposal(arrivalMilliseconds, arrivalMilliseconds)
		written.knownIndex = knownIndex
		writes.recordBatch([]*Proposal{written}, make([]indexcmd.CommandResult, 1), logPosition{1, appliedIndex})
	}
	findIndex := func(known logPosition) model.LogIndex {
		return writes.skipEarlierRequests(newTimedProposal(0, 0), known).index
	}
	recordWrite(10, 10, 20)
	recordWrite(200, 20, 30)
	require.EqualValues(t, 30, findIndex(logPosition{1, 10}))
	require.EqualValues(t, 9, findIndex(logPosition{1, 9}), "another gateway may have written at index 10")
	require.EqualValues(t, 10, findIndex(logPosition{2, 10}), "the lineage differs")
	recordWrite(251, 30, 40)
	require.EqualValues(t, 10, findIndex(logPosition{1, 10}), "the last write may come from the same client")
}

func TestDelayedCommandCarriesOldIndexAndItsConflictIsFinal(t *testing.T) {
	group := &fakeGroup{}
	batches := make(chan indexcmd.Batch, 8)
	group.onCommit = func(_ context.Context, _ string, encoded []byte) (indexcmd.BatchResult, error) {
		batches <- decodeBatch(t, encoded)
		return newBatchResult(indexcmd.CommandResult{Error: model.Errorf(model.CodeConflict, "changed")}), nil
	}
	client := startFakeGroup(t, group)
	_, err := client.RefreshState(t.Context())
	require.NoError(t, err)
	start := time.Now().Add(-MaxUndetectedDelay)
	requester := &fakeRequester{checkConnected: func() error { return nil }, timing: newTiming(start)}
	client.ObserveState(group.updateState(func(s *indexquery.State) { s.Index = 50 }))

	_, err = client.CommitFor(t.Context(), requester, newDeleteProposal("a").command)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	require.Len(t, batches, 1)
	require.Equal(t, map[int]model.LogIndex{0: 10}, (<-batches).DelayedKnownIndexes)

	client.ObserveState(group.updateState(func(s *indexquery.State) { s.Lineage++ }))
	_, err = client.CommitFor(t.Context(), requester, newDeleteProposal("a").command)
	require.ErrorContains(t, err, "restored")
}

func TestRaisedKnownIndexIsAccompaniedByTheIndexAtTheDeadline(t *testing.T) {
	group := &fakeGroup{}
	batches := make(chan indexcmd.Batch, 2)
	group.onCommit = func(_ context.Context, _ string, encoded []byte) (indexcmd.BatchResult, error) {
		batches <- decodeBatch(t, encoded)
		return indexcmd.BatchResult{Results: make([]indexcmd.CommandResult, 1), Index: 40}, nil
	}
	client := startFakeGroup(t, group)
	_, err := client.RefreshState(t.Context())
	require.NoError(t, err)
	start := time.Now().Add(-MaxUndetectedDelay)
	requester := &fakeRequester{checkConnected: func() error { return nil }, timing: newTiming(start)}
	client.ObserveState(group.updateState(func(s *indexquery.State) { s.Index, s.Format = 50, model.Format4 }))

	for range 2 {
		_, err = client.CommitFor(t.Context(), requester, newDeleteProposal("a").command)
		require.NoError(t, err)
	}
	first, second := <-batches, <-batches
	require.Empty(t, first.DeadlineIndexes)
	require.Equal(t, map[int]model.LogIndex{0: 40}, second.DelayedKnownIndexes)
	require.Equal(t, map[int]model.LogIndex{0: 10}, second.DeadlineIndexes)
}

func TestBatchOfLargeAttributesStaysSmall(t *testing.T) {
	attributes := model.Attributes{Headers: []model.Pair{{Name: "x-amz-meta-a", Value: strings.Repeat("a", 20<<10)}}}
	command := indexcmd.Command{PutObject: &indexcmd.PutObject{Object: model.Object{Key: "a", Attributes: attributes}}}
	queue := newCommitQueue()
	queue.add(slices.Repeat([]*Proposal{{command: command, weight: computeWeight(&command)}}, maxBatchWeight))
	batch, hasMore := queue.takeBatch()
	require.True(t, hasMore)
	require.Less(t, len(batch.proposals)*len(codec.Marshal(command)), (maxBatchWeight+8)*bytesPerWeight)
}

func TestCommandOfFullBatchIsSentAgainEvenIfDelayed(t *testing.T) {
	group := &fakeGroup{}
	group.onCommit = func(_ context.Context, _ string, encoded []byte) (indexcmd.BatchResult, error) {
		if decodeBatch(t, encoded).Sequence == 1 {
			return newBatchResult(indexcmd.CommandResult{Error: model.Errorf(model.CodeBatchFull, "full")}), nil
		}
		return newBatchResult(indexcmd.CommandResult{Version: 5}), nil
	}
	start := time.Now().Add(-time.Second)
	requester := &fakeRequester{checkConnected: func() error { return nil }, timing: newTiming(start)}
	result, err := startFakeGroup(t, group).CommitFor(t.Context(), requester, newDeleteProposal("a").command)
	require.NoError(t, err)
	require.EqualValues(t, 5, result.Version)
}

func TestDelayedCommandSkipsTheEarlierWritesOfItsConnection(t *testing.T) {
	var writes ownWrites
	recordBatch := func(knownIndex model.LogIndex, connectionIDs ...uint64) {
		var batch []*Proposal
		for _, connectionID := range connectionIDs {
			written := newTimedProposal(1000, 0)
			written.knownIndex, written.timing.ConnectionID = knownIndex, connectionID
			batch = append(batch, written)
		}
		writes.recordBatch(batch, make([]indexcmd.CommandResult, len(batch)), logPosition{1, knownIndex + 10})
	}
	findIndex := func(connectionID uint64) model.LogIndex {
		delayed := newTimedProposal(1000, 0)
		delayed.timing.ConnectionID = connectionID
		return writes.skipEarlierRequests(delayed, logPosition{1, 10}).index
	}
	recordBatch(10, 1)
	recordBatch(20, 1)
	require.EqualValues(t, 30, findIndex(1))
	require.EqualValues(t, 10, findIndex(2))
	recordBatch(30, 2)
	recordBatch(40, 1)
	require.EqualValues(t, 10, findIndex(1), "connection 2 wrote in between")

	writes = ownWrites{}
	recordBatch(10, 2, 1)
	require.EqualValues(t, 10, findIndex(1), "connection 2 wrote in the same batch")

	writes = ownWrites{}
	recordBatch(10, 0)
	require.EqualValues(t, 10, findIndex(0), "zero identifies no connection")
}

func TestPausedGatewayRefusesOnlyAConflictingWrite(t *testing.T) {
	// The client knows log index 50 at the deadline, and 70 after the pause.
	commitAfterPause := func(changedIndex model.LogIndex) error {
		group := &fakeGroup{}
		group.onCommit = func(_ context.Context, _ string, encoded []byte) (indexcmd.BatchResult, error) {
			var result indexcmd.CommandResult
			if index, isDelayed := decodeBatch(t, encoded).DelayedKnownIndexes[0]; isDelayed && index < changedIndex {
				result.Error = model.Errorf(model.CodeConflict, "the key changed")
			}
			return newBatchResult(result), nil
		}
		client := startFakeGroup(t, group)
		client.ObserveState(group.updateState(func(s *indexquery.State) { s.Index = 50 }))
		requester := &fakeRequester{checkConnected: func() error { return nil }, timing: newTiming(time.Now())}
		time.Sleep(MaxUndetectedDelay + 2*historyResolution)
		client.ObserveState(group.updateState(func(s *indexquery.State) { s.Index = 70 }))
		_, err := client.CommitFor(t.Context(), requester, newDeleteProposal("a").command)
		return err
	}
	require.NoError(t, commitAfterPause(50))
	require.ErrorContains(t, commitAfterPause(60), "would undo a newer one")
}

func TestPipelinedPartSkipsOnlyItsOwnPredecessor(t *testing.T) {
	newPartProposal := func(upload model.UploadID, number int, connectionID uint64) *Proposal {
		proposal := newTimedProposal(1000, 0)
		proposal.knownIndex, proposal.timing.ConnectionID = 10, connectionID
		proposal.command = indexcmd.Command{PutPart: &indexcmd.PutPart{
			Upload: indexcmd.UploadRef{Target: proposal.command.DeleteObject.Target, ID: upload},
			Part:   model.Part{Number: number},
		}}
		return proposal
	}
	// The first part commits at log index 20, after the deadlines of the other commands.
	var writes ownWrites
	writes.recordBatch([]*Proposal{newPartProposal(7, 1, 1)}, make([]indexcmd.CommandResult, 1), logPosition{1, 20})
	findIndex := func(delayed *Proposal) model.LogIndex {
		return writes.skipEarlierRequests(delayed, logPosition{1, 10}).index
	}
	require.EqualValues(t, 20, findIndex(newPartProposal(7, 1, 1)))
	require.EqualValues(t, 10, findIndex(newPartProposal(7, 1, 2)), "another connection")
	require.EqualValues(t, 10, findIndex(newPartProposal(7, 2, 1)), "another part")
	require.EqualValues(t, 10, findIndex(newPartProposal(8, 1, 1)), "another upload")
	deletion := newTimedProposal(1000, 0)
	deletion.timing.ConnectionID = 1
	require.EqualValues(t, 10, findIndex(deletion), "the key of the upload")
}
