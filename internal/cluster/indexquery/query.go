// Package indexquery defines the reads of the index and their results.
package indexquery

import (
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
)

// Query is one linearizable read of the index. Exactly one operation is set.
type Query struct {
	Resolve        *ResolveQuery     `cbor:"1,keyasint,omitempty"`
	ListObjects    *ListObjectsQuery `cbor:"2,keyasint,omitempty"`
	ListUploads    *ListUploadsQuery `cbor:"3,keyasint,omitempty"`
	ListParts      *ListPartsQuery   `cbor:"4,keyasint,omitempty"`
	ListBuckets    bool              `cbor:"5,keyasint,omitempty"`
	ListAccessKeys bool              `cbor:"6,keyasint,omitempty"`
	Settings       bool              `cbor:"7,keyasint,omitempty"`
	// MapSince asks for the changes to the placement map after an epoch. Zero asks for all of it.
	MapSince  *model.Epoch    `cbor:"8,keyasint,omitempty"`
	Partition *PartitionQuery `cbor:"9,keyasint,omitempty"`
	Deletions *DeletionsQuery `cbor:"10,keyasint,omitempty"`
	Manifests *ManifestsQuery `cbor:"11,keyasint,omitempty"`
	// BucketUsage fails with model.CodeInvalidRequest until an upgraded cluster has counted its versions.
	BucketUsage   bool                `cbor:"40,keyasint,omitempty"`
	DataKeys      bool                `cbor:"20,keyasint,omitempty"`
	UnlinkedBlobs *UnlinkedBlobsQuery `cbor:"21,keyasint,omitempty"`
	Restores      bool                `cbor:"55,keyasint,omitempty"`
	GenerationLog bool                `cbor:"57,keyasint,omitempty"`
	// LastID asks for the last ID that was assigned. Every later version has a higher one.
	LastID bool `cbor:"58,keyasint,omitempty"`
	// OldestCompletion asks when the oldest multipart upload that still has a record was completed.
	OldestCompletion bool `cbor:"59,keyasint,omitempty"`
	// RemovedDeletes asks for the last time at which each key may have been deleted without a remaining delete
	// marker. It needs model.Format4.
	RemovedDeletes []indexcmd.ObjectKey `cbor:"140,keyasint,omitempty"`
	// Changes, Clock and BucketLoss need model.Format5.
	Changes *change.Query `cbor:"580,keyasint,omitempty"`
	Clock   bool          `cbor:"581,keyasint,omitempty"`
	// BucketLoss asks for the last time at which the bucket may have had a current object that has left no trace.
	BucketLoss model.BucketID `cbor:"582,keyasint,omitempty"`
	// QuotaUsage needs model.Format6.
	QuotaUsage *indexcmd.ObjectKey `cbor:"1010,keyasint,omitempty"`

	// Stripes asks for the stripe of each fragment, and for that in which each other blob lives. Like Coding it needs
	// model.Format5.
	Stripes []model.BlobID `cbor:"816,keyasint,omitempty"`
	Coding  *CodingQuery   `cbor:"817,keyasint,omitempty"`

	RewindChanges *RewindChangesQuery `cbor:"1400,keyasint,omitempty"`

	// BucketRange narrows ListBuckets. Release 0.5.0 ignores it.
	BucketRange *BucketRange `cbor:"1560,keyasint,omitempty"`

	// IgnoresClosure answers Resolve for an admin command although the cluster is closed to clients.
	IgnoresClosure bool `cbor:"56,keyasint,omitempty"`
}

