package salvage

import (
	"slices"
	"time"

	"photostore/internal/cluster/model"
)

// Outcome says what CopyBack has done with an upload.
type Outcome string

// The outcomes of an upload that is back in its bucket.
const (
	OutcomeCopied Outcome = "copied"
	// OutcomeCopiedPrivate means that the upload had a public ACL, and is now private.
	OutcomeCopiedPrivate Outcome = "copied-private"
)

// The reasons why an upload stays in the salvage bucket.
const (
	// OutcomeChanged means that a client has written the key since the restore.
	OutcomeChanged Outcome = "changed"
	// OutcomePublic means that the bucket lacks the key, and its policy would publish the upload.
	OutcomePublic Outcome = "public"
	// OutcomeAbsent means that the bucket lacks the key, and a client may have deleted it since the restore.
	OutcomeAbsent Outcome = "absent"
	// OutcomeOlder means that the upload is not known to be newer than the backup and the key's other uploads.
	OutcomeOlder Outcome = "older"
	// OutcomePrecondition means that the upload's If-Match or If-None-Match does not hold.
	OutcomePrecondition Outcome = "precondition"
)

// IsCopied reports whether the upload is back in its bucket.
func (o Outcome) IsCopied() bool { return o == OutcomeCopied || o == OutcomeCopiedPrivate }

// maxCommitDelay exceeds the time from the write of an upload's last blob to its commit, plus the difference
// between two clocks. An upload that precedes the backup by more, and that the backup lacks, has failed.
const maxCommitDelay = time.Minute

// targetKey is a key of an original bucket, to which salvaged uploads may return.
type targetKey struct {
	// versions are newest first.
	versions []*model.Object
	// replacedVersions are those that CopyBack has overwritten. They are read only for a key with several uploads.
	replacedVersions []*model.Object
	// lastRestoredID is the highest version that the backup can have had.
	lastRestoredID uint64
	// completeUntil is the time up to which the index has every commit. It is zero if that is unknown.
	completeUntil time.Time
	// isConfirmed means that the operator has stated that the key should have its last upload.
	isConfirmed bool
	// mayBeDeleted means that a DELETE since the restore would have left no trace.
	mayBeDeleted     bool
	isPublicByPolicy bool
}

// copyStep is the plan for one upload.
type copyStep struct {
	outcome   Outcome
	needsLink bool
}

// planCopies replays a key's salvaged uploads, oldest first, on its restored state.
func planCopies(uploads []*model.Object, target targetKey) []copyStep {
	steps := make([]copyStep, len(uploads))
	var newest *model.Object
	if len(target.versions) > 0 {
		newest = target.versions[0]
	}
	// An interrupted run has linked or skipped the uploads up to the one that is now the newest version.
	linkedCount := 1 + slices.IndexFunc(uploads, func(upload *model.Object) bool { return sharesBlobs(upload, newest) })
	isReplaying := linkedCount > 0
	isPublic := newest != nil && newest.Attributes.IsPublic
	keptVersions := slices.Concat(target.versions, target.replacedVersions)
	for index, upload := range uploads {
		step := &steps[index]
		if index >= linkedCount {
			if step.outcome = findObstacle(upload, newest, isReplaying, target); step.outcome != "" {
				continue
			}
			step.needsLink, newest, isReplaying = true, upload, true
			isPublic = hadPublicACL(upload) && (isPublic || target.isConfirmed)
		} else if !slices.ContainsFunc(keptVersions, func(v *model.Object) bool { return sharesBlobs(upload, v) }) {
			step.outcome = OutcomeOlder
			continue
		}
		step.outcome = OutcomeCopied
		if hadPublicACL(upload) && !isPublic {
			step.outcome = OutcomeCopiedPrivate
		}
	}
	return steps
}

func sharesBlobs(upload, version *model.Object) bool {
	return version != nil && len(upload.Blobs) > 0 && slices.Equal(upload.Blobs, version.Blobs)
}

func hadPublicACL(upload *model.Object) bool { return findHeader(upload, aclHeader) != "" }

// findObstacle returns why upload must not follow newest, which may be nil, or the empty Outcome.
// isReplaying means that newest is an earlier salvaged upload.
func findObstacle(upload, newest *model.Object, isReplaying bool, target targetKey) Outcome {
	exists := newest != nil && !newest.IsDeleteMarker
	// An upload of format 1 has no time, and so counts as older than any version.
	writtenAt := getWrittenAt(upload)
	ifMatch, ifAbsent := findHeader(upload, ifMatchHeader), findHeader(upload, ifNoneMatchHeader) != ""
	switch {
	case newest != nil && !isReplaying && uint64(newest.Version) > target.lastRestoredID:
		return OutcomeChanged
	case target.isConfirmed:
		return ""
	case uint64(upload.Version) <= target.lastRestoredID:
		// The backup has it from an earlier salvage, so it precedes deletes of which the backup has no record.
		return OutcomeOlder
	case newest != nil && !isReplaying && writtenAt.UnixMilli() < newest.ModifiedAt,
		!writtenAt.IsZero() && writtenAt.Add(maxCommitDelay).Before(target.completeUntil),
		findHeader(upload, supersededHeader) != "":
		return OutcomeOlder
	case ifAbsent && exists, ifMatch != "" && (!exists || (ifMatch != "*" && ifMatch != getOriginalETag(newest))):
		return OutcomePrecondition
	case !exists && target.isPublicByPolicy:
		return OutcomePublic
	case newest == nil && target.mayBeDeleted:
		return OutcomeAbsent
	}
	return ""
}

func getOriginalETag(version *model.Object) string {
	if etag := findHeader(version, etagHeader); etag != "" {
		return etag
	}
	return version.FormatETag()
}

// buildOriginalAttributes returns the attributes of the client's upload. An upload that has lost its
// public ACL keeps aclHeader, so that the operator can publish it later.
func buildOriginalAttributes(upload *model.Object, outcome Outcome) *model.Attributes {
	attributes := &model.Attributes{
		Headers: removeSalvageHeaders(upload.Attributes.Headers), Tags: upload.Attributes.Tags,
		IsPublic: hadPublicACL(upload) && outcome == OutcomeCopied,
	}
	if outcome == OutcomeCopiedPrivate {
		attributes.Headers = append(attributes.Headers, model.Pair{Name: aclHeader, Value: publicACL})
	}
	return attributes
}
