package undo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestVersionWithOnlyReturnedTagsIsNotFromAnUndo(t *testing.T) {
	var u undoer
	u.prefix.Time = 100
	require.False(t, u.hasAddedVersion(model.VersionOrigin{UndoTarget: 100}, 50))
	require.True(t, u.hasAddedVersion(model.VersionOrigin{UndoTarget: 100}, 150))
	require.False(t, u.hasAddedVersion(model.VersionOrigin{UndoTarget: 90}, 150))
}
