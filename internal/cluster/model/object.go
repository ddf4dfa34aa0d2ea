package model

import (
	"cmp"
	"encoding/hex"
	"strconv"
)

type (
	// VersionID orders the versions of a key by commit. It is never zero and never reused.
	VersionID uint64
	// UploadID orders the uploads of a key by commit. It is never zero and never reused.
	UploadID uint64
)

const (
	// LatestVersion selects the newest version of a key.
	LatestVersion VersionID = 0
	// NullVersion selects the version that S3 calls "null", which was written while versioning
	// was not enabled. That version also has an ordinary VersionID, which orders it.
	NullVersion VersionID = 1<<64 - 1
)

const (
	// MaxKeySize is the longest object key in bytes.
	MaxKeySize = 1024
	// MaxBlobsPerObject bounds a manifest, and with it an object, to 512 GiB.
	MaxBlobsPerObject = 1 << 16
	// MaxListCount is the largest number of entries in one page of a listing.
	MaxListCount = 1000
	// MaxBucketCount bounds the buckets, which every member holds in memory.
	MaxBucketCount = 10_000
	// MaxAccessKeyCount does the same for the access keys.
	MaxAccessKeyCount = 10_000
)

// Object is the manifest of one version of a key, or a delete marker. MarshalBinary defines its encoding.
type Object struct {
	Key string
	// Version, IsNullVersion and ModifiedAt are assigned at commit.
	Version       VersionID
	IsNullVersion bool
	// ModifiedAt is in milliseconds since the Unix epoch.
	ModifiedAt int64
	// SharesDate means that another object of the same second has been current under Key. It needs Format4.
	SharesDate bool
	// HiddenDate, unless zero, is the highest date among the deleted objects of Key, in seconds since the Unix epoch.
	// It is set only if it exceeds ModifiedAt and PromotedAt, and needs Format4.
	HiddenDate int64
	// PromotedAt, unless zero, is when the removal of a newer version last made this one current. It needs Format4.
	PromotedAt     int64
	IsDeleteMarker bool
	StorageClass   StorageClass
	Size           int64
	// MD5 is the digest of the body or, for a multipart object, of its parts' digests.
	MD5 [16]byte
	// PartCount is zero unless the object is a completed multipart upload.
	PartCount  int
	Checksum   Checksum
	Attributes Attributes
	// Blobs hold the body in order. An empty object has at most one, without content.
	Blobs []BlobRef
	// Parts has PartCount entries, except in a listing.
	Parts []PartSummary
	Seals Seals
	// Origin is assigned at commit from Format4, in a bucket that has or had versioning. Otherwise it is zero.
	Origin VersionOrigin
	// History is nil unless the tags or the ACL have changed in Format4.
	History *AttributeHistory
	// FirstVersion is zero unless the version got its blobs from another one in Format4. See GetFirstVersion.
	FirstVersion VersionID
	// Lock belongs to this version alone. No copy, undo or restore passes it on.
	Lock ObjectLock
}

// GetFirstVersion returns the version for which the content was uploaded.
func (o *Object) GetFirstVersion() VersionID { return cmp.Or(o.FirstVersion, o.Version) }

// CanShareBlobs reports whether a copy of o in class may have its blobs. An empty object has no bytes to save, and
// blobs that may be in stripes never return to replicas.
func (o *Object) CanShareBlobs(class StorageClass) bool {
	return o.Size > 0 && (class.IsCoded() || !o.StorageClass.IsCoded())
}

// VersionOrigin records how a version became the newest, which the remaining versions of its key do not show
// once one has been removed.
type VersionOrigin struct {
	_       struct{} `cbor:",toarray"`
	IsKnown bool
	// Predecessor is the object that was current until then, or zero if the key had none.
	Predecessor VersionID
	// UndoTarget is the time to which an undo returned the key, in milliseconds since the Unix epoch, or zero.
	// From Format6, a copy inherits it, because it has the content that was brought back.
	UndoTarget int64
	// TimeOffset is Object.ModifiedAt minus the time of the write, in milliseconds. It is positive if the previous
	// version came from a faster clock, and is set even if IsKnown is not.
	TimeOffset int64
}

// IsDirectSuccessor reports whether the version certainly replaced the object with the ID older, and not
// a later version or delete marker that has been removed.
func (o VersionOrigin) IsDirectSuccessor(older VersionID) bool {
	return o.Predecessor != 0 && o.Predecessor <= older
}

// FormatETag returns the object's entity tag without quotes.
func (o *Object) FormatETag() string { return string(AppendETag(nil, o.MD5, o.PartCount)) }

// AppendETag appends what FormatETag returns for an object with this MD5 and PartCount.
func AppendETag(text []byte, digest [16]byte, partCount int) []byte {
	text = hex.AppendEncode(text, digest[:])
	if partCount > 0 {
		text = strconv.AppendInt(append(text, '-'), int64(partCount), 10)
	}
	return text
}

