package policy

import (
	"strings"

	"photostore/internal/cluster/model"
)

// Action is something that a request does. Several actions share an IAM name if a policy does not tell them apart,
// but the rights of an access key do.
type Action uint8

// The actions. The zero value is none, and is never allowed.
const (
	ListAllMyBuckets Action = iota + 1
	CreateBucket
	DeleteBucket
	HeadBucket
	ListBucket
	ListBucketVersions
	ListBucketMultipartUploads
	GetBucketLocation
	GetBucketVersioning
	PutBucketVersioning
	GetBucketACL
	PutBucketACL
	GetBucketPolicy
	PutBucketPolicy
	DeleteBucketPolicy
	GetBucketPolicyStatus
	GetBucketCORS
	PutBucketCORS
	GetLifecycleConfiguration
	PutLifecycleConfiguration
	GetBucketTagging
	PutBucketTagging
	GetEncryptionConfiguration
	PutEncryptionConfiguration
	GetBucketPublicAccessBlock
	PutBucketPublicAccessBlock
	GetBucketOwnershipControls
	PutBucketOwnershipControls
	GetBucketObjectLockConfiguration
	PutBucketObjectLockConfiguration
	GetBucketNotification
	PutBucketNotification
	GetInventoryConfiguration
	PutInventoryConfiguration

	GetObject
	GetObjectVersion
	GetObjectAttributes
	GetObjectVersionAttributes
	PutObject
	DeleteObject
	DeleteObjectVersion
	AbortMultipartUpload
	ListMultipartUploadParts
	GetObjectACL
	GetObjectVersionACL
	PutObjectACL
	PutObjectVersionACL
	// PublishObject accompanies PutObjectACL if that makes an existing object public. Its caller can then read it.
	PublishObject
	PublishObjectVersion
	GetObjectTagging
	GetObjectVersionTagging
	PutObjectTagging
	PutObjectVersionTagging
	DeleteObjectTagging
	DeleteObjectVersionTagging
	// TagNewObject accompanies a PutObject with tags, and RetagByCopy a copy onto its own key that replaces them.
	TagNewObject
	RetagByCopy
	GetObjectRetention
	PutObjectRetention
	GetObjectLegalHold
	PutObjectLegalHold
	BypassGovernanceRetention

	actionCount
)

// trait is a set of properties of an action.
type trait uint16

const (
	// onObject means that the resource is an object, and onService that there is none. Otherwise it is a bucket.
	onObject trait = 1 << iota
	onService
	// lists means that the access has a prefix and a delimiter.
	lists
	// ignoresPrefixes grants the action to an access key whose rights hold only for some prefixes.
	ignoresPrefixes
	// precedesBucket keeps a bucket policy from having any effect.
	precedesBucket
	// managesPolicy cannot be granted to an anonymous caller, nor denied to the owner of all buckets.
	managesPolicy
	// deletes is refused by model.AccessKey.DeniesDeletes. That includes changes of tags, which select a version for
	// lifecycle rules. destroys, and destroysIfUnversioned unless versioning is enabled, are refused by
	// model.AccessKey.DeniesDestruction.
	deletes
	destroys
	destroysIfUnversioned
	// hidesExistingTags means that the action changes a version whose tags are not read first.
	hidesExistingTags
)

type actionSpecification struct {
	// name lacks the prefix "s3:".
	name string
	// rights has the rights of an access key of which any grants the action.
	rights model.Right
	traits trait
	// forVersion, unless zero, replaces the action in a request that names a version.
	forVersion Action
}

const (
	read, write, owner = model.RightRead, model.RightWrite, model.RightOwner
	// Clients probe a bucket and resume their uploads whichever right they hold.
	anyRight = read | write

	changesObject = onObject | hidesExistingTags
	retags        = onObject | deletes | destroysIfUnversioned
)

