package undo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestVersionWithOnlyReturnedTagsIsNotFromAnUndo(t *testing.T) {
	var u undoer
	u.prefix.Time = 100
	require.False(t, u.hasAddedVersion(model.VersionOrigin{UndoTarget: 100}, 50))
	require.True(t, u.hasAddedVersion(model.VersionOrigin{UndoTarget: 100}, 150))
	require.False(t, u.hasAddedVersion(model.VersionOrigin{UndoTarget: 90}, 150))
}

func TestReversalKeepsACopyOfAVersionThatAnUndoHasAdded(t *testing.T) {
	t.Parallel()
	for _, hasOlderVersion := range []bool{false, true} {
		x := newTestIndex(t, model.NewestFormat, model.VersioningEnabled)
		if hasOlderVersion {
			x.putObject("copy")
		}
		target := x.now
		copied := model.Object{Key: "copy", Origin: model.VersionOrigin{IsKnown: true, UndoTarget: target.UnixMilli()}}
		copied.MD5[15] = 1
		x.commit(indexcmd.Command{PutObject: &indexcmd.PutObject{Bucket: x.bucket.ID, Object: copied}})
		expected, _ := x.readState("copy")

		_, report := x.runUndo(Options{Time: target})
		x.runUndo(Options{Time: report.ReversalTime})
		state, _ := x.readState("copy")
		require.Equal(t, expected, state, "hasOlderVersion=%t", hasOlderVersion)
	}
}
