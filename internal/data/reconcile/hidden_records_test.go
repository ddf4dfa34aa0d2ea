package reconcile

import (
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestSegmentWithAHiddenRecordIsRemovedOnlyAfterItsRepair(t *testing.T) {
	const path = "data/0000000001.segment"
	f := newFixture(t, 2)
	hidden, node := f.writeBlobs(20, 100)[0], f.getNode(1)
	node.injectError = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == path && op.Offset == 0 {
			return syscall.EIO
		}
		return nil
	}
	compactAndStat := func() error {
		f.runFor(2 * time.Minute)
		for isDone := false; !isDone; {
			progress, err := node.store.CompactStep()
			require.NoError(t, err)
			isDone = progress.Done
		}
		_, err := node.fs.Stat(path)
		return err
	}
	f.getNode(2).isUnreachable = true
	f.restartNode(1, f.copyDisk(1))
	require.NoError(t, compactAndStat(), "the hidden record may be the last copy")
	require.False(t, f.hasBlob(1, hidden))
	require.ErrorContains(t, node.store.WaitUntilErased(t.Context()), "unreadable pages")

	f.getNode(2).isUnreachable, f.settings.CollectionEnabled = false, false
	require.NoError(t, compactAndStat(), "a restored index may lack the hidden record's upload")

	f.settings.CollectionEnabled = true
	require.ErrorIs(t, compactAndStat(), fs.ErrNotExist)
	require.NoError(t, node.store.WaitUntilErased(t.Context()))
	f.requireConverged()
}
