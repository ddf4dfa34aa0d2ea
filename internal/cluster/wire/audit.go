package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// MaxAuditCount bounds the blobs in one request or response of an audit.
const MaxAuditCount = 10_000

// The methods with which fsck reads a data node's disk. Each fails with CodeWrongCluster for
// another disk ID.
var (
	// MethodCheckCopies reports the state of the node's copies of some blobs.
	MethodCheckCopies = rpc.Method[CheckCopiesRequest, CheckCopiesResponse]{
		Name: "audit.check", Lane: rpc.LaneBackground, RestrictReadOnly: restrictCheck,
	}
	// MethodListCopies lists what the node stores in a range of partitions, whether it should or not.
	MethodListCopies = rpc.Method[ListCopiesRequest, ListCopiesResponse]{Name: "audit.list", Lane: rpc.LaneBackground}
	// MethodReadCopyName returns the bucket and key that are stored with a blob (I10).
	MethodReadCopyName = rpc.Method[ReadCopyNameRequest, ReadCopyNameResponse]{
		Name: "audit.name", Lane: rpc.LaneBackground,
	}
	// MethodListRecords is MethodListCopies with each copy's name and descriptor, which it reads from
	// the disk. A page may be short although Next is set.
	MethodListRecords = rpc.Method[ListCopiesRequest, ListRecordsResponse]{
		Name: "audit.records", Lane: rpc.LaneBackground,
	}
)

// MethodGetCollectionProgress tells fsck whether a data node's garbage collection has yet to reach a copy.
var MethodGetCollectionProgress = rpc.Method[rpc.Empty, CollectionProgress]{
	Name: "audit.collection", Lane: rpc.LaneBackground,
}

// CollectionProgress is the position of a data node's garbage collection. The deletions that it covers are visible.
type CollectionProgress struct {
	// The node has deleted the orphans of the generations below SweptFloor, and the blobs that left the index in the
	// generations below DeletionCursor.
	SweptFloor     model.Generation `cbor:"1,keyasint,omitempty"`
	DeletionCursor model.Generation `cbor:"2,keyasint,omitempty"`
	// HasUnscannedPartitions means that a partition awaits an audit, or the first attempt to drop it after a move.
	HasUnscannedPartitions bool `cbor:"3,keyasint,omitempty"`
	// ReadCount counts the reads of the index on which this process has collected garbage.
	ReadCount uint64 `cbor:"4,keyasint,omitempty"`
	// IsEnabled is false while collection is off, or while the disk needs a salvage.
	IsEnabled bool `cbor:"5,keyasint,omitempty"`
}

// CopyState is the state of one node's copy of a blob.
type CopyState uint8

// The states of a copy. CopyMissing and CopyCorrupt are proof that the node has no intact copy.
const (
	CopyMissing CopyState = iota
	CopyPresent
	CopyCorrupt
	// CopyUnknown means that the node cannot read where the copy is or may be. It may be intact.
	CopyUnknown
)

// UncertaintyKind says what a node cannot read. A higher value makes more of its answers uncertain.
type UncertaintyKind uint8

// The kinds of Uncertainty.
const (
	// UncertaintyReplacedLog is a log directory that the node had, and that is empty or absent now. It counts like a
	// replaced disk, so its copies are CopyMissing.
	UncertaintyReplacedLog UncertaintyKind = iota + 1
	// UncertaintyUnreadablePages is a part of a disk that works otherwise. A restart is not expected to end it.
	UncertaintyUnreadablePages
	// UncertaintyUnavailableDevice is a disk or a log directory that has just failed a request.
	UncertaintyUnavailableDevice
)

// Uncertainty says why a node may hold an intact copy that it has not shown. The zero value means that it holds none.
type Uncertainty struct {
	Kind   UncertaintyKind `cbor:"1,keyasint,omitempty"`
	Reason string          `cbor:"2,keyasint,omitempty"`
}

// RaiseTo replaces u by other if that has a higher kind.
func (u *Uncertainty) RaiseTo(other Uncertainty) {
	if other.Kind > u.Kind {
		*u = other
	}
}

// CheckCopiesRequest names up to MaxAuditCount blobs. One without blobs asks whether the node's listings are complete.
type CheckCopiesRequest struct {
	DiskID model.DiskID    `cbor:"1,keyasint"`
	Blobs  []model.BlobRef `cbor:"2,keyasint"`
	// Deep asks the node to read and verify every byte.
	Deep bool `cbor:"3,keyasint,omitempty"`
}

// CheckCopiesResponse has the states of the first blobs of the request, at least one. The caller
// asks again for the others.
type CheckCopiesResponse struct {
	States []CopyState `cbor:"1,keyasint"`
	// Uncertainty is the highest that applies to one of States, or to the listings if the request has no blobs.
	Uncertainty Uncertainty `cbor:"2,keyasint,omitzero"`
}

// CopyPosition is a position in the order of a node's copies: by partition, then by ID.
type CopyPosition struct {
	Partition model.PartitionID `cbor:"1,keyasint,omitempty"`
	ID        model.BlobID      `cbor:"2,keyasint"`
}

// ListCopiesRequest selects the copies from From, inclusive, in the partitions below EndPartition.
type ListCopiesRequest struct {
	DiskID       model.DiskID      `cbor:"1,keyasint"`
	From         CopyPosition      `cbor:"2,keyasint"`
	EndPartition model.PartitionID `cbor:"3,keyasint"`
	// Limit, unless zero, bounds a page of MethodListRecords.
	Limit uint16 `cbor:"55,keyasint,omitempty"`
}

// ListCopiesResponse is one page of copies. Next is the From of the next page, or nil.
type ListCopiesResponse struct {
	Blobs []model.BlobRef `cbor:"1,keyasint,omitempty"`
	Next  *CopyPosition   `cbor:"2,keyasint,omitempty"`
}

// StoredRecord describes one copy of a blob.
type StoredRecord struct {
	Ref model.BlobRef `cbor:"1,keyasint"`
	// Bucket is empty if this copy's name and descriptor are unreadable. Another copy may have them.
	Bucket string `cbor:"2,keyasint,omitempty"`
	Key    string `cbor:"3,keyasint,omitempty"`
	// Descriptor is empty for a blob that was written without one.
	Descriptor []byte `cbor:"4,keyasint,omitempty"`
	// IsCorrupt is set if the copy is known to be damaged. The listing does not verify its data.
	IsCorrupt bool `cbor:"5,keyasint,omitempty"`
}

// ListRecordsResponse is one page of records. Next is the From of the next page, or nil.
type ListRecordsResponse struct {
	Records []StoredRecord `cbor:"1,keyasint,omitempty"`
	Next    *CopyPosition  `cbor:"2,keyasint,omitempty"`
}

// ReadCopyNameRequest names a stored blob.
type ReadCopyNameRequest struct {
	DiskID model.DiskID `cbor:"1,keyasint"`
	ID     model.BlobID `cbor:"2,keyasint"`
}

// ReadCopyNameResponse names the object for which a blob was written.
type ReadCopyNameResponse struct {
	Bucket string `cbor:"1,keyasint,omitempty"`
	Key    string `cbor:"2,keyasint,omitempty"`
}
