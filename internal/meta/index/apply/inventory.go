package apply

import (
	"cmp"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// Every member holds all inventories in memory, and a lookup of a bucket returns those of the bucket.
const (
	maxInventoriesPerBucket  = 100
	maxInventoriesPerCluster = 20_000
)

// changeInventory edits bucket, which is a copy. change may be nil.
func (t *Transaction) changeInventory(bucket *model.Bucket, change *indexcmd.InventoryChange) error {
	if change == nil || t.Format < model.Format6 {
		return nil
	}
	previous := bucket.FindInventory(change.ID)
	bucket.Inventories = slices.DeleteFunc(slices.Clone(bucket.Inventories),
		func(other model.Inventory) bool { return other.ID == change.ID })
	switch {
	case change.Inventory == nil && previous == nil:
		return model.NewNoSuchInventoryError(bucket.Name, change.ID)
	case change.Inventory == nil:
		return nil
	case previous == nil && (len(bucket.Inventories) >= maxInventoriesPerBucket ||
		t.countInventories() >= maxInventoriesPerCluster):
		return model.Errorf(model.CodeTooManyConfigurations, "a bucket may have %d inventories, and the cluster %d",
			maxInventoriesPerBucket, maxInventoriesPerCluster)
	}
	added := *change.Inventory
	added.ID, added.CreatedAt, added.ReportedAt = change.ID, t.batch.time, 0
	bucket.Inventories = append(bucket.Inventories, added)
	slices.SortFunc(bucket.Inventories, func(a, b model.Inventory) int { return cmp.Compare(a.ID, b.ID) })
	return nil
}

func (t *Transaction) countInventories() (count int) {
	for _, bucket := range t.BucketsByID {
		count += len(bucket.Inventories)
	}
	return count
}

// recordInventory records no change of the bucket, because no client can observe one (invariant I6).
func (t *Transaction) recordInventory(command *indexcmd.RecordInventory) {
	bucket := t.BucketsByID[command.Bucket]
	if bucket == nil || bucket.FindInventory(command.ID) == nil {
		return
	}
	edited := *bucket
	edited.Inventories = slices.Clone(bucket.Inventories)
	inventory := edited.FindInventory(command.ID)
	// After `photostore clock set`, the stored time can be in the future.
	inventory.ReportedAt = min(max(inventory.ReportedAt, command.ReportedAt), t.batch.time)
	t.writeBucket(&edited)
}
