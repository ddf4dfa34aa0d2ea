package salvage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// removeReencryptedDuplicates leaves one of the uploads that hold the content of one version: the client's
// upload, or else the newest re-encryption. uploadsByID has each of uploads together with its salvaged copies,
// any of which a re-encryption can have replaced.
func removeReencryptedDuplicates(uploads []*upload, uploadsByID map[string][]*upload) []*upload {
	for _, found := range uploads {
		found.salts, found.reencryptions = listSalts(uploadsByID[found.id]), found.listRecordedReencryptions()
	}
	addSaltsOfCollectedCopies(uploads, uploadsByID)
	uploads, isMatched := removeReplacedUploads(uploads)
	reencryptions := map[model.VersionID][]*upload{}
	for _, found := range uploads {
		if found.last != nil && found.last.ResealedVersion != 0 {
			reencryptions[found.last.ResealedVersion] = append(reencryptions[found.last.ResealedVersion], found)
		}
	}
	mergeForkedVersions(reencryptions)
	// Versions can share the blobs of one upload, which stands for the oldest of them. Each salvaged copy has
	// become a further version, so it is matched separately.
	isDuplicate := map[*upload]bool{}
	copies := slices.Concat(slices.Collect(maps.Values(uploadsByID))...)
	for _, version := range slices.Sorted(maps.Keys(reencryptions)) {
		group := reencryptions[version]
		kept := slices.MaxFunc(group, func(a, b *upload) int { return cmp.Compare(a.last.WrittenAt, b.last.WrittenAt) })
		// Collection can remove the client's upload before its re-encryptions, which leaves only the salvaged copy.
		for _, found := range uploads {
			if slices.ContainsFunc(group, found.recordsReencryption) {
				kept = found
			}
		}
		isRecorded := slices.ContainsFunc(copies,
			func(found *upload) bool { return slices.ContainsFunc(group, found.recordsReencryption) })
		isReplaced := func(found *upload) bool { return slices.ContainsFunc(group, found.isReencryptedAs) }
		isReplacedSalt := func(salt string) bool {
			return !isMatched[salt] &&
				slices.ContainsFunc(group, func(found *upload) bool { return string(found.last.ReplacedSalt) == salt })
		}
		for _, original := range uploads {
			// A copy that records the version takes precedence over one that records only the salt.
			if isRecorded && !slices.ContainsFunc(uploadsByID[original.id], isReplaced) {
				continue
			}
			if index := slices.IndexFunc(original.salts, isReplacedSalt); index >= 0 {
				isMatched[original.salts[index]] = true
				// Only a committed version is re-encrypted.
				kept, original.failure, original.isReencrypted = original, "", true
			}
		}
		// The receipt of another upload of the group would hide that a dropped one must be salvaged again.
		if index := slices.IndexFunc(group, (*upload).isDropped); index >= 0 {
			isDuplicate[kept], kept = true, group[index]
		}
		for _, found := range group {
			isDuplicate[found], kept.reencryptions = found != kept, append(kept.reencryptions, found.last)
		}
	}
	return slices.DeleteFunc(uploads, func(found *upload) bool { return isDuplicate[found] })
}

func (u *upload) isReencryptedAs(other *upload) bool {
	return u.last != nil && u.last.ResealedVersion == 0 &&
		bytes.Equal(u.pieces[0].seal.Salt[:], other.last.ReplacedSalt)
}

// reencryptionsHeader lists the formatReencryptionID of each re-encryption for which a salvaged copy stands.
const reencryptionsHeader = metadataPrefix + "reencryptions"

// formatReencryptionID includes the version, because versions that share blobs have the same ReplacedSalt.
func formatReencryptionID(descriptor *seal.Descriptor) string {
	return fmt.Sprintf("%d-%x", uint64(descriptor.ResealedVersion), descriptor.ReplacedSalt)
}

// formatReencryptionIDs returns the value of reencryptionsHeader.
func (u *upload) formatReencryptionIDs() string {
	var ids []string
	for _, descriptor := range u.reencryptions {
		ids = append(ids, formatReencryptionID(descriptor))
	}
	return strings.Join(slices.Compact(ids), " ")
}

// recordsReencryption reports whether u is a salvaged copy whose reencryptionsHeader names other.
func (u *upload) recordsReencryption(other *upload) bool {
	return u.last != nil && u.last.IsSalvageCopy && u.last.ResealedVersion == 0 && slices.Contains(
		strings.Fields(findHeader(u.last.Summary, reencryptionsHeader)), formatReencryptionID(other.last))
}

// inferReplacedSalts completes the re-encryptions of release 0.3.0, which recorded no ReplacedSalt. uploads are oldest
// first. The last one before a version's commit has become that version, if it has its headers and content.
func inferReplacedSalts(uploads []*upload, hasEqualContent func(first, second *upload) bool) {
	for _, found := range uploads {
		if found.getResealedVersion() == 0 || found.last.ReplacedSalt != nil {
			continue
		}
		committedAt := time.UnixMicro(found.writtenAt)
		var original *upload
		for _, other := range uploads {
			if writtenAt := time.UnixMicro(other.writtenAt); other.last != nil && other.last.ResealedVersion == 0 &&
				writtenAt.UnixMilli() <= committedAt.UnixMilli() && committedAt.Sub(writtenAt) < maxCommitDelay {
				original = other
			}
		}
		if original != nil && original.getSize() == found.getSize() &&
			slices.Equal(original.last.Summary.Attributes.Headers, found.last.Summary.Attributes.Headers) &&
			hasEqualContent(original, found) {
			found.last.ReplacedSalt = original.pieces[0].seal.Salt[:]
		}
	}
}