var specifications = [actionCount]actionSpecification{
	ListAllMyBuckets:                 {"ListAllMyBuckets", anyRight, onService | precedesBucket, 0},
	CreateBucket:                     {"CreateBucket", owner, precedesBucket, 0},
	DeleteBucket:                     {"DeleteBucket", owner, 0, 0},
	HeadBucket:                       {"ListBucket", anyRight, lists | ignoresPrefixes, 0},
	ListBucket:                       {"ListBucket", read, lists, 0},
	ListBucketVersions:               {"ListBucketVersions", read, lists, 0},
	ListBucketMultipartUploads:       {"ListBucketMultipartUploads", anyRight, lists, 0},
	GetBucketLocation:                {"GetBucketLocation", anyRight, ignoresPrefixes, 0},
	GetBucketVersioning:              {"GetBucketVersioning", anyRight, ignoresPrefixes, 0},
	PutBucketVersioning:              {"PutBucketVersioning", owner, 0, 0},
	GetBucketACL:                     {"GetBucketAcl", owner, 0, 0},
	PutBucketACL:                     {"PutBucketAcl", owner, 0, 0},
	GetBucketPolicy:                  {"GetBucketPolicy", owner, managesPolicy, 0},
	PutBucketPolicy:                  {"PutBucketPolicy", owner, managesPolicy, 0},
	DeleteBucketPolicy:               {"DeleteBucketPolicy", owner, managesPolicy, 0},
	GetBucketPolicyStatus:            {"GetBucketPolicyStatus", owner, 0, 0},
	GetBucketCORS:                    {"GetBucketCORS", owner, 0, 0},
	PutBucketCORS:                    {"PutBucketCORS", owner, 0, 0},
	GetLifecycleConfiguration:        {"GetLifecycleConfiguration", owner, 0, 0},
	PutLifecycleConfiguration:        {"PutLifecycleConfiguration", owner, 0, 0},
	GetBucketTagging:                 {"GetBucketTagging", owner, 0, 0},
	PutBucketTagging:                 {"PutBucketTagging", owner, 0, 0},
	GetEncryptionConfiguration:       {"GetEncryptionConfiguration", anyRight, ignoresPrefixes, 0},
	PutEncryptionConfiguration:       {"PutEncryptionConfiguration", owner, 0, 0},
	GetBucketPublicAccessBlock:       {"GetBucketPublicAccessBlock", owner, 0, 0},
	PutBucketPublicAccessBlock:       {"PutBucketPublicAccessBlock", owner, 0, 0},
	GetBucketOwnershipControls:       {"GetBucketOwnershipControls", owner, 0, 0},
	PutBucketOwnershipControls:       {"PutBucketOwnershipControls", owner, 0, 0},
	GetBucketObjectLockConfiguration: {"GetBucketObjectLockConfiguration", anyRight, ignoresPrefixes, 0},
	PutBucketObjectLockConfiguration: {"PutBucketObjectLockConfiguration", owner, 0, 0},
	GetBucketNotification:            {"GetBucketNotification", owner, 0, 0},
	PutBucketNotification:            {"PutBucketNotification", owner, 0, 0},
	GetInventoryConfiguration:        {"GetInventoryConfiguration", owner, 0, 0},
	PutInventoryConfiguration:        {"PutInventoryConfiguration", owner, 0, 0},

	GetObject:                  {"GetObject", read, onObject, GetObjectVersion},
	GetObjectVersion:           {"GetObjectVersion", read, onObject, 0},
	GetObjectAttributes:        {"GetObjectAttributes", read, onObject, GetObjectVersionAttributes},
	GetObjectVersionAttributes: {"GetObjectVersionAttributes", read, onObject, 0},
	PutObject:                  {"PutObject", write, changesObject, 0},
	DeleteObject:               {"DeleteObject", write, changesObject | deletes, DeleteObjectVersion},
	DeleteObjectVersion:        {"DeleteObjectVersion", write, changesObject | deletes | destroys, 0},
	AbortMultipartUpload:       {"AbortMultipartUpload", write, onObject, 0},
	ListMultipartUploadParts:   {"ListMultipartUploadParts", anyRight, onObject, 0},
	GetObjectACL:               {"GetObjectAcl", read, onObject, GetObjectVersionACL},
	GetObjectVersionACL:        {"GetObjectVersionAcl", read, onObject, 0},
	PutObjectACL:               {"PutObjectAcl", write, onObject, PutObjectVersionACL},
	PutObjectVersionACL:        {"PutObjectVersionAcl", write, onObject, 0},
	PublishObject:              {"PutObjectAcl", read, onObject, PublishObjectVersion},
	PublishObjectVersion:       {"PutObjectVersionAcl", read, onObject, 0},
	GetObjectTagging:           {"GetObjectTagging", read, onObject, GetObjectVersionTagging},
	GetObjectVersionTagging:    {"GetObjectVersionTagging", read, onObject, 0},
	PutObjectTagging:           {"PutObjectTagging", write, retags, PutObjectVersionTagging},
	PutObjectVersionTagging:    {"PutObjectVersionTagging", write, retags | destroys, 0},
	DeleteObjectTagging:        {"DeleteObjectTagging", write, retags, DeleteObjectVersionTagging},
	DeleteObjectVersionTagging: {"DeleteObjectVersionTagging", write, retags | destroys, 0},
	TagNewObject:               {"PutObjectTagging", write, onObject, 0},
	RetagByCopy:                {"PutObjectTagging", write, onObject | deletes, 0},
	GetObjectRetention:         {"GetObjectRetention", read, onObject, 0},
	PutObjectRetention:         {"PutObjectRetention", write, changesObject, 0},
	GetObjectLegalHold:         {"GetObjectLegalHold", read, onObject, 0},
	PutObjectLegalHold:         {"PutObjectLegalHold", owner, changesObject, 0},
	BypassGovernanceRetention:  {"BypassGovernanceRetention", owner, changesObject, 0},
}

// String returns the IAM name.
func (a Action) String() string { return "s3:" + specifications[a].name }

// ForVersion returns the action that a request for version needs.
func (a Action) ForVersion(version model.VersionID) Action {
	if variant := specifications[a].forVersion; variant != 0 && version != model.LatestVersion {
		return variant
	}
	return a
}

func (a Action) hasTrait(traits trait) bool { return specifications[a].traits&traits != 0 }

// lowerCaseNames spares each parse of a session policy the conversion of every name.
var lowerCaseNames = func() (names [actionCount]string) {
	for action := range actionCount {
		names[action] = strings.ToLower(action.String())
	}
	return names
}()

// actionSet is indexed by Action.
type actionSet [actionCount]bool

// addMatches adds the actions whose IAM names match pattern, without regard to case, and reports whether any does.
func (s *actionSet) addMatches(pattern string) (hasMatch bool) {
	pattern = strings.ToLower(pattern)
	for action := Action(1); action < actionCount; action++ {
		if MatchPattern(pattern, lowerCaseNames[action]) {
			s[action], hasMatch = true, true
		}
	}
	return hasMatch
}

func (s *actionSet) invert() {
	for action := Action(1); action < actionCount; action++ {
		s[action] = !s[action]
	}
}

// findAction returns a member that matches, or zero.
func (s *actionSet) findAction(matches func(Action) bool) Action {
	for action := Action(1); action < actionCount; action++ {
		if s[action] && matches(action) {
			return action
		}
	}
	return 0
}
