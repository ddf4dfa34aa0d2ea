// Package change describes what the index has done to the versions of a key. A command says what a client asked for.
// A Change is the result: a refused command has none, and it names the versions that the index has assigned.
package change

import "photostore/internal/cluster/model"

// Kind is the operation of a Change. The values are stored.
type Kind uint8

// The kinds of changes.
const (
	// KindPut adds the version of a PUT, a form upload or a copy.
	KindPut Kind = iota + 1
	// KindCompletion adds the version of a multipart upload.
	KindCompletion
	// KindLink adds a version that shares the blobs of another one.
	KindLink
	// KindRewrite replaces the current null version by one with the same blobs and other attributes.
	KindRewrite
	// KindMarker adds a delete marker.
	KindMarker
	// KindRemoval removes a version or a delete marker permanently.
	KindRemoval
	// KindUpdate sets the tags or the ACL of a version.
	KindUpdate
	// KindReencryption gives a version other blobs with the same content.
	KindReencryption
	// KindAttributeExpiry removes former tags and ACLs from a version's history.
	KindAttributeExpiry
	// KindTransition gives a version the storage class of a lifecycle rule.
	KindTransition
)

// Change is the result of one command for one key.
type Change struct {
	// LogIndex and Position, the index of the command in its batch, order all changes of a lineage. A command has at
	// most one change.
	LogIndex model.LogIndex `cbor:"1,keyasint,omitempty"`
	Position int            `cbor:"2,keyasint,omitempty"`
	// Time is the cluster time of the log entry, in milliseconds since the Unix epoch.
	Time   int64          `cbor:"3,keyasint,omitempty"`
	Kind   Kind           `cbor:"4,keyasint,omitempty"`
	Bucket model.BucketID `cbor:"5,keyasint,omitempty"`
	Key    string         `cbor:"6,keyasint,omitempty"`
	// Version is the version that was added, edited or removed.
	Version Version `cbor:"7,keyasint"`
	// ReplacedVersion and CurrentVersion are the key's current object before and after the change, or zero for none.
	ReplacedVersion model.VersionID `cbor:"8,keyasint,omitempty"`
	CurrentVersion  model.VersionID `cbor:"9,keyasint,omitempty"`
	// Destroyed is the version that no longer exists: Version itself for KindRemoval, or the null version that a new
	// one has replaced. Otherwise it is the zero value.
	Destroyed Version `cbor:"10,keyasint,omitzero"`
	// IsExpiry means that a lifecycle rule has caused the change.
	IsExpiry bool `cbor:"11,keyasint,omitempty"`
	// SetsTags and SetsACL accompany KindUpdate.
	SetsTags bool `cbor:"12,keyasint,omitempty"`
	SetsACL  bool `cbor:"13,keyasint,omitempty"`
}

// Version describes an object or a delete marker.
type Version struct {
	ID model.VersionID `cbor:"1,keyasint,omitempty"`
	// WrittenAt is model.Object.GetWriteTime.
	WrittenAt      int64 `cbor:"2,keyasint,omitempty"`
	Size           int64 `cbor:"3,keyasint,omitempty"`
	IsNullVersion  bool  `cbor:"4,keyasint,omitempty"`
	IsDeleteMarker bool  `cbor:"5,keyasint,omitempty"`
	IsPublic       bool  `cbor:"6,keyasint,omitempty"`
}

// DescribeVersion returns the description of object.
func DescribeVersion(object *model.Object) Version {
	return Version{
		ID: object.Version, WrittenAt: object.GetWriteTime(), Size: object.Size, IsNullVersion: object.IsNullVersion,
		IsDeleteMarker: object.IsDeleteMarker, IsPublic: object.Attributes.IsPublic,
	}
}
