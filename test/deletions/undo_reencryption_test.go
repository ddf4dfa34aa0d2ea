package deletions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/undo"
)

func TestUndoAddsNoRedundantVersionAfterAReencryption(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	content := photos.PutRandomObject("photo", 10)
	firstTarget := markTime()
	secondTarget := markTime()
	require.NoError(t, photos.DeleteObject(t.Context(), "photo"))
	require.EqualValues(t, 1, runUndo(t, c, firstTarget, "photos")[undo.ActionUndelete])
	require.Zero(t, runUndo(t, c, secondTarget, "photos")[undo.ActionRevert])
	c.Run("data-key", "rotate", "--now")
	c.Run("data-key", "reencrypt")
	var violation error
	if revertCount := runUndo(t, c, secondTarget, "photos")[undo.ActionRevert]; revertCount != 0 {
		violation = fmt.Errorf("undo reverted %d keys that had the content of the target time, expected 0", revertCount)
	}
	photos.RequireObject("photo", content)
	require.NoError(t, violation)
}
