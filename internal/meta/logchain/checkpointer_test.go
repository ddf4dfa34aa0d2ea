package logchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

func TestRotationDuringAnUploadOutdatesTheCheckpoint(t *testing.T) {
	const formerKey, newKey = 1, 2
	checkpoint := recoverylog.CheckpointRef{Manifest: recoverylog.BlobList{Seals: model.Seals{{Key: newKey}}}}
	require.False(t, precedesRotation(checkpoint, newKey), "format 5 records only the key of the manifest")
	checkpoint.SealingKey = formerKey
	require.True(t, precedesRotation(checkpoint, newKey))
	checkpoint.SealingKey = newKey
	require.False(t, precedesRotation(checkpoint, newKey))
}
