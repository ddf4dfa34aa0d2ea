package datanode

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/data/blobstore"
)

func TestDefaultNameIdentifiesThePathAndNeverChanges(t *testing.T) {
	root := t.TempDir()
	first, second := filepath.Join(root, "01", "data"), filepath.Join(root, "02", "data")
	suffix := FormatDefaultNameSuffix(first)
	require.NotEqual(t, suffix, FormatDefaultNameSuffix(second))

	store, err := blobstore.Open(blobstore.Options{Directory: first})
	require.NoError(t, err)
	require.Equal(t, suffix, FormatDefaultNameSuffix(first), "a restart keeps the name")

	identity := store.GetIdentity()
	identity.HasPathName = false
	require.NoError(t, store.SaveIdentity(identity))
	require.NoError(t, store.Close())
	require.Equal(t, "data", FormatDefaultNameSuffix(first), "an upgraded node keeps its name")

	require.NoError(t, os.RemoveAll(first))
	require.Equal(t, suffix, FormatDefaultNameSuffix(first), "a new disk replaces the one at its path")
}