// QueryResult answers a Query with an error or with the fields that belong to it.
type QueryResult struct {
	Error *model.Error `cbor:"1,keyasint,omitempty"`
	// Object, Bucket and AccessKey answer Resolve. Each is nil if it does not exist.
	Object    *model.Object    `cbor:"2,keyasint,omitempty"`
	Bucket    *model.Bucket    `cbor:"3,keyasint,omitempty"`
	AccessKey *model.AccessKey `cbor:"4,keyasint,omitempty"`

	Objects *ObjectPage `cbor:"5,keyasint,omitempty"`
	Uploads *UploadPage `cbor:"6,keyasint,omitempty"`
	Parts   *PartPage   `cbor:"7,keyasint,omitempty"`
	// Buckets, which have no rules and documents, are sorted by name, and AccessKeys, which have no
	// secrets, by ID.
	Buckets    []model.Bucket    `cbor:"8,keyasint,omitempty"`
	AccessKeys []model.AccessKey `cbor:"9,keyasint,omitempty"`
	Settings   *model.Settings   `cbor:"10,keyasint,omitempty"`
	Map        *ring.Delta       `cbor:"11,keyasint,omitempty"`
	Partition  *PartitionPage    `cbor:"12,keyasint,omitempty"`
	Deletions  *DeletionPage     `cbor:"13,keyasint,omitempty"`
	Manifests  *ManifestPage     `cbor:"14,keyasint,omitempty"`
	// BucketUsage is sorted by name.
	BucketUsage []BucketUsage `cbor:"40,keyasint,omitempty"`
	// OvertakenUploads accompanies BucketUsage. See ObjectPage.OvertakenUploads.
	OvertakenUploads []indexcmd.UploadRef `cbor:"110,keyasint,omitempty"`
	// DataKeys are in the order of model.CompareDataKeys, and have their secrets.
	DataKeys      []model.DataKey   `cbor:"20,keyasint,omitempty"`
	UnlinkedBlobs *UnlinkedBlobPage `cbor:"21,keyasint,omitempty"`
	Restores      *RestoreHistory   `cbor:"55,keyasint,omitempty"`
	LastID        uint64            `cbor:"58,keyasint,omitempty"`
	// OldestCompletion is in milliseconds since the Unix epoch, or zero for none.
	OldestCompletion int64 `cbor:"59,keyasint,omitempty"`
	// OldestChange accompanies OldestCompletion. No recorded change precedes it, and it is zero if there is none.
	OldestChange   int64               `cbor:"583,keyasint,omitempty"`
	Changes        *change.Page        `cbor:"580,keyasint,omitempty"`
	Clock          *model.ClusterClock `cbor:"581,keyasint,omitempty"`
	BucketLossTime int64               `cbor:"582,keyasint,omitempty"`
	QuotaUsage     QuotaUsage          `cbor:"1010,keyasint,omitzero"`
	// RetentionClock accompanies Clock.
	RetentionClock model.RetentionClock `cbor:"1011,keyasint,omitzero"`
	// Stripes has an element for each of Query.Stripes, which is nil if that blob has replicas or does not exist.
	Stripes []*model.Stripe `cbor:"816,keyasint,omitempty"`
	// FirstLiveShards has, for each of Stripes, the lowest shard whose member still lives in the stripe.
	FirstLiveShards []uint8     `cbor:"1260,keyasint,omitempty"`
	Coding          *CodingPage `cbor:"817,keyasint,omitempty"`
	// RewindChanges has an element for each of RewindChangesQuery.Keys.
	RewindChanges []bool `cbor:"1400,keyasint,omitempty"`
	// RemovedDeleteTimes has a time in the same unit, or zero, for each of Query.RemovedDeletes.
	RemovedDeleteTimes []int64 `cbor:"140,keyasint,omitempty"`
	// SealedTagReleaseTimes is that of rows.Header, and accompanies Settings.
	SealedTagReleaseTimes map[uint8]int64 `cbor:"192,keyasint,omitempty"`
	// OldestPutAt accompanies GenerationLog. It is CreatedAt of the oldest internal upload, or zero for none.
	OldestPutAt int64 `cbor:"247,keyasint,omitempty"`
	// RecoveryReleases accompanies GenerationLog.
	RecoveryReleases []recoverylog.Release `cbor:"540,keyasint,omitempty"`
	// StaleLabels accompanies GenerationLog.
	StaleLabels StaleLabels `cbor:"878,keyasint,omitzero"`
	// GenerationLog has the most recent generations that are over, and a sample of the earlier ones, oldest first.
	GenerationLog []GenerationEnd `cbor:"57,keyasint,omitempty"`
}

