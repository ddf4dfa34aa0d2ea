package blobstore

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

// TestOverwritesOfSmallBlobsOnAHardDiskWithoutHoles passes at a quarter of this rate.
func TestKnownBugOverwritesOutrunTheReclamationOfAHardDisk(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) { violation = checkOverwriteCost(t, Options{FS: vfs.NewMem()}, 80, 0) })
	knownbug.ExpectFailure(t, violation)
}

// TestFirstProgressOfASmallStoreOnAFullDiskUsesTheReserve passes with one blob.
func TestKnownBugNewStoreOnAFullDiskRecordsNoProgress(t *testing.T) {
	err := saveFirstProgressOnFullDisk(t, 0)
	if err != nil {
		requireCode(t, model.CodeDiskFull, err)
	}
	knownbug.ExpectFailure(t, err)
}

func TestKnownBugUnreadablePageKeepsTheUploadLogOutOfService(t *testing.T) {
	t.Parallel()
	checkRestarts := func(readErr error) error {
		s := openLoggedStore(t)
		blobs := s.crashWithBacklog(1000)
		s.ssd.setFault(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 {
				return readErr
			}
			return nil
		})
		s.open().waitForEmptyBacklog()
		require.NoError(t, putBlob(s.Store, blobs[0]), "a repair replaces the copy")
		require.NoError(t, s.Close())
		requireStored(t, s.open().Store, blobs...)
		return errors.Join(s.GetUploadLogStatus().Failure, s.WaitUntilUploadLogIsErased(t.Context()))
	}
	require.NoError(t, checkRestarts(nil))
	err := checkRestarts(syscall.EIO)
	if err != nil {
		require.ErrorContains(t, err, "unreadable")
	}
	knownbug.ExpectFailure(t, err)
}
