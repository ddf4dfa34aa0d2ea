package indexcmd

import "photostore/internal/cluster/model"

// LinkVersion adds a newest version that shares the blobs of an existing version, so it moves no
// bytes. The source has the same key, in the same or another bucket. It needs model.Format3.
//
// Within one bucket it needs versioning enabled, and so never replaces a version. A zero SourceVersion
// adds a delete marker.
type LinkVersion struct {
	Target        ObjectKey       `cbor:"1,keyasint"`
	SourceBucket  model.BucketID  `cbor:"2,keyasint"`
	SourceVersion model.VersionID `cbor:"3,keyasint"`
	// IfNewest is the version or delete marker that Target must have as its newest, or zero for none.
	// Otherwise the command fails with model.CodePreconditionFailed.
	IfNewest model.VersionID `cbor:"4,keyasint,omitempty"`
	// Attributes, unless nil, replace those that the source has at commit.
	Attributes *model.Attributes `cbor:"5,keyasint,omitempty"`
	// KeepsKeyPrivate makes the new version private unless Target's current version is public.
	KeepsKeyPrivate bool `cbor:"6,keyasint,omitempty"`
	// UndoTarget becomes model.VersionOrigin.UndoTarget. It is ignored before model.Format4.
	UndoTarget int64 `cbor:"20,keyasint,omitempty"`
	// IfUnchangedAfter, unless zero, fails the command with model.CodePreconditionFailed if Target's newest version
	// became the newest, or got other tags or another ACL, after that log index. It is ignored before model.Format4.
	// Only the logs of releases before 0.6.0 have it.
	IfUnchangedAfter model.LogIndex `cbor:"21,keyasint,omitempty"`
}

// ReplaceBlobs gives a version other blobs with the same content, and changes nothing else. It fails
// with model.CodePreconditionFailed unless Version exists and begins with IfFirstBlob. It needs
// model.Format3.
type ReplaceBlobs struct {
	Target      ObjectKey       `cbor:"1,keyasint"`
	Version     model.VersionID `cbor:"2,keyasint"`
	IfFirstBlob model.BlobID    `cbor:"3,keyasint"`
	Blobs       []model.BlobRef `cbor:"4,keyasint"`
	Seals       model.Seals     `cbor:"5,keyasint"`
	// Placement and Upload are as in PutObject.
	Placement *PlacementProof `cbor:"6,keyasint,omitempty"`
	Upload    model.UploadID  `cbor:"7,keyasint,omitempty"`
	// SealedTags are the tags in the descriptor of the last blob. They are ignored before model.Format4.
	SealedTags []model.Pair `cbor:"230,keyasint,omitempty"`
}

// SharedSource is the version whose blobs a copy shares. The state machine reads it when it applies the copy, so
// the copy gets only blobs that are live then. If it cannot, it fails with ErrSourceNotShareable.
type SharedSource struct {
	Key ObjectKey `cbor:"1,keyasint"`
	// Version is never model.LatestVersion or model.NullVersion.
	Version model.VersionID `cbor:"2,keyasint"`
	// Record may be nil.
	Record *CopyRecord `cbor:"2470,keyasint,omitempty"`
}

// CopyRecord is a new blob with the label of a shared copy, whose content lists the shared blobs. Salvage reads it.
type CopyRecord struct {
	Blob      model.BlobRef  `cbor:"1,keyasint"`
	Seal      model.Seal     `cbor:"2,keyasint"`
	Placement PlacementProof `cbor:"3,keyasint"`
	// FirstSharedBlob begins the list. The source must still have it.
	FirstSharedBlob model.BlobID `cbor:"4,keyasint"`
	// KeptTags has the source's tags in the label, for SelfCopy.KeepsTags. The source must still have them.
	KeptTags []model.Pair `cbor:"5,keyasint,omitempty"`
}

// ErrSourceNotShareable is a stored result, which a gateway recognizes by its message. It then copies the bytes.
var ErrSourceNotShareable = model.Errorf(model.CodeUnavailable,
	"the source of the copy has been removed, or its blobs cannot be shared")