// ResolveQuery is the lookup with which every S3 request begins. Empty names are not looked up.
type ResolveQuery struct {
	Bucket string `cbor:"1,keyasint,omitempty"`
	Key    string `cbor:"2,keyasint,omitempty"`
	// Version selects a version of Key. The answer may be a delete marker.
	Version model.VersionID `cbor:"3,keyasint,omitempty"`
	// IncludeConfig asks for the bucket and the access key too.
	IncludeConfig bool   `cbor:"4,keyasint,omitempty"`
	AccessKeyID   string `cbor:"5,keyasint,omitempty"`
}

// ListRange selects one page of a bucket's keys in byte order.
type ListRange struct {
	Bucket    model.BucketID `cbor:"1,keyasint"`
	Prefix    string         `cbor:"2,keyasint,omitempty"`
	Delimiter string         `cbor:"3,keyasint,omitempty"`
	// After is the key or common prefix after which the page starts. A common prefix that is
	// not greater than After is skipped with all its keys.
	After string `cbor:"4,keyasint,omitempty"`
	// Limit counts entries and common prefixes, up to model.MaxListCount. See also MaxPageBytes.
	Limit int `cbor:"5,keyasint,omitempty"`
}

// BucketRange selects the first Limit buckets after After whose names have Prefix. They have only Name and CreatedAt.
type BucketRange struct {
	Prefix string `cbor:"1,keyasint,omitempty"`
	After  string `cbor:"2,keyasint,omitempty"`
	Limit  int    `cbor:"3,keyasint,omitempty"`
}

// ListObjectsQuery lists the current objects, or all versions and delete markers, newest first.
type ListObjectsQuery struct {
	Range       ListRange `cbor:"1,keyasint"`
	AllVersions bool      `cbor:"2,keyasint,omitempty"`
	// AfterVersion, unless zero, starts the page at the versions of Range.After that are older.
	AfterVersion model.VersionID `cbor:"3,keyasint,omitempty"`
	// IncludesOrigins asks for ObjectPage.Origins.
	IncludesOrigins bool `cbor:"10,keyasint,omitempty"`
	// IncludesDetails asks for ObjectPage.Details. It needs model.Format5.
	IncludesDetails bool `cbor:"520,keyasint,omitempty"`
}

// ListedObject is the part of a manifest that a listing shows.
type ListedObject struct {
	_              struct{} `cbor:",toarray"`
	Key            string
	Version        model.VersionID
	IsNullVersion  bool
	IsDeleteMarker bool
	IsLatest       bool
	ModifiedAt     int64
	Size           int64
	MD5            [16]byte
	PartCount      int
	// Origin is sent in ObjectPage.Origins, because a release before 0.4.0 refuses a longer array.
	Origin model.VersionOrigin `cbor:"-"`
	// TagsReplacedAt is model.AttributeHistory.GetTagsReplacedAt. It is sent in ObjectPage.TagReplacementTimes.
	TagsReplacedAt int64 `cbor:"-"`
	// StorageClass is sent in ObjectPage.Classes.
	StorageClass model.StorageClass `cbor:"-"`
	// Details is nil, or an element of ObjectPage.Details.
	Details *VersionDetails `cbor:"-"`
}

// VersionDetails completes a ListedObject to all that distinguishes two versions for a client.
type VersionDetails struct {
	// FirstVersion is model.Object.GetFirstVersion.
	FirstVersion model.VersionID  `cbor:"1,keyasint,omitempty"`
	Attributes   model.Attributes `cbor:"2,keyasint,omitzero"`
	// AttributesChangedAt is model.AttributeHistory.ChangedAt, or zero.
	AttributesChangedAt int64            `cbor:"3,keyasint,omitempty"`
	Lock                model.ObjectLock `cbor:"1010,keyasint,omitzero"`
}

