package logtail

import (
	"photostore/internal/cluster/wire"
)

// buildInventory lists the entries of the live frames that end after afterIndex. It reads nothing from the disk.
// The indexes of an earlier lineage name other entries, so its frames are omitted.
func (t *Tail) buildInventory(afterIndex uint64) *wire.TailInventory {
	inventory := &wire.TailInventory{LoadID: t.loadID, DroppedIndex: t.state.Overwritten.Index}
	for _, ref := range t.live {
		if ref.position.Index <= max(afterIndex, ref.previousIndex) || ref.lineage != t.state.Newest.Lineage {
			continue
		}
		if last := len(inventory.Ranges) - 1; last >= 0 && inventory.Ranges[last].Last == ref.previousIndex {
			inventory.Ranges[last].Last = ref.position.Index
		} else {
			inventory.Ranges = append(inventory.Ranges,
				wire.EntryRange{Previous: ref.previousIndex, Last: ref.position.Index})
		}
	}
	return inventory
}
