package undo

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

func TestKnownBugRepeatedUndoRevertsASkippedWrite(t *testing.T) {
	t.Parallel()
	x := newTestIndex(t, model.NewestFormat, model.VersioningEnabled)
	x.putObject("photo")
	options := Options{Bucket: "photos", Time: x.now, OnKey: func(string, Action) {}, OnProgress: func(*Report) {}}
	x.putObject("photo")

	var clientVersion model.VersionID
	report, err := Run(t.Context(), interceptedIndex{x, func() { clientVersion = x.putObject("photo") }}, options)
	require.NoError(t, err)
	require.EqualValues(t, 1, report.ActionCounts[ActionSkip])
	require.Equal(t, clientVersion, x.readVersions("photo")[0].Version)

	actions, _ := x.runUndo(options)
	if x.readVersions("photo")[0].Version != clientVersion {
		err = fmt.Errorf("the second run has the action %q for the key that the first has skipped", actions["photo"])
	}
	knownbug.ExpectFailure(t, err)
}

// interceptedIndex calls beforeCommit before each commit.
type interceptedIndex struct {
	*testIndex
	beforeCommit func()
}

func (x interceptedIndex) CommitAll(
	ctx context.Context, commands []indexcmd.Command,
) ([]indexcmd.CommandResult, error) {
	x.beforeCommit()
	return x.testIndex.CommitAll(ctx, commands)
}