// ObjectPage answers a ListObjectsQuery. If IsTruncated is set, NextKey and NextVersion are the
// After and AfterVersion of the next page.
type ObjectPage struct {
	Objects        []ListedObject  `cbor:"1,keyasint,omitempty"`
	CommonPrefixes []string        `cbor:"2,keyasint,omitempty"`
	IsTruncated    bool            `cbor:"3,keyasint,omitempty"`
	NextKey        string          `cbor:"4,keyasint,omitempty"`
	NextVersion    model.VersionID `cbor:"5,keyasint,omitempty"`
	// OvertakenUploads could still be backdated to versions that belong on this page.
	OvertakenUploads []indexcmd.UploadRef `cbor:"6,keyasint,omitempty"`
	// Origins is empty, or has ListedObject.Origin for each of Objects.
	Origins []model.VersionOrigin `cbor:"10,keyasint,omitempty"`
	// TagReplacementTimes has ListedObject.TagsReplacedAt for each of Origins.
	TagReplacementTimes []int64 `cbor:"160,keyasint,omitempty"`
	// Details is empty, or has an element for each of Objects.
	Details []VersionDetails `cbor:"520,keyasint,omitempty"`
	// Classes has ListedObject.StorageClass for Objects, up to the last that is not in model.ClassStandard.
	Classes []model.StorageClass `cbor:"877,keyasint,omitempty"`
	// HasMovedNullVersion means that the page continues within a key whose null version may have had another position.
	HasMovedNullVersion bool `cbor:"230,keyasint,omitempty"`
}

// ListUploadsQuery lists the multipart uploads in progress by key, oldest first.
type ListUploadsQuery struct {
	Range ListRange `cbor:"1,keyasint"`
	// AfterUpload, unless zero, starts the page at the uploads of Range.After that are newer.
	AfterUpload model.UploadID `cbor:"2,keyasint,omitempty"`
}

// UploadPage answers a ListUploadsQuery. Its uploads have no attributes.
type UploadPage struct {
	Uploads        []model.Upload `cbor:"1,keyasint,omitempty"`
	CommonPrefixes []string       `cbor:"2,keyasint,omitempty"`
	IsTruncated    bool           `cbor:"3,keyasint,omitempty"`
	NextKey        string         `cbor:"4,keyasint,omitempty"`
	NextUpload     model.UploadID `cbor:"5,keyasint,omitempty"`
}

// ListPartsQuery reads a multipart upload and up to Limit of its parts, which may be all 10,000.
// It fails with model.CodeNoSuchUpload.
type ListPartsQuery struct {
	Upload      indexcmd.UploadRef `cbor:"1,keyasint"`
	AfterNumber int                `cbor:"2,keyasint,omitempty"`
	Limit       int                `cbor:"3,keyasint,omitempty"`
	// IncludeBlobs keeps the parts' blobs and seals in the answer. Release 0.1.0 ignores it.
	IncludeBlobs bool `cbor:"4,keyasint,omitempty"`
}

// PartPage answers a ListPartsQuery. A completed upload has no parts.
type PartPage struct {
	Upload      model.Upload `cbor:"1,keyasint"`
	Parts       []model.Part `cbor:"2,keyasint,omitempty"`
	IsTruncated bool         `cbor:"3,keyasint,omitempty"`
}

// PartitionQuery reads a partition's record and up to Limit of its staged, live and released blobs,
// in ID order from From, inclusive. The blobs of a slot are fragments, and a slot that the map lacks has no owners.
type PartitionQuery struct {
	Partition model.PartitionID `cbor:"1,keyasint,omitempty"`
	From      model.BlobID      `cbor:"2,keyasint"`
	Limit     int               `cbor:"3,keyasint,omitempty"`
	// IncludeDigest asks for the digest of the blobs before From. It costs at most a scan of those after,
	// or of those in the generation of From.
	IncludeDigest bool `cbor:"4,keyasint,omitempty"`
	// IncludeOtherNodes asks for PartitionPage.OtherNodes.
	IncludeOtherNodes bool `cbor:"5,keyasint,omitempty"`
}

