package blobstore

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestUploadLogWithAnUnreadablePageServesOnceItsRecordsAreDiscarded(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][]int{"only record": {1000}, "first of several": {1000, 50_000, 50_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openLoggedStore(t)
			blobs := s.crashWithBacklog(sizes...)
			s.ssd.setFault(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 {
					return syscall.EIO
				}
				return nil
			})
			require.NoError(t, s.open().Close())
			s.open()
			for _, blob := range blobs {
				require.NoError(t, putBlob(s.Store, blob), "a repair replaces the copy")
			}
			s.waitForEmptyBacklog()
			require.ErrorContains(t, s.GetUploadLogStatus().Failure, "unreadable")
			require.ErrorContains(t, s.WaitUntilUploadLogIsErased(t.Context()), "unreadable")
			require.True(t, s.MayHaveHiddenRecords())

			s.DiscardHiddenRecords()
			require.NoError(t, s.WaitUntilUploadLogIsErased(t.Context()))
			require.NoError(t, s.GetUploadLogStatus().Failure)
			require.NoError(t, s.Close())
			requireStored(t, s.open().Store, blobs...)
			require.False(t, s.MayHaveHiddenRecords(), "the file is removed")
		})
	}
}
