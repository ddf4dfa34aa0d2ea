package inventory

import (
	"slices"

	"github.com/parquet-go/parquet-go"

	"photostore/internal/cluster/model"
)

// entry is what a report needs of one version.
type entry struct {
	key                                               string
	version                                           model.VersionID
	size, modifiedAt                                  int64
	digest                                            [16]byte
	partCount                                         int
	lock                                              model.ObjectLock
	class                                             model.StorageClass
	checksum                                          model.ChecksumAlgorithm
	isLatest, isDeleteMarker, isNullVersion, isSealed bool
}

func newEntry(object *model.Object, isLatest bool) entry {
	return entry{
		key: object.Key, version: object.Version, size: object.Size, modifiedAt: object.ModifiedAt, digest: object.MD5,
		partCount: object.PartCount, lock: object.Lock, class: object.StorageClass, checksum: object.Checksum.Algorithm,
		isLatest: isLatest, isDeleteMarker: object.IsDeleteMarker, isNullVersion: object.IsNullVersion,
		isSealed: object.IsSealed(),
	}
}

type columnType int

const (
	typeText columnType = iota
	// typeKey is text that a user has chosen.
	typeKey
	typeBoolean
	typeInteger
	// typeTime is in milliseconds since the Unix epoch.
	typeTime
)

// column has the names that S3 gives it in each format.
type column struct {
	csvName, parquetName string
	valueType            columnType
	// getValue returns the zero Value, which is null, if the version has none.
	getValue func(*entry) parquet.Value
}

// requiredColumnCount counts the leading columns that are never null.
const requiredColumnCount = 2

// newText returns null for empty text.
func newText(text string) parquet.Value {
	if text == "" {
		return parquet.Value{}
	}
	return parquet.ByteArrayValue([]byte(text))
}

// listColumns returns the columns of a report on bucketName. ids must not be used concurrently.
func listColumns(bucketName string, inventory *model.Inventory, ids *model.IDCodec) []column {
	bucket := newText(bucketName)
	columns := []column{
		{"Bucket", "bucket", typeText, func(*entry) parquet.Value { return bucket }},
		{"Key", "key", typeKey, func(e *entry) parquet.Value { return newText(e.key) }},
	}
	if inventory.IncludesAllVersions {
		columns = append(columns,
			column{"VersionId", "version_id", typeText, func(e *entry) parquet.Value {
				if e.isNullVersion {
					return parquet.Value{}
				}
				return newText(ids.FormatID(uint64(e.version)))
			}},
			column{"IsLatest", "is_latest", typeBoolean,
				func(e *entry) parquet.Value { return parquet.BooleanValue(e.isLatest) }},
			column{"IsDeleteMarker", "is_delete_marker", typeBoolean,
				func(e *entry) parquet.Value { return parquet.BooleanValue(e.isDeleteMarker) }})
	}
	for _, optional := range optionalColumns {
		if slices.Contains(inventory.OptionalFields, optional.csvName) {
			columns = append(columns, optional)
		}
	}
	return columns
}

// skipMarkers makes a column null for delete markers.
func skipMarkers(getValue func(*entry) parquet.Value) func(*entry) parquet.Value {
	return func(e *entry) parquet.Value {
		if e.isDeleteMarker {
			return parquet.Value{}
		}
		return getValue(e)
	}
}

func getNull(*entry) parquet.Value { return parquet.Value{} }

// optionalColumns has an element for each of model.InventoryFields.
var optionalColumns = []column{
	{"Size", "size", typeInteger, skipMarkers(func(e *entry) parquet.Value { return parquet.Int64Value(e.size) })},
	// It has whole seconds, as in a listing.
	{"LastModifiedDate", "last_modified_date", typeTime,
		func(e *entry) parquet.Value { return parquet.Int64Value(e.modifiedAt - e.modifiedAt%1000) }},
	{"ETag", "e_tag", typeText, skipMarkers(func(e *entry) parquet.Value {
		return parquet.ByteArrayValue(model.AppendETag(nil, e.digest, e.partCount))
	})},
	{"StorageClass", "storage_class", typeText,
		skipMarkers(func(e *entry) parquet.Value { return newText(e.class.String()) })},
	{"IsMultipartUploaded", "is_multipart_uploaded", typeBoolean,
		skipMarkers(func(e *entry) parquet.Value { return parquet.BooleanValue(e.partCount > 0) })},
	{"ReplicationStatus", "replication_status", typeText, getNull},
	{"EncryptionStatus", "encryption_status", typeText, skipMarkers(func(e *entry) parquet.Value {
		if e.isSealed {
			return newText("SSE-S3")
		}
		return newText("NOT-SSE")
	})},
	{"ObjectLockRetainUntilDate", "object_lock_retain_until_date", typeTime, func(e *entry) parquet.Value {
		if e.lock.Retention.Mode == model.RetentionNone {
			return parquet.Value{}
		}
		return parquet.Int64Value(e.lock.Retention.RetainUntil)
	}},
	{"ObjectLockMode", "object_lock_mode", typeText,
		func(e *entry) parquet.Value { return newText(e.lock.Retention.Mode.String()) }},
	{"ObjectLockLegalHoldStatus", "object_lock_legal_hold_status", typeText,
		func(e *entry) parquet.Value { return newText(e.lock.LegalHold.String()) }},
	{"IntelligentTieringAccessTier", "intelligent_tiering_access_tier", typeText, getNull},
	{"BucketKeyStatus", "bucket_key_status", typeText,
		skipMarkers(func(*entry) parquet.Value { return newText("DISABLED") })},
	{"ChecksumAlgorithm", "checksum_algorithm", typeText,
		func(e *entry) parquet.Value { return newText(e.checksum.GetName()) }},
}
