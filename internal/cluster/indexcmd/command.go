// Package indexcmd defines the mutations of the index. A Batch is stored in the Raft log, so its
// field numbers never change.
package indexcmd

import (
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// BatchVersion is the version of a Batch that does not set the cluster's format.
const BatchVersion = 1

// SelectBatchVersion returns the version of a Batch of commands: the format that they set, or else
// BatchVersion. Every release stops applying the log at a version above those that it knows. An older
// release therefore cannot skip a format upgrade and then apply the later entries by its own rules.
func SelectBatchVersion(commands []Command) int {
	version := BatchVersion
	for index := range commands {
		version = max(version, int(commands[index].UpgradeFormat))
		if initialize := commands[index].Initialize; initialize != nil {
			version = max(version, int(initialize.Format))
		}
	}
	return version
}

// Batch is one Raft proposal: the commands that one client had waiting. The commands are applied
// in order, and each succeeds or fails by itself.
//
// A client resends the same bytes until it has the result. The state machine applies a
// (Session, Sequence) at most once and returns the first result again (invariant I2).
type Batch struct {
	Version int             `cbor:"1,keyasint"`
	Cluster model.ClusterID `cbor:"2,keyasint,omitempty"`
	Lineage model.Lineage   `cbor:"3,keyasint,omitempty"`
	// Session is drawn at random by each client. Sequence starts at 1. Batches of one session
	// may arrive in any order.
	Session  uint64 `cbor:"4,keyasint,omitempty"`
	Sequence uint64 `cbor:"5,keyasint,omitempty"`
	// AckedSequence is the sequence up to which the client needs no result any more. The state
	// machine drops those results and never applies those sequences.
	AckedSequence uint64 `cbor:"6,keyasint,omitempty"`
	// Generation is the newest generation that the client knew. A batch below the floor is refused,
	// which lets the state machine drop a session whose batches are all below the floor.
	Generation model.Generation `cbor:"7,keyasint,omitempty"`
	// KnownIndex is the newest log index that the client knew before it checked that its own
	// clients were still connected. A command whose key or bucket was changed after KnownIndex by
	// another batch fails with model.CodeConflict (invariant I6). See also Command.ConflictsWithBatch.
	KnownIndex model.LogIndex `cbor:"8,keyasint,omitempty"`
	// Time is the client's clock in milliseconds since the Unix epoch. It sets the timestamps before
	// model.Format5.
	Time     int64     `cbor:"9,keyasint,omitempty"`
	Commands []Command `cbor:"10,keyasint"`
	// DelayedKnownIndexes replaces KnownIndex for the commands at some positions, which the store has
	// delayed for so long that their clients may have left unnoticed. It needs model.Format2.
	DelayedKnownIndexes map[int]model.LogIndex `cbor:"11,keyasint,omitempty"`
	// DeadlineIndexes has the log index that was known at the deadline of a delayed command, if its entry in
	// DelayedKnownIndexes was raised past the changes of earlier requests, or lowered for a silent connection.
	// It needs model.Format4.
	DeadlineIndexes map[int]model.LogIndex `cbor:"260,keyasint,omitempty"`
	// Stamp is added by the leader. It sets the timestamps from model.Format5.
	Stamp *Stamp `cbor:"580,keyasint,omitempty"`
}

// HasOnlyDeletes reports whether every command is a DeleteObject.
func (b *Batch) HasOnlyDeletes() bool {
	for index := range b.Commands {
		if b.Commands[index].DeleteObject == nil {
			return false
		}
	}
	return true
}

// BatchResult is the state machine's answer to a Batch.
type BatchResult struct {
	// Error refuses the whole batch: model.CodeWrongCluster, or model.CodeOutcomeUnknown for a batch
	// that is below the floor or already acknowledged, of which an earlier copy may have been applied.
	Error   *model.Error    `cbor:"1,keyasint,omitempty"`
	Results []CommandResult `cbor:"2,keyasint,omitempty"`
	// Index is the log index at which the batch was applied. It is zero in model.Format1.
	Index model.LogIndex `cbor:"3,keyasint,omitempty"`
}

// Command is one mutation of the index. Exactly one field is set.
type Command struct {
	PutObject      *PutObject      `cbor:"1,keyasint,omitempty"`
	DeleteObject   *DeleteObject   `cbor:"2,keyasint,omitempty"`
	UpdateObject   *UpdateObject   `cbor:"3,keyasint,omitempty"`
	CreateUpload   *CreateUpload   `cbor:"4,keyasint,omitempty"`
	StageBlob      *StageBlob      `cbor:"5,keyasint,omitempty"`
	PutPart        *PutPart        `cbor:"6,keyasint,omitempty"`
	CompleteUpload *CompleteUpload `cbor:"7,keyasint,omitempty"`
	AbortUpload    *UploadRef      `cbor:"8,keyasint,omitempty"`

	CreateBucket *model.Bucket   `cbor:"9,keyasint,omitempty"`
	UpdateBucket *UpdateBucket   `cbor:"10,keyasint,omitempty"`
	DeleteBucket *model.BucketID `cbor:"11,keyasint,omitempty"`
	// DeletedBucketName may accompany DeleteBucket, for package arrivals. It is not sent.
	DeletedBucketName string `cbor:"-"`

	Initialize      *Initialize      `cbor:"12,keyasint,omitempty"`
	CreateAccessKey *model.AccessKey `cbor:"13,keyasint,omitempty"`
	UpdateAccessKey *UpdateAccessKey `cbor:"971,keyasint,omitempty"`
	// RevokeAccessKey is the ID of the key to remove.
	RevokeAccessKey *string         `cbor:"14,keyasint,omitempty"`
	UpdateSettings  *UpdateSettings `cbor:"15,keyasint,omitempty"`
	MapChange       *ring.Change    `cbor:"16,keyasint,omitempty"`
	Maintenance     *Maintenance    `cbor:"17,keyasint,omitempty"`
	UpdateMirror    *UpdateMirror   `cbor:"40,keyasint,omitempty"`
	UpdateGateways  *UpdateGateways `cbor:"75,keyasint,omitempty"`
	SetClock        *SetClock       `cbor:"580,keyasint,omitempty"`
	RewriteObject   *RewriteObject  `cbor:"18,keyasint,omitempty"`
	// UpgradeFormat raises the cluster's format. Only the leader proposes it.
	UpgradeFormat model.Format `cbor:"19,keyasint,omitempty"`
	AddDataKey    *AddDataKey  `cbor:"30,keyasint,omitempty"`

	LinkVersion     *LinkVersion     `cbor:"55,keyasint,omitempty"`
	ReplaceBlobs    *ReplaceBlobs    `cbor:"56,keyasint,omitempty"`
	SetLogNodes     *SetLogNodes     `cbor:"520,keyasint,omitempty"`
	AbandonLogNodes *AbandonLogNodes `cbor:"500,keyasint,omitempty"`
	AddStripe       *AddStripe       `cbor:"814,keyasint,omitempty"`

	UpdateDestination *UpdateDestination `cbor:"930,keyasint,omitempty"`
	AcknowledgeEvents *AcknowledgeEvents `cbor:"931,keyasint,omitempty"`
	RecordInventory   *RecordInventory   `cbor:"1011,keyasint,omitempty"`

	// BeginRewind, FinishRewind and Rewind need model.Format6.
	BeginRewind  *BeginRewind `cbor:"1400,keyasint,omitempty"`
	FinishRewind *RewindID    `cbor:"1401,keyasint,omitempty"`
	// Rewind may accompany a change of a key, or CreateBucket. The command then fails with
	// model.CodePreconditionFailed if anybody else has changed the key, or deleted the bucket, during that rewind.
	Rewind RewindID `cbor:"1402,keyasint,omitempty"`

	// IsBackdated may accompany a PutObject that has an upload. It then takes effect just before a later write or
	// delete of its key, or fails with model.CodeConflict. Both fields need model.Format3.
	IsBackdated      bool       `cbor:"85,keyasint,omitempty"`
	ForbidBackdating *UploadRef `cbor:"86,keyasint,omitempty"`

	// AccessKey may accompany any command, which then fails unless that key still exists. It needs model.Format4.
	AccessKey AccessKeyRef `cbor:"110,keyasint,omitzero"`

	// IgnoresQuota accompanies a command of an undo or a restore, which no quota may prevent.
	IgnoresQuota bool `cbor:"1010,keyasint,omitempty"`

	// PolicyVersion is the model.SumPolicyVersions under which an S3 request was allowed. Its command fails with
	// ErrPolicyChanged unless that is still current. It needs model.Format6.
	PolicyVersion uint64 `cbor:"970,keyasint,omitempty"`
	// SourceBucket is another bucket from which the request copies. PolicyVersion then includes that bucket's.
	SourceBucket model.BucketID `cbor:"972,keyasint,omitempty"`

	// Attempt may accompany the command of a signed S3 request. It is ignored before model.Format5.
	Attempt *Attempt `cbor:"600,keyasint,omitempty"`
	// UniqueCall, SlowBody and RecordRetry need model.Format6. The first two may accompany Attempt.
	//
	// UniqueCall is Attempt.Call for a client that never reuses the ID of a call, so that no date is compared. It is
	// a hash of the request's headers and URL, and is thus equal even if the attempts have different commands.
	UniqueCall  uint64       `cbor:"601,keyasint,omitempty"`
	SlowBody    *SlowBody    `cbor:"602,keyasint,omitempty"`
	RecordRetry *RecordRetry `cbor:"603,keyasint,omitempty"`
	// FormerFingerprint, unless zero, is what Attempt.Fingerprint would have been before model.Format6, which it needs.
	FormerFingerprint uint32 `cbor:"604,keyasint,omitempty"`
	// ConflictsWithBatch counts the preceding commands of the batch as changes after the known index, because the
	// request may be older than theirs. It needs model.Format6.
	ConflictsWithBatch bool `cbor:"605,keyasint,omitempty"`

	// FirstDataKey may accompany an Initialize or an UpgradeFormat to model.Format4, which then adds it unless the
	// index has a data key. No copy of the index in the new format then precedes that key.
	FirstDataKey *model.DataKey `cbor:"160,keyasint,omitempty"`
}

// AccessKeyRef names one creation of an access key, whose rights never change.
type AccessKeyRef struct {
	_         struct{} `cbor:",toarray"`
	ID        string
	CreatedAt int64
}

// ErrAccessKeyRevoked is a stored result, which a gateway recognizes by its message.
var ErrAccessKeyRevoked = model.Errorf(model.CodeAccessDenied, "the access key was revoked during the request")

// CommandResult is the outcome of one Command. A command that fails changes nothing that a query reads.
type CommandResult struct {
	Error *model.Error `cbor:"1,keyasint,omitempty"`
	// Version, IsNullVersion and IsDeleteMarker describe the version that was written, updated or
	// removed. Version is zero if a delete found nothing to remove.
	Version        model.VersionID `cbor:"2,keyasint,omitempty"`
	IsNullVersion  bool            `cbor:"3,keyasint,omitempty"`
	IsDeleteMarker bool            `cbor:"4,keyasint,omitempty"`
	// ModifiedAt is the timestamp of the version or part that was written.
	ModifiedAt int64 `cbor:"5,keyasint,omitempty"`
	// TimeOffset is model.VersionOrigin.TimeOffset of the version that an undo has added before model.Format5.
	TimeOffset int64 `cbor:"412,keyasint,omitempty"`
	// Upload is set by CreateUpload.
	Upload model.UploadID `cbor:"6,keyasint,omitempty"`
	// IsSealed is set by a CompleteUpload whose parts are all sealed.
	IsSealed bool `cbor:"20,keyasint,omitempty"`
	// Rewind is set by BeginRewind.
	Rewind *BegunRewind `cbor:"1400,keyasint,omitempty"`
}

// ObjectKey names a key in one creation of a bucket.
type ObjectKey struct {
	_      struct{} `cbor:",toarray"`
	Bucket model.BucketID
	Key    string
}

// GetObjectKey returns the key whose versions the command changes, if there is one.
func (c *Command) GetObjectKey() (ObjectKey, bool) {
	switch {
	case c.PutObject != nil:
		return ObjectKey{Bucket: c.PutObject.Bucket, Key: c.PutObject.Object.Key}, true
	case c.DeleteObject != nil:
		return c.DeleteObject.Target, true
	case c.UpdateObject != nil:
		return c.UpdateObject.Target, true
	case c.RewriteObject != nil:
		return c.RewriteObject.Target, true
	case c.LinkVersion != nil:
		return c.LinkVersion.Target, true
	case c.ReplaceBlobs != nil:
		return c.ReplaceBlobs.Target, true
	case c.CompleteUpload != nil:
		return c.CompleteUpload.Upload.Target, true
	}
	return ObjectKey{}, false
}

// PlacementProof proves that a blob is durable on its partition's owners (invariant I1).
type PlacementProof struct {
	_     struct{} `cbor:",toarray"`
	Epoch model.Epoch
	Acks  []model.Ack
}

// Condition is evaluated against the newest version of a key when the command is applied.
type Condition struct {
	// IfMatch is an entity tag without quotes, or "*" for any object. A write fails with
	// model.CodeNoSuchKey if there is no object, and model.CodePreconditionFailed if the tag differs.
	IfMatch string `cbor:"1,keyasint,omitempty"`
	// IfAbsent requires that there is no object.
	IfAbsent bool `cbor:"2,keyasint,omitempty"`
	// IfVersion, unless zero, requires that version, so that a copy onto its source undoes no write.
	IfVersion model.VersionID `cbor:"3,keyasint,omitempty"`
	// IfReversible fails with model.CodeAccessDenied if the command would remove or replace the null
	// version. It needs model.Format3.
	IfReversible bool `cbor:"40,keyasint,omitempty"`
}

// PutObject commits a new version.
type PutObject struct {
	Bucket model.BucketID `cbor:"1,keyasint"`
	Object model.Object   `cbor:"2,keyasint"`
	// Placement belongs to the last blob of Object. Without it that blob is staged like the others.
	Placement *PlacementProof `cbor:"3,keyasint,omitempty"`
	// Upload is the internal upload under which blobs were staged, or zero. The command ends it.
	Upload    model.UploadID `cbor:"4,keyasint,omitempty"`
	Condition Condition      `cbor:"5,keyasint,omitzero"`
	Source    SelfCopy       `cbor:"20,keyasint,omitzero"`
	// SharedSource, unless nil, supplies the blobs of Object, and its parts if it has a PartCount. It needs
	// model.Format6.
	SharedSource *SharedSource `cbor:"874,keyasint,omitempty"`
	// EventType is model.EventPut, model.EventPost or model.EventCopy.
	EventType model.EventType `cbor:"930,keyasint,omitempty"`
}

// SelfCopy makes a copy within one key atomic. The gateway has read the source earlier, so the state
// machine checks that it still exists and takes what may have changed. model.Format1 ignores it.
type SelfCopy struct {
	// Version is zero unless the command is such a copy. It is never model.NullVersion.
	Version model.VersionID `cbor:"1,keyasint,omitempty"`
	// KeepsTags replaces the command's tags by those that Version has at commit.
	KeepsTags bool `cbor:"2,keyasint,omitempty"`
	// ChecksTags requires that Version has ExpectedTags, on which a policy depends. It needs model.Format6.
	ChecksTags   bool         `cbor:"970,keyasint,omitempty"`
	ExpectedTags []model.Pair `cbor:"971,keyasint,omitempty"`
}

// DeleteObject removes the given version. With model.LatestVersion it removes the object or adds
// a delete marker, as the bucket's versioning state requires. A missing key is no error.
type DeleteObject struct {
	Target    ObjectKey       `cbor:"1,keyasint"`
	Version   model.VersionID `cbor:"2,keyasint,omitempty"`
	Condition Condition       `cbor:"3,keyasint,omitzero"`
	// IsLost counts the version in model.Settings.LostVersionCount. It is ignored before model.Format4.
	IsLost bool `cbor:"20,keyasint,omitempty"`
	// BypassesGovernance ignores a retention with model.RetentionGovernance.
	BypassesGovernance bool `cbor:"1010,keyasint,omitempty"`
}

// UpdateObject replaces the given attributes of an existing version.
type UpdateObject struct {
	Target   ObjectKey       `cbor:"1,keyasint"`
	Version  model.VersionID `cbor:"2,keyasint,omitempty"`
	SetTags  bool            `cbor:"3,keyasint,omitempty"`
	Tags     []model.Pair    `cbor:"4,keyasint,omitempty"`
	IsPublic *bool           `cbor:"5,keyasint,omitempty"`
	// ChecksTags requires that the version has ExpectedTags, on which a policy depends. It needs model.Format6.
	ChecksTags   bool         `cbor:"970,keyasint,omitempty"`
	ExpectedTags []model.Pair `cbor:"971,keyasint,omitempty"`
	// SkipsHistory leaves model.Object.History as it is, because the command restores a value of the upload.
	SkipsHistory bool `cbor:"160,keyasint,omitempty"`
	// Retention, unless nil, and LegalHold, unless zero, replace those of the version. They are ignored before
	// model.Format6. BypassesGovernance is as in DeleteObject.
	Retention          *model.Retention `cbor:"1010,keyasint,omitempty"`
	LegalHold          model.LegalHold  `cbor:"1011,keyasint,omitempty"`
	BypassesGovernance bool             `cbor:"1012,keyasint,omitempty"`
}

// RewriteObject replaces the current null version by one with the same blobs and other attributes.
// Gateways send it only before model.Format6, for a copy of an object onto itself. While versioning is enabled, it
// fails with ErrVersioningChanged.
type RewriteObject struct {
	Target     ObjectKey        `cbor:"1,keyasint"`
	Attributes model.Attributes `cbor:"2,keyasint,omitzero"`
	Condition  Condition        `cbor:"3,keyasint,omitzero"`
	Source     SelfCopy         `cbor:"4,keyasint,omitzero"`
}

// ErrVersioningChanged is a stored result, which a gateway recognizes by its message.
var ErrVersioningChanged = model.Errorf(model.CodeUnavailable,
	"the bucket's versioning state changed during the request")

// UploadRef names an upload.
type UploadRef struct {
	_      struct{} `cbor:",toarray"`
	Target ObjectKey
	ID     model.UploadID
}

// CreateUpload starts an upload.
type CreateUpload struct {
	Bucket model.BucketID `cbor:"1,keyasint"`
	Upload model.Upload   `cbor:"2,keyasint"`
}

// StageBlob enters a blob into the index under an upload, and postpones the upload's expiry.
// With a nil Placement it only postpones the expiry.
type StageBlob struct {
	Upload    UploadRef       `cbor:"1,keyasint"`
	Blob      model.BlobRef   `cbor:"2,keyasint"`
	Placement *PlacementProof `cbor:"3,keyasint,omitempty"`
}

// PutPart adds or replaces a part of a multipart upload.
type PutPart struct {
	Upload UploadRef  `cbor:"1,keyasint"`
	Part   model.Part `cbor:"2,keyasint"`
	// Placement belongs to the last blob of Part. The other blobs are staged under Staging, or else under Upload.
	Placement *PlacementProof `cbor:"3,keyasint,omitempty"`
	// Staging is an internal upload of the same key, which the command ends. It needs model.Format6.
	Staging model.UploadID `cbor:"1457,keyasint,omitempty"`
}

// CompleteUpload links parts into a new version and ends the upload. The state machine takes the
// blobs from the parts in Object.Parts. It fails with model.CodeInvalidPart if one was replaced.
type CompleteUpload struct {
	Upload UploadRef    `cbor:"1,keyasint"`
	Object model.Object `cbor:"2,keyasint"`
	// Revisions has the model.Part.Revision of each entry of Object.Parts.
	Revisions []uint64  `cbor:"3,keyasint"`
	Condition Condition `cbor:"4,keyasint,omitzero"`
	// Placement, unless nil, belongs to the only blob of Object, which has no content and follows
	// the parts' blobs. Its descriptor records the completion on the data disks. It needs model.Format2.
	Placement *PlacementProof `cbor:"10,keyasint,omitempty"`
}

// UpdateBucket replaces the given settings of a bucket.
type UpdateBucket struct {
	Bucket model.BucketID `cbor:"1,keyasint"`
	// IsPrivatePolicy exempts Document from BlockPublicPolicy. It is ignored before model.Format6.
	IsPrivatePolicy bool `cbor:"970,keyasint,omitempty"`
	// Versioning is unchanged if it is model.VersioningOff.
	Versioning   model.Versioning      `cbor:"2,keyasint,omitempty"`
	SetLifecycle bool                  `cbor:"3,keyasint,omitempty"`
	Lifecycle    []model.LifecycleRule `cbor:"4,keyasint,omitempty"`
	// DocumentKind, unless empty, names the document to replace. An empty Document removes it.
	DocumentKind model.DocumentKind `cbor:"5,keyasint,omitempty"`
	Document     []byte             `cbor:"6,keyasint,omitempty"`
	// Lock, which cannot disable Object Lock, and the limits of the quota are ignored before model.Format6.
	Lock         *model.BucketLock `cbor:"1010,keyasint,omitempty"`
	QuotaBytes   *int64            `cbor:"1011,keyasint,omitempty"`
	QuotaObjects *int64            `cbor:"1012,keyasint,omitempty"`
	// Notifications accompanies model.DocumentNotification.
	Notifications []model.NotificationRule `cbor:"930,keyasint,omitempty"`
	// Inventory is ignored before model.Format6.
	Inventory *InventoryChange `cbor:"1013,keyasint,omitempty"`
}

// Initialize is the first command of a cluster. Its batch has no session and carries the new
// cluster ID.
type Initialize struct {
	PartitionCount int             `cbor:"1,keyasint"`
	ReplicaCount   int             `cbor:"2,keyasint"`
	Settings       model.Settings  `cbor:"3,keyasint"`
	AccessKey      model.AccessKey `cbor:"4,keyasint"`
	// Format is zero in a log of release 0.1.0.
	Format model.Format `cbor:"5,keyasint,omitempty"`
	// Adoption, unless nil, makes the index continue a cluster that has lost its own.
	Adoption *Adoption `cbor:"20,keyasint,omitempty"`
}

// Adoption is what a data disk remembers of its cluster's index.
type Adoption struct {
	Cluster    model.ClusterID  `cbor:"1,keyasint"`
	Lineage    model.Lineage    `cbor:"2,keyasint,omitempty"`
	Generation model.Generation `cbor:"3,keyasint,omitempty"`
}

// UpdateSettings replaces the fields of model.Settings that are not nil.
type UpdateSettings struct {
	RepairDelay              *time.Duration `cbor:"1,keyasint,omitempty"`
	GCGrace                  *time.Duration `cbor:"2,keyasint,omitempty"`
	UploadExpiry             *time.Duration `cbor:"3,keyasint,omitempty"`
	BackgroundBytesPerSecond *int64         `cbor:"4,keyasint,omitempty"`
	BackgroundPaused         *bool          `cbor:"5,keyasint,omitempty"`
	CollectionEnabled        *bool          `cbor:"6,keyasint,omitempty"`
	IndexFull                *bool          `cbor:"7,keyasint,omitempty"`
	// AllowUnverifiedCopies turns collection on although ring.Map.CheckCollectionSafety objects.
	AllowUnverifiedCopies bool `cbor:"12,keyasint,omitempty"`
	// SalvagedLineage states that no upload that the restore to this lineage took from the index is
	// unsalvaged, or that the operator has discarded them. Starting collection after a restore needs it.
	SalvagedLineage model.Lineage `cbor:"20,keyasint,omitempty"`
	// LastBackupAt is ignored unless it is later than the stored time.
	LastBackupAt int64 `cbor:"21,keyasint,omitempty"`
	// IsArchive means that LastBackupAt is the progress of an archive. It is ignored before model.Format4.
	IsArchive bool `cbor:"137,keyasint,omitempty"`
	// MovementVnodes needs model.Format2. Only the leader sets it.
	MovementVnodes *int `cbor:"22,keyasint,omitempty"`
	// Open clears model.Settings.IsClosed. AdmittedAccessKey needs model.Format3 and a closed cluster.
	Open              bool    `cbor:"55,keyasint,omitempty"`
	AdmittedAccessKey *string `cbor:"56,keyasint,omitempty"`
	// RefuseFormerKeys makes the index refuse new blobs under the data keys that precede the present sealing key.
	// It is ignored before model.Format4.
	RefuseFormerKeys bool `cbor:"271,keyasint,omitempty"`
}

// Validate returns the reason why the cluster cannot be created, or nil.
func (i *Initialize) Validate() error {
	if _, err := ring.NewMap(i.PartitionCount, i.ReplicaCount); err != nil {
		return err
	}
	return i.Settings.Validate()
}

// AddDataKey stores a data key. It needs model.Format2, and changes nothing if the index has the key.
type AddDataKey struct {
	// Key has a Sequence only if it is imported from a data disk after a restore. Otherwise it gets
	// the next one, and so begins to seal new blobs.
	Key model.DataKey `cbor:"1,keyasint"`
	// IfFirst makes the command change nothing if the index has any data key.
	IfFirst bool `cbor:"2,keyasint,omitempty"`
}