// PartitionPage answers a PartitionQuery.
type PartitionPage struct {
	Record       ring.Partition  `cbor:"1,keyasint"`
	DigestBefore model.Digest    `cbor:"2,keyasint"`
	Blobs        []model.BlobRef `cbor:"3,keyasint,omitempty"`
	// Next is the From of the next page, or nil at the end of the partition.
	Next *model.BlobID `cbor:"4,keyasint,omitempty"`
	// Holders are the owners and former owners, in the order in which reads try them.
	Holders []*ring.Node `cbor:"5,keyasint,omitempty"`
	// OtherNodes are the live nodes that are not holders, newest first.
	OtherNodes []*ring.Node `cbor:"6,keyasint,omitempty"`
	// IsGroupAtRisk is ring.Map.IsGroupAtRisk for a slot.
	IsGroupAtRisk bool `cbor:"820,keyasint,omitempty"`
}

// HasAllCopies reports whether the partition has a verified live copy for each owner. Until then, and while
// IsGroupAtRisk is set, a node that is no holder keeps its copies.
func (p *PartitionPage) HasAllCopies() bool {
	return len(p.Record.Owners) > 0 && ring.CountVerifiedCopies(&p.Record, p.Holders) == len(p.Record.Owners)
}

// DeletionsQuery reads the blobs of some partitions that left the index during one generation.
// Such a blob never returns. It is below the floor, unless it has entered a stripe. The list
// is final once the generation is over.
type DeletionsQuery struct {
	Generation model.Generation `cbor:"1,keyasint,omitempty"`
	// Partitions are in ascending order.
	Partitions []model.PartitionID `cbor:"2,keyasint,omitempty"`
	// After is the last blob of the previous page.
	After *model.BlobID `cbor:"3,keyasint,omitempty"`
	Limit int           `cbor:"4,keyasint,omitempty"`
}

// DeletionPage answers a DeletionsQuery.
type DeletionPage struct {
	Blobs       []model.BlobID `cbor:"1,keyasint,omitempty"`
	IsTruncated bool           `cbor:"2,keyasint,omitempty"`
	// IsExpired means that the generation's list has been dropped. The caller compares digests.
	IsExpired bool `cbor:"3,keyasint,omitempty"`
}

// ManifestsQuery walks the versions of all buckets, for an audit.
type ManifestsQuery struct {
	// Cursor is empty, or the Next of the previous page.
	Cursor []byte `cbor:"1,keyasint,omitempty"`
	Limit  int    `cbor:"2,keyasint,omitempty"`
	// IncludeSeals asks for ManifestPage.Seals. Release 0.2.0 ignores it.
	IncludeSeals bool `cbor:"55,keyasint,omitempty"`
	// MaxSplitCount asks for ManifestPage.Splits. There are none before model.Format6.
	MaxSplitCount int `cbor:"1123,keyasint,omitempty"`
	// Until, unless empty, is one of ManifestPage.Splits. The walk ends where one with that Cursor begins.
	Until []byte `cbor:"1124,keyasint,omitempty"`
}

// Manifest is one version, other than a delete marker, and its blobs.
type Manifest struct {
	_       struct{} `cbor:",toarray"`
	Bucket  string
	Key     string
	Version model.VersionID
	Blobs   []model.BlobRef
}

// ManifestPage answers a ManifestsQuery. Next is empty on the last page.
type ManifestPage struct {
	Manifests []Manifest `cbor:"1,keyasint,omitempty"`
	Next      []byte     `cbor:"2,keyasint,omitempty"`
	// Seals has an element for each manifest, if the query asks for it.
	Seals []model.Seals `cbor:"55,keyasint,omitempty"`
	// Splits are ascending cursors that divide the whole walk into ranges of similar size.
	Splits [][]byte `cbor:"1125,keyasint,omitempty"`
}
