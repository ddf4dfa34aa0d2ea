package model

import "strings"

// BucketID identifies one creation of a bucket. It is never zero and never reused.
type BucketID uint64

// Versioning is the versioning state of a bucket. The values are stored.
type Versioning uint8

// The versioning states. A bucket never returns to VersioningOff.
const (
	VersioningOff Versioning = iota
	VersioningEnabled
	VersioningSuspended
)

// DocumentKind names a bucket setting that the S3 layer validates and encodes. The values are stored.
type DocumentKind string

// The kinds of documents.
const (
	DocumentPolicy DocumentKind = "policy"
	DocumentCORS   DocumentKind = "cors"
	DocumentACL    DocumentKind = "acl"
	DocumentTags   DocumentKind = "tags"
	// DocumentLifecycle is Bucket.Lifecycle in the form in which the client wrote it.
	DocumentLifecycle DocumentKind = "lifecycle"
	// DocumentPublicAccessBlock, and a DocumentOwnership that turns ACLs off, need Format2.
	DocumentPublicAccessBlock DocumentKind = "public-access-block"
	DocumentOwnership         DocumentKind = "ownership"
	// DocumentNotification is Bucket.Notifications in the form that clients read. It needs Format6.
	DocumentNotification DocumentKind = "notification"
)

// Bucket is a bucket and its settings. A Bucket that came from the index is immutable.
type Bucket struct {
	// ID and CreatedAt, in milliseconds since the Unix epoch, are assigned at commit.
	ID        BucketID `cbor:"1,keyasint,omitempty"`
	Name      string   `cbor:"2,keyasint"`
	CreatedAt int64    `cbor:"3,keyasint,omitempty"`
	// Creator is the ID of the access key that created the bucket.
	Creator    string                  `cbor:"4,keyasint,omitempty"`
	Versioning Versioning              `cbor:"5,keyasint,omitempty"`
	Lifecycle  []LifecycleRule         `cbor:"6,keyasint,omitempty"`
	Documents  map[DocumentKind][]byte `cbor:"7,keyasint,omitempty"`
	// PolicyVersion counts the changes of the policy and of the public access block, from Format6 on.
	PolicyVersion uint64 `cbor:"970,keyasint,omitempty"`
	// VersionedAt is when an update from Format4 on ended VersioningOff, in the unit of CreatedAt, or zero.
	VersionedAt int64 `cbor:"40,keyasint,omitempty"`
	// Lock and Quota need Format6. A zero field of Quota is no limit.
	Lock  BucketLock `cbor:"1010,keyasint,omitzero"`
	Quota Footprint  `cbor:"1011,keyasint,omitzero"`
	// Notifications needs Format6.
	Notifications []NotificationRule `cbor:"930,keyasint,omitempty"`
	// Inventories are sorted by ID.
	Inventories []Inventory `cbor:"1012,keyasint,omitempty"`
}

// SumDocumentSizes returns the bytes of all of the bucket's documents.
func (b *Bucket) SumDocumentSizes() (size int64) {
	for _, document := range b.Documents {
		size += int64(len(document))
	}
	return size
}

// LifecycleRule expires the objects, old versions and uploads that match its filter.
// A zero field selects nothing or everything, as in S3.
type LifecycleRule struct {
	ID        string `cbor:"1,keyasint,omitempty"`
	IsEnabled bool   `cbor:"2,keyasint,omitempty"`

	Prefix          string `cbor:"3,keyasint,omitempty"`
	Tags            []Pair `cbor:"4,keyasint,omitempty"`
	SizeGreaterThan *int64 `cbor:"5,keyasint,omitempty"`
	SizeLessThan    *int64 `cbor:"6,keyasint,omitempty"`

	ExpirationDays int `cbor:"7,keyasint,omitempty"`
	// ExpirationDate is in milliseconds since the Unix epoch.
	ExpirationDate          int64 `cbor:"8,keyasint,omitempty"`
	ExpiresDeleteMarkers    bool  `cbor:"9,keyasint,omitempty"`
	NoncurrentDays          int   `cbor:"10,keyasint,omitempty"`
	NewerNoncurrentVersions int   `cbor:"11,keyasint,omitempty"`
	AbortUploadDays         int   `cbor:"12,keyasint,omitempty"`
	// Transitions need Format6.
	Transitions []Transition `cbor:"876,keyasint,omitempty"`
}

// InternalBucketPrefix begins the name of a bucket in which the admin commands keep their own records.
// No S3 client can create such a bucket, and no listing of buckets or manifests includes it.
const InternalBucketPrefix = "."

// IsInternalBucket reports whether name begins with InternalBucketPrefix.
func IsInternalBucket(name string) bool { return strings.HasPrefix(name, InternalBucketPrefix) }

// RecoveryCreatorPrefix begins Bucket.Creator if a recovery command has created the bucket. No access key ID
// contains a space.
const RecoveryCreatorPrefix = "photostore "

// IsCreatedByRecovery reports whether Creator begins with RecoveryCreatorPrefix.
func (b *Bucket) IsCreatedByRecovery() bool {
	return strings.HasPrefix(b.Creator, RecoveryCreatorPrefix)
}

// SalvageCreator is Bucket.Creator of the buckets that hold the exports of salvage.
const SalvageCreator = RecoveryCreatorPrefix + "salvage"

const (
	// RecreatedBucketCreator is Bucket.Creator of a bucket that the copy-back of release 0.3.0 or 0.4.0 has created.
	RecreatedBucketCreator = RecoveryCreatorPrefix + "copy-back"
	// ConfirmedBucketCreator replaces it if a client may have deleted a key without leaving a delete marker:
	// together with an earlier bucket of that name, or from Format4 on by version ID.
	ConfirmedBucketCreator = RecoveryCreatorPrefix + "copy-back --keys"
)
