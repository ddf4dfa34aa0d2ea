package rows

import (
	"encoding/binary"
	"slices"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// SharedList counts the versions that have one list of blobs. The ID of its first blob identifies the list.
type SharedList struct {
	VersionCount uint64
	// CodedCount counts those in a coded class, and CopyCount those in TableLinkedCopy.
	CodedCount, CopyCount uint64
	// StaleSince is the generation of the list's row in TableStaleLabel, if IsStale.
	StaleSince model.Generation
}

// NeedsRow reports whether the list has a row in TableSharedBlobs.
func (l SharedList) NeedsRow() bool { return l.VersionCount > 1 || l.CopyCount > 0 }

// IsCoded reports whether the list has versions, and all are in a coded class.
func (l SharedList) IsCoded() bool { return l.VersionCount > 0 && l.CodedCount == l.VersionCount }

// IsStale reports whether the list has versions, and the labels of its blobs describe none of them.
func (l SharedList) IsStale() bool { return l.VersionCount > 0 && l.CopyCount == l.VersionCount }

// Encode returns the value of a row. That of model.Format4 has only the first field.
func (l SharedList) Encode() []byte {
	value := binary.AppendUvarint(nil, l.VersionCount-1)
	if l.CodedCount > 0 || l.CopyCount > 0 {
		for _, field := range [...]uint64{l.CodedCount, l.CopyCount, uint64(l.StaleSince)} {
			value = binary.AppendUvarint(value, field)
		}
	}
	return value
}

// EncodeSharedBlobsKey returns the key in TableSharedBlobs of the list that begins with first.
func EncodeSharedBlobsKey(first model.BlobID) []byte {
	return append(TableSharedBlobs.EncodePrefix(), first[:]...)
}

// ReadSharedList describes the list of version, which is in the index and has a blob. Most indexes have no shared
// list, and then it reads nothing.
func (s *State) ReadSharedList(reader *Reader, version *model.Object) (list SharedList) {
	var value []byte
	if s.SharedListCount > 0 {
		value = reader.Get(EncodeSharedBlobsKey(version.Blobs[0].ID))
	}
	if value == nil && version.StorageClass.IsCoded() {
		list.CodedCount = 1
	}
	var staleSince uint64
	for _, field := range [...]*uint64{&list.VersionCount, &list.CodedCount, &list.CopyCount, &staleSince} {
		if len(value) > 0 {
			*field, value = reader.DecodeUvarint(value)
		}
	}
	list.VersionCount, list.StaleSince = list.VersionCount+1, model.Generation(staleSince)
	return list
}

// EncodeLinkedCopyPrefix returns the prefix in TableLinkedCopy of the list that begins with first.
func EncodeLinkedCopyPrefix(first model.BlobID) []byte {
	return append(TableLinkedCopy.EncodePrefix(), first[:]...)
}

// EncodeLinkedCopyKey returns the key in TableLinkedCopy of version, which has a blob.
func EncodeLinkedCopyKey(version *model.Object) []byte {
	return binary.BigEndian.AppendUint64(EncodeLinkedCopyPrefix(version.Blobs[0].ID), uint64(version.Version))
}

// LinkedCopy is a row of TableLinkedCopy.
type LinkedCopy struct {
	_       struct{} `cbor:",toarray"`
	Target  indexcmd.ObjectKey
	Version model.VersionID
	// Record is the blob of the version's indexcmd.CopyRecord, or nil. This row holds its only reference.
	Record *model.BlobRef
}

// UnmarshalCBOR implements cbor.Unmarshaler. It also accepts a row that ends before Record.
func (c *LinkedCopy) UnmarshalCBOR(data []byte) error {
	const twoItemHead, threeItemHead, null = 0x82, 0x83, 0xf6
	if len(data) > 0 && data[0] == twoItemHead {
		data = slices.Concat([]byte{threeItemHead}, data[1:], []byte{null})
	}
	type plainLinkedCopy LinkedCopy
	return codec.Unmarshal(data, (*plainLinkedCopy)(c))
}

// StaleLabel is a row of TableStaleLabel.
type StaleLabel struct {
	_ struct{} `cbor:",toarray"`
	// Uptime is when the last version that the labels describe released the list.
	Uptime time.Duration
}

// EncodeStaleLabelKey returns the key in TableStaleLabel of the list that begins with first.
func EncodeStaleLabelKey(since model.Generation, first model.BlobID) []byte {
	return TableStaleLabel.EncodeOwnedBlobKey(uint64(since), first)
}
