package model

import (
	"slices"
	"time"
)

// Inventory configures the periodic report on the objects of a bucket. It needs Format6.
type Inventory struct {
	ID        string `cbor:"1,keyasint"`
	IsEnabled bool   `cbor:"2,keyasint,omitempty"`
	IsWeekly  bool   `cbor:"3,keyasint,omitempty"`
	// Prefix is nil if the configuration has no filter.
	Prefix              *string `cbor:"4,keyasint,omitempty"`
	IncludesAllVersions bool    `cbor:"5,keyasint,omitempty"`
	// OptionalFields are elements of InventoryFields.
	OptionalFields []string             `cbor:"6,keyasint,omitempty"`
	Destination    InventoryDestination `cbor:"7,keyasint"`
	// CreatedAt is assigned at commit, and ReportedAt is the time of the newest report, or zero. Both are in
	// milliseconds since the Unix epoch.
	CreatedAt  int64 `cbor:"8,keyasint,omitempty"`
	ReportedAt int64 `cbor:"9,keyasint,omitempty"`
}

// InventoryDestination is where the reports go, and in which format.
type InventoryDestination struct {
	// BucketID keeps the reports out of another bucket that later gets the name.
	BucketID   BucketID `cbor:"1,keyasint"`
	BucketName string   `cbor:"2,keyasint"`
	Prefix     string   `cbor:"3,keyasint,omitempty"`
	// IsParquet is false for CSV.
	IsParquet bool `cbor:"4,keyasint,omitempty"`
	// AccountID and AsksForEncryption are only returned to the client. Every object is encrypted.
	AccountID         string `cbor:"5,keyasint,omitempty"`
	AsksForEncryption bool   `cbor:"6,keyasint,omitempty"`
}

// InventoryFields are the supported optional fields of S3, in the order of their columns.
var InventoryFields = []string{
	"Size", "LastModifiedDate", "ETag", "StorageClass", "IsMultipartUploaded", "ReplicationStatus", "EncryptionStatus",
	"ObjectLockRetainUntilDate", "ObjectLockMode", "ObjectLockLegalHoldStatus", "IntelligentTieringAccessTier",
	"BucketKeyStatus", "ChecksumAlgorithm",
}

// GetFormatName returns the format's name in S3.
func (d *InventoryDestination) GetFormatName() string {
	if d.IsParquet {
		return "Parquet"
	}
	return "CSV"
}

// GetKeyPrefix returns the prefix of every file that the inventory of sourceBucket writes.
func (i *Inventory) GetKeyPrefix(sourceBucket string) string {
	prefix := i.Destination.Prefix
	if prefix != "" && prefix[len(prefix)-1] != '/' {
		prefix += "/"
	}
	return prefix + sourceBucket + "/" + i.ID + "/"
}

// GetDueTime returns when the next report is due. The first is due at once, and later ones at midnight UTC, which
// for a weekly inventory is that of a Sunday.
func (i *Inventory) GetDueTime() time.Time {
	if i.ReportedAt == 0 {
		return time.UnixMilli(i.CreatedAt)
	}
	const day, daysPerWeek = 24 * time.Hour, 7
	midnight := time.UnixMilli(i.ReportedAt).UTC().Truncate(day)
	if i.IsWeekly {
		return midnight.AddDate(0, 0, daysPerWeek-int(midnight.Weekday()))
	}
	return midnight.Add(day)
}

// FindInventory returns nil if the bucket has none with id.
func (b *Bucket) FindInventory(id string) *Inventory {
	if index := slices.IndexFunc(b.Inventories, func(i Inventory) bool { return i.ID == id }); index >= 0 {
		return &b.Inventories[index]
	}
	return nil
}

// NewNoSuchInventoryError returns the error for an inventory that does not exist.
func NewNoSuchInventoryError(bucketName, id string) error {
	return Errorf(CodeNoSuchConfiguration, "the bucket %q has no inventory %.64q", bucketName, id)
}
