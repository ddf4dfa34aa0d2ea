package logtail

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
)

func (f *fixture) readInventory(afterIndex uint64) *wire.TailInventory {
	state, err := f.Seal(&wire.SealTailRequest{Cluster: testCluster, InventoryAfter: afterIndex})
	require.NoError(f, err)
	return state.Inventory
}

func TestInventoryListsTheReadableEntriesWithoutDiskAccess(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	require.Empty(t, f.readInventory(1).Ranges)
	for _, index := range []uint64{2, 3, 4, 7} {
		f.appendFrame(1, index, 0, 100)
	}
	empty := buildFrame(1, 9, 0, 0)
	empty.Header.Previous = empty.Header.Last
	_, err := f.tryAppend(empty)
	require.NoError(t, err)
	f.injectError = func(errorfs.Op) error { return errorfs.ErrInjected }
	inventory := f.readInventory(2)
	require.Equal(t, []wire.EntryRange{{Previous: 2, Last: 4}, {Previous: 6, Last: 7}}, inventory.Ranges)
	require.Nil(t, f.readInventory(0))

	f.injectError = nil
	f.reopen()
	require.Equal(t, inventory.Ranges, f.readInventory(2).Ranges)
	require.NotEqual(t, inventory.LoadID, f.readInventory(2).LoadID)

	restored := buildFrame(2, 4, 0, 100)
	restored.Header.Lineage = 1
	_, err = f.tryAppend(restored)
	require.NoError(t, err)
	require.Equal(t, []wire.EntryRange{{Previous: 3, Last: 4}}, f.readInventory(2).Ranges)
}