// findResealedVersions is listResealedVersions without the versions that have only the ETag of found.
func (s *salvager) findResealedVersions(
	ctx context.Context, found *upload, indexed []*model.Object,
) ([]*model.Object, error) {
	// A restore that continues another has the uploads only up to the other's time.
	point, uploadPoint := s.history.GetLastPoint(), s.findRestorePoint(found)
	if point.Time = uploadPoint.Time; uploadPoint.Kind == model.RestoreUnknown {
		point.Time = uploadPoint.ForkTime
	}
	for {
		versions := found.listResealedVersions(indexed, point)
		if len(versions) == 0 {
			return nil, nil
		}
		if isEqual, err := s.hasContentOf(ctx, found, versions[0]); isEqual || err != nil {
			return versions, err
		}
		indexed = excludeVersions(indexed, versions)
	}
}

func excludeVersions(versions, excluded []*model.Object) []*model.Object {
	return slices.DeleteFunc(slices.Clone(versions),
		func(version *model.Object) bool { return slices.Contains(excluded, version) })
}

// listResealedVersions returns those of indexed whose content u may have under another seal. u is then a re-encryption,
// or the copy that the salvage after a restore to an earlier time has made of their upload.
func (u *upload) listResealedVersions(indexed []*model.Object, point indexquery.RestorePoint) []*model.Object {
	if u.last != nil && u.last.IsSalvageCopy && isGenerationAfterBackup(getUploadGeneration(u.last.Summary), point) {
		return nil // An upload of format 1 has no time, and would match every version with its content.
	}
	writtenAt := time.UnixMicro(u.writtenAt).UnixMilli()
	var original *model.Object
	for _, version := range slices.Backward(indexed) {
		if u.last == nil || version.Size != u.getSize() {
			continue
		}
		if version.Version == u.last.ResealedVersion {
			return []*model.Object{version}
		}
		// Of the versions with this content, the upload became the first that is not older than it. The time of a
		// version can be from a slow clock, so the last one stands in.
		if u.last.IsSalvageCopy && uint64(version.Version) <= point.LastID &&
			u.hasETag(version.FormatETag()) &&
			writtenAt <= max(version.ModifiedAt, point.Time) && (original == nil || original.ModifiedAt < writtenAt) {
			original = version
		}
	}
	return slices.DeleteFunc(slices.Clone(indexed), func(version *model.Object) bool {
		return !sharesBlobs(version, original)
	})
}

// findRestoredCopy returns the version that the backup has of u in a salvage bucket, if u is the copy that the
// salvage after another restore has made. The blobs of that version may have been collected since.
func (u *upload) findRestoredCopy(salvagedVersions []*model.Object, point indexquery.RestorePoint) *model.Object {
	for _, version := range salvagedVersions {
		if u.last != nil && u.last.IsSalvageCopy && u.isSalvagedAs(version) &&
			uint64(version.Version) <= point.LastID && (version.FormatETag() == u.last.Summary.FormatETag() ||
			version.FormatETag() == u.getOriginalSummary().FormatETag()) {
			return version
		}
	}
	return nil
}

// hasETag takes a salvaged copy or a re-encryption. For a multipart object, its summary has another ETag than the
// client's upload.
func (u *upload) hasETag(etag string) bool {
	return etag == findHeader(u.last.Summary, etagHeader) || etag == u.last.Summary.FormatETag()
}

// repeatReencryption repairs a version whose content was sealed again after the backup, and whose former blobs may
// have been collected. The version keeps its ID and attributes, and nothing goes to a salvage bucket.
func (s *salvager) repeatReencryption(ctx context.Context, found *upload, bucketName string, version *model.Object) {
	found.matchedVersions = append(found.matchedVersions, version.Version)
	if version.Blobs[0].ID.GetGeneration() > s.history.GetLastPoint().Generation {
		return // Its blobs were written after the restore.
	}
	bucket, err := s.buckets.findBucket(ctx, bucketName)
	if err == nil && s.Writer != nil {
		origin := getReplacedOrigin(found.last)
		if first := version.Seals.GetSeal(0); found.last.ResealedVersion != version.Version && !first.IsZero() {
			origin = UploadOrigin{Salt: first.Salt[:]}
		}
		content := &contentReader{ctx: ctx, salvager: s, pieces: found.pieces}
		err = s.Writer.ReplaceBlobs(ctx, bucket, version, content, origin)
	}
	if model.CodeOf(err) == model.CodePreconditionFailed {
		return // The version has been deleted or has got new blobs since it was read.
	}
	isWritten := err == nil && s.Writer != nil
	if !isWritten {
		s.recordFailure(bucketName, version.Key, err)
	}
	s.recordUpload(found, bucketName, isWritten)
}
