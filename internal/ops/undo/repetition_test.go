package undo

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestRepeatedUndoKeepsTheWritesThatTheFirstHasSkipped(t *testing.T) {
	t.Parallel()
	x := newTestIndex(t, model.NewestFormat, model.VersioningEnabled)
	x.putObject("photo")
	options := Options{Bucket: "photos", Time: x.now, OnKey: func(string, Action) {}, OnProgress: func(*Report) {}}
	x.putObject("photo")

	var clientVersion model.VersionID
	report, err := Run(t.Context(), interceptedIndex{x, func() error {
		clientVersion = x.putObject("photo")
		return nil
	}}, options)
	require.NoError(t, err)
	require.EqualValues(t, 1, report.ActionCounts[ActionSkip])

	for _, options.IsDryRun = range []bool{true, false} {
		actions, _ := x.runUndo(options)
		require.Equal(t, map[string]Action{"photo": ActionSkip}, actions, "IsDryRun=%t", options.IsDryRun)
		require.Equal(t, clientVersion, x.readVersions("photo")[0].Version)
	}

	options.Time = options.Time.Add(time.Millisecond)
	actions, _ := x.runUndo(options)
	require.Equal(t, map[string]Action{"photo": ActionRevert}, actions)
}

func TestInterruptedUndoKeepsTheWritesBeforeItsRepetition(t *testing.T) {
	t.Parallel()
	x := newTestIndex(t, model.NewestFormat, model.VersioningEnabled)
	x.putObject("deleted")
	x.putObject("uploaded")
	options := Options{Bucket: "photos", Time: x.now, OnKey: func(string, Action) {}, OnProgress: func(*Report) {}}
	x.deleteObject("deleted", model.LatestVersion)
	x.deleteObject("uploaded", model.LatestVersion)

	_, err := Run(t.Context(), interceptedIndex{x, func() error { return context.Canceled }}, options)
	require.ErrorIs(t, err, context.Canceled)
	x.putObject("uploaded")

	actions, _ := x.runUndo(options)
	require.Equal(t, map[string]Action{"deleted": ActionUndelete, "uploaded": ActionSkip}, actions)
}

// interceptedIndex calls beforeCommit before each commit of a page.
type interceptedIndex struct {
	*testIndex
	beforeCommit func() error
}

func (x interceptedIndex) CommitAll(
	ctx context.Context, commands []indexcmd.Command,
) ([]indexcmd.CommandResult, error) {
	if err := x.beforeCommit(); err != nil {
		return nil, err
	}
	return x.testIndex.CommitAll(ctx, commands)
}

func TestUndoRefusesAnIndexThatCannotRecordConcurrentChanges(t *testing.T) {
	t.Parallel()
	x := newTestIndex(t, model.Format5, model.VersioningEnabled)
	_, err := Run(t.Context(), x, Options{Bucket: "photos", Time: x.now})
	require.ErrorContains(t, err, "the cluster has format 5, expected 6; finish the upgrade")
}
