package indexcmd

import "photostore/internal/cluster/model"

// InventoryChange sets or removes one inventory of a bucket.
type InventoryChange struct {
	ID string `cbor:"1,keyasint"`
	// Inventory is nil for a removal, which fails with model.CodeNoSuchConfiguration if there is nothing to remove.
	Inventory *model.Inventory `cbor:"2,keyasint,omitempty"`
}

// RecordInventory advances model.Inventory.ReportedAt, if the inventory still exists. It needs model.Format6.
type RecordInventory struct {
	Bucket     model.BucketID `cbor:"1,keyasint"`
	ID         string         `cbor:"2,keyasint"`
	ReportedAt int64          `cbor:"3,keyasint"`
}