// DefaultContentType is the type of an object that was stored without one.
const DefaultContentType = "binary/octet-stream"

// ContentHeaderNames are the standard headers that are stored with an object.
var ContentHeaderNames = []string{
	"Content-Type", "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires",
}

// Attributes are the properties that a client attaches to an object.
type Attributes struct {
	// Headers are the content headers and the user metadata, with lower-case names.
	Headers []Pair `cbor:"1,keyasint,omitempty"`
	Tags    []Pair `cbor:"2,keyasint,omitempty"`
	// IsPublic is set by the canned ACL public-read.
	IsPublic bool `cbor:"3,keyasint,omitempty"`
}

// Pair is a header or a tag.
type Pair struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Value string
}

// ChecksumAlgorithm identifies an S3 checksum algorithm. The values are stored.
type ChecksumAlgorithm uint8

// The checksum algorithms.
const (
	ChecksumNone ChecksumAlgorithm = iota
	ChecksumCRC32
	ChecksumCRC32C
	ChecksumCRC64NVME
	ChecksumSHA1
	ChecksumSHA256
)

// GetName returns the algorithm's name in S3, which is empty for ChecksumNone.
func (a ChecksumAlgorithm) GetName() string {
	return [...]string{"", "CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"}[a]
}

// Checksum is the S3 checksum that a client sent or asked for.
type Checksum struct {
	Algorithm ChecksumAlgorithm `cbor:"1,keyasint,omitempty"`
	// IsComposite means that Value is computed over the parts' checksums and not over the body.
	IsComposite bool   `cbor:"2,keyasint,omitempty"`
	Value       []byte `cbor:"3,keyasint,omitempty"`
}

// PartSummary describes one part of a completed multipart object.
type PartSummary struct {
	_        struct{} `cbor:",toarray"`
	Number   int
	Size     int64
	Checksum []byte
}

// Upload is a multipart upload, or the staging area of a PUT of several blobs.
type Upload struct {
	Key string `cbor:"1,keyasint"`
	// ID and CreatedAt, in milliseconds since the Unix epoch, are assigned at commit.
	ID        UploadID `cbor:"2,keyasint,omitempty"`
	CreatedAt int64    `cbor:"3,keyasint,omitempty"`
	// IsInternal marks the staging area of a PUT. It is never listed, and it expires when it has
	// been idle for the collection grace period.
	IsInternal bool `cbor:"4,keyasint,omitempty"`
	// Checksum has no value. It names the algorithm and type that the client chose.
	Checksum   Checksum   `cbor:"5,keyasint,omitzero"`
	Attributes Attributes `cbor:"6,keyasint,omitzero"`
	// Completed is the resulting object, without blobs, once the upload is complete. The record
	// stays for a while, so that a repeated Complete gets the same answer and has no effect.
	Completed *Object `cbor:"7,keyasint,omitempty"`

	// The remaining fields need Format4.

	// IfMatch and IfAbsent are the conditions of CreateMultipartUpload, which the gateway adds to the completion.
	IfMatch  string `cbor:"110,keyasint,omitempty"`
	IfAbsent bool   `cbor:"111,keyasint,omitempty"`
	// IsSealed means that every blob of Completed is sealed.
	IsSealed bool `cbor:"112,keyasint,omitempty"`

	// StorageClass is that of the completed object.
	StorageClass StorageClass `cbor:"870,keyasint,omitempty"`
	// Lock is what the client has asked for the completed object.
	Lock ObjectLock `cbor:"1010,keyasint,omitzero"`
	// IsCounted means that the bucket's usage includes this multipart upload, with CountedBytes for its parts and
	// staged blobs. The index sets both from Format6.
	IsCounted    bool  `cbor:"1011,keyasint,omitempty"`
	CountedBytes int64 `cbor:"1012,keyasint,omitempty"`
}

// Part is one uploaded part of a multipart upload.
type Part struct {
	Number int `cbor:"1,keyasint"`
	// Revision and ModifiedAt are assigned at commit. Revision changes when the part is replaced.
	Revision   uint64    `cbor:"2,keyasint,omitempty"`
	ModifiedAt int64     `cbor:"3,keyasint,omitempty"`
	Size       int64     `cbor:"4,keyasint,omitempty"`
	MD5        [16]byte  `cbor:"5,keyasint"`
	Checksum   Checksum  `cbor:"6,keyasint,omitzero"`
	Blobs      []BlobRef `cbor:"7,keyasint,omitempty"`
	Seals      Seals     `cbor:"8,keyasint,omitempty"`
	// UndoTarget is VersionOrigin.UndoTarget of the version from which the part was copied. It needs Format6.
	UndoTarget int64 `cbor:"1460,keyasint,omitempty"`
}
