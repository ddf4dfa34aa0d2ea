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
)

// Cursor orders all changes of a lineage.
type Cursor struct {
	LogIndex model.LogIndex
	// Position is the index of the command in its batch. A command has at most one change.
	Position int
}

// Change is the result of one command for one key.
type Change struct {
	Cursor
	// Time is the timestamp of the log entry, in milliseconds since the Unix epoch.
	Time   int64
	Kind   Kind
	Bucket model.BucketID
	Key    string
	// Version is the version that was added, edited or removed.
	Version Version
	// ReplacedVersion and CurrentVersion are the key's current object before and after the change, or zero for none.
	ReplacedVersion, CurrentVersion model.VersionID
	// Destroyed is the version that no longer exists: Version itself for KindRemoval, or the null version that a new
	// one has replaced. Otherwise it is the zero value.
	Destroyed Version
	// IsExpiry means that a lifecycle rule has caused the change.
	IsExpiry bool
	// SetsTags and SetsACL accompany KindUpdate.
	SetsTags, SetsACL bool
}

// Version describes an object or a delete marker.
type Version struct {
	ID model.VersionID
	// ModifiedAt is in milliseconds since the Unix epoch.
	ModifiedAt                              int64
	Size                                    int64
	IsNullVersion, IsDeleteMarker, IsPublic bool
}

// DescribeVersion returns the description of object.
func DescribeVersion(object *model.Object) Version {
	return Version{
		ID: object.Version, ModifiedAt: object.ModifiedAt, Size: object.Size, IsNullVersion: object.IsNullVersion,
		IsDeleteMarker: object.IsDeleteMarker, IsPublic: object.Attributes.IsPublic,
	}
}
