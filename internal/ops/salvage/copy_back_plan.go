package salvage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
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
	// OutcomePrecondition means that the upload's If-Match or If-None-Match did not hold, or may not have.
	OutcomePrecondition Outcome = "precondition"
	// OutcomeFailed means that the upload's client got another error.
	OutcomeFailed Outcome = "failed"
	// OutcomeIncomplete means that so few disks hold the upload that it has probably failed or been deleted.
	OutcomeIncomplete Outcome = "incomplete"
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
	// replacedVersions are those that CopyBack has overwritten. They are read only if it may have done so.
	replacedVersions []*model.Object
	// linkedReceipt is the receipt of the newest version, if CopyBack has created that since the restore.
	linkedReceipt *model.Object
	// copiedUploads has the results of formatUploadIdentity for the uploads that an earlier run has finished.
	copiedUploads map[string]bool
	// lastRestoredID is the highest version that the backup can have had.
	lastRestoredID uint64
	// completeUntil is the time up to which the index has every commit. It is zero if that is unknown.
	completeUntil time.Time
	// isConfirmed means that the operator has stated that the key should exist.
	isConfirmed bool
	// mayBeDeleted means that a DELETE since the restore would have left no trace.
	mayBeDeleted     bool
	isPublicByPolicy bool
	// chain overrides lastRestoredID and completeUntil for each upload, if it has several points.
	chain indexquery.RestoreChain
	// mayBeDeletedBetweenRestores is mayBeDeleted for the uploads that an interrupted restore has lost.
	mayBeDeletedBetweenRestores bool
}

// selectRestorePoint returns k with the bounds of the restore that has lost upload.
func (k targetKey) selectRestorePoint(upload *model.Object) targetKey {
	if len(k.chain) < 2 {
		return k
	}
	point := k.chain.FindPoint(getWrittenAt(upload))
	k.lastRestoredID, k.completeUntil = max(k.lastRestoredID, point.LastID), time.Time{}
	if point.Kind != model.RestoreUnknown {
		k.completeUntil = time.UnixMilli(point.Time)
	}
	k.mayBeDeleted = k.mayBeDeleted || (k.mayBeDeletedBetweenRestores && point != k.chain[len(k.chain)-1])
	return k
}

// copyStep is the plan for one upload.
type copyStep struct {
	outcome   Outcome
	needsLink bool
}

// formatUploadIdentity is the same for all salvaged versions of one upload, until the index drops that upload.
func formatUploadIdentity(upload *model.Object) string {
	return findHeader(upload, idHeader) + "/" + findHeader(upload, droppedHeader)
}

// replay is the state of a key while planCopies applies uploads to it.
type replay struct {
	targetKey
	// newest is nil if the key has no version.
	newest *model.Object
	// previousUpload has the times of newest, if that is a salvaged upload.
	previousUpload *model.Object
	// knownVersions are the versions that the key is known to have had.
	knownVersions []*model.Object
	isPublic      bool
}

func (r *replay) exists() bool { return r.newest != nil && !r.newest.IsDeleteMarker }

// linkUpload makes upload the newest version.
func (r *replay) linkUpload(upload *model.Object) copyStep {
	r.newest, r.previousUpload, r.knownVersions = upload, upload, append(r.knownVersions, upload)
	r.isPublic = hadPublicACL(upload) && (r.isPublic || r.isConfirmed)
	return copyStep{outcome: r.describeCopy(upload), needsLink: true}
}

func (r *replay) describeCopy(upload *model.Object) Outcome {
	if hadPublicACL(upload) && !r.isPublic {
		return OutcomeCopiedPrivate
	}
	return OutcomeCopied
}

// planCopies replays a key's salvaged uploads, oldest first, on its restored state.
func planCopies(uploads []*model.Object, target targetKey) []copyStep {
	steps := make([]copyStep, len(uploads))
	r := &replay{
		targetKey: target, previousUpload: target.linkedReceipt,
		knownVersions: slices.Concat(target.versions, target.replacedVersions),
	}
	if len(target.versions) > 0 {
		r.newest, r.isPublic = target.versions[0], target.versions[0].Attributes.IsPublic
	}
	// An interrupted run has linked or skipped the uploads up to the one that is now the newest version.
	linkedCount := 1 + slices.IndexFunc(uploads, func(upload *model.Object) bool {
		return sharesBlobs(upload, r.newest)
	})
	if linkedCount > 0 {
		r.newest, r.previousUpload = uploads[linkedCount-1], uploads[linkedCount-1]
	}
	isCopied := map[string]bool{}
	maps.Copy(isCopied, target.copiedUploads)
	for index, upload := range uploads {
		step, identity := &steps[index], formatUploadIdentity(upload)
		switch {
		case isCopied[identity], index < linkedCount && findSharingVersion(r.knownVersions, upload) != nil:
			step.outcome = r.describeCopy(upload)
		case index < linkedCount:
			step.outcome = cmp.Or(findFailure(upload), OutcomeOlder)
		default:
			r.targetKey = target.selectRestorePoint(upload)
			if step.outcome = r.findObstacle(upload); step.outcome == "" {
				*step = r.linkUpload(upload)
			}
		}
		// An operator may have written a version without an ID into the salvage bucket.
		isCopied[identity] = step.outcome.IsCopied() && findHeader(upload, idHeader) != ""
	}
	// A confirmed key should exist. Only if nothing else provides it does it get an upload that may be outdated.
	for index, upload := range slices.Backward(uploads) {
		if !r.isConfirmed || r.exists() || steps[index].outcome == OutcomeChanged || steps[index].outcome.IsCopied() {
			break
		}
		failure := model.Code(findHeader(upload, failureHeader))
		if failure == "" || failure == model.CodeOutcomeUnknown {
			steps[index] = r.linkUpload(upload)
		}
	}
	return steps
}

