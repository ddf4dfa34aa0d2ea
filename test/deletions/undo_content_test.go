package deletions

import (
	"crypto/md5"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/undo"
)

func TestUndoRevertsAnOverwriteWithTheSameMD5(t *testing.T) {
	original := []byte("TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak")
	overwrite := []byte("TEXTCOLLBYfGiJUETHQ4hEcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak")
	require.Equal(t, md5.Sum(original), md5.Sum(overwrite))
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	require.NoError(t, photos.PutObject(t.Context(), "photo", original))
	target := markTime()
	require.NoError(t, photos.PutObject(t.Context(), "photo", overwrite))
	require.EqualValues(t, 1, runUndo(t, c, target, "photos")[undo.ActionRevert])
	photos.RequireObject("photo", original)
	require.Zero(t, runUndo(t, c, target, "photos")[undo.ActionRevert])

	require.NoError(t, photos.PutObject(t.Context(), "photo", overwrite))
	require.NoError(t, photos.DeleteObject(t.Context(), "photo"))
	runUndo(t, c, target, "photos", "--deletes-only")
	photos.RequireObject("photo", overwrite)
	require.EqualValues(t, 1, runUndo(t, c, target, "photos")[undo.ActionRevert])
	photos.RequireObject("photo", original)
}

func TestUndoIsIdempotentAcrossAReencryption(t *testing.T) {
	c := startSmallCluster(t)
	photos := c.CreateVersionedBucket("photos")
	content := photos.PutRandomObject("photo", 10)
	target := markTime()
	require.NoError(t, photos.DeleteObject(t.Context(), "photo"))
	require.EqualValues(t, 1, runUndo(t, c, target, "photos")[undo.ActionUndelete])
	c.Run("data-key", "rotate", "--now")
	c.Run("data-key", "reencrypt")
	require.Zero(t, runUndo(t, c, target, "photos")[undo.ActionRevert])
	photos.RequireObject("photo", content)
}
