package blobstore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A data node acknowledges a witness once one of these calls has returned.
func TestRecordInAReplacedDirectoryIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	for _, saveRecord := range []func(*Store, IdentityRecord) error{(*Store).SaveProgress, (*Store).SaveIdentity} {
		directory := t.TempDir()
		store := openStore(t, Options{Directory: directory})
		require.NoError(t, saveRecord(store, store.GetIdentity()))
		require.NoError(t, os.Rename(directory, t.TempDir()+"/moved"))
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.ErrorContains(t, saveRecord(store, store.GetIdentity()), "has failed")
	}
}