// findSharingVersion returns the last of versions that has the blobs of upload, or nil.
func findSharingVersion(versions []*model.Object, upload *model.Object) *model.Object {
	for _, version := range slices.Backward(versions) {
		if sharesBlobs(upload, version) {
			return version
		}
	}
	return nil
}

func sharesBlobs(upload, version *model.Object) bool {
	return version != nil && len(upload.Blobs) > 0 && slices.Equal(upload.Blobs, version.Blobs)
}

func hadPublicACL(upload *model.Object) bool { return findHeader(upload, aclHeader) != "" }

// findFailure returns the empty Outcome unless the gateway has recorded that upload failed.
func findFailure(upload *model.Object) Outcome {
	switch model.Code(findHeader(upload, failureHeader)) {
	case "":
		return ""
	case model.CodePreconditionFailed, model.CodeNoSuchKey:
		return OutcomePrecondition
	default:
		return OutcomeFailed
	}
}

// findObstacle returns why upload must not become the newest version, or the empty Outcome.
func (r *replay) findObstacle(upload *model.Object) Outcome {
	switch {
	case r.newest != nil && r.previousUpload == nil && uint64(r.newest.Version) > r.lastRestoredID:
		return OutcomeChanged
	case findFailure(upload) != "":
		return findFailure(upload)
	case r.precedesNewestVersion(upload):
		return OutcomeOlder
	case findHeader(upload, droppedHeader) != "":
		// The index has had it, but a client may have deleted its key while its disks were away.
		if !r.isConfirmed {
			return OutcomeOlder
		}
	case r.mayPrecedeDelete(upload):
		return OutcomeOlder
	case r.mayHaveBeenRefused(upload):
		return OutcomePrecondition
	case findHeader(upload, incompleteHeader) != "" && (r.exists() || r.lastRestoredID != 0):
		// An adopted index cannot count the disks that are missing, so there such an upload may create its key.
		return OutcomeIncomplete
	case !r.isConfirmed && !r.exists() && r.isPublicByPolicy:
		return OutcomePublic
	case !r.isConfirmed && r.newest == nil && r.mayBeDeleted:
		return OutcomeAbsent
	}
	return ""
}

// precedesNewestVersion is true for an upload of format 1, which has no time, and any version of the backup,
// unless its generation follows the backup.
func (r *replay) precedesNewestVersion(upload *model.Object) bool {
	if r.previousUpload != nil {
		return compareSalvagedVersions(upload, r.previousUpload) < 0
	}
	if r.hasGenerationAfterBackup(upload) {
		return false
	}
	writtenAt := getWrittenAt(upload)
	followsBackup := findHeader(upload, noFailureHeader) != "" && !r.completeUntil.IsZero() &&
		writtenAt.After(r.completeUntil.Add(maxClockStep))
	return r.newest != nil && !followsBackup && writtenAt.UnixMilli() < r.newest.GetWriteTime()
}

// mayPrecedeDelete reports whether the backup may lack upload because it had failed or been deleted.
func (r *replay) mayPrecedeDelete(upload *model.Object) bool {
	writtenAt := getWrittenAt(upload)
	// What the backup has from an earlier salvage precedes deletes of which the backup has no record.
	return uint64(upload.Version) <= r.lastRestoredID || findHeader(upload, supersededHeader) != "" ||
		(!writtenAt.IsZero() && writtenAt.Add(maxCommitDelay).Before(r.completeUntil))
}

// mayHaveBeenRefused evaluates the precondition of upload. The replay lacks the deletes and the versions that were
// collected, so the gateway's own evaluation takes precedence.
func (r *replay) mayHaveBeenRefused(upload *model.Object) bool {
	ifMatch, ifAbsent := findHeader(upload, ifMatchHeader), findHeader(upload, ifNoneMatchHeader) != ""
	matches := func(version *model.Object) bool {
		return !version.IsDeleteMarker && ifMatch == getOriginalETag(version)
	}
	switch {
	case !r.exists() && ifMatch == "",
		r.exists() && !ifAbsent && (ifMatch == "" || ifMatch == "*" || matches(r.newest)):
		return false
	case findHeader(upload, verifiedHeader) != "":
		return slices.ContainsFunc(r.knownVersions, matches) && r.mayHaveLostRace(upload)
	}
	// An adopted index has no version with which a key's first upload could be compared.
	return r.newest != nil || r.lastRestoredID != 0
}

// mayHaveLostRace reports whether the previous upload may have been committed after the gateway had evaluated the
// If-Match of upload. Otherwise a client had removed that version by then, which a promotion of the matched version
// after the previous upload shows. For a confirmed key it takes two updates of one version.
func (r *replay) mayHaveLostRace(upload *model.Object) bool {
	previous := r.previousUpload
	promotedAt, _ := time.Parse(time.RFC3339Nano, findHeader(upload, promotedAtHeader)) // Zero without the header.
	return previous != nil && promotedAt.Before(getWrittenAt(previous).Truncate(time.Millisecond)) &&
		getWrittenAt(upload).Sub(getWrittenAt(previous)) < maxCommitDelay &&
		(!r.isConfirmed || findHeader(previous, ifMatchHeader) == findHeader(upload, ifMatchHeader))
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
		Headers: replaceHeaderPrefix(upload.Attributes.Headers, escapedPrefix, metadataPrefix),
		Tags:    upload.Attributes.Tags, IsPublic: hadPublicACL(upload) && outcome == OutcomeCopied,
	}
	if outcome == OutcomeCopiedPrivate && findHeader(&model.Object{Attributes: *attributes}, aclHeader) == "" {
		attributes.Headers = append(attributes.Headers, model.Pair{Name: aclHeader, Value: publicACL})
	}
	return attributes
}
