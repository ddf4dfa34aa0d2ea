package salvage

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// removeReencryptedDuplicates leaves one of the uploads that hold the content of one version: the client's
// upload, or else the newest re-encryption. uploadsByID has each of uploads together with its salvaged copies,
// any of which a re-encryption can have replaced.
func removeReencryptedDuplicates(uploads []*upload, uploadsByID map[string][]*upload) []*upload {
	reencryptions := map[model.VersionID][]*upload{}
	for _, found := range uploads {
		if found.last != nil && found.last.ResealedVersion != 0 {
			reencryptions[found.last.ResealedVersion] = append(reencryptions[found.last.ResealedVersion], found)
		}
	}
	// Versions can share the blobs of one upload, which stands for the oldest of them. Each salvaged copy has
	// become a further version, so it is matched separately.
	isDuplicate, isMatched := map[*upload]bool{}, map[*upload]bool{}
	for _, version := range slices.Sorted(maps.Keys(reencryptions)) {
		group := reencryptions[version]
		kept := slices.MaxFunc(group, func(a, b *upload) int { return cmp.Compare(a.last.WrittenAt, b.last.WrittenAt) })
		isReplaced := func(found *upload) bool {
			return !isMatched[found] && slices.ContainsFunc(group, found.isReencryptedAs)
		}
		for _, original := range uploads {
			if index := slices.IndexFunc(uploadsByID[original.id], isReplaced); index >= 0 {
				isMatched[uploadsByID[original.id][index]] = true
				// Only a committed version is re-encrypted.
				kept, original.failure, original.isReencrypted = original, "", true
			}
		}
		// The receipt of another upload of the group would hide that a dropped one must be salvaged again.
		if index := slices.IndexFunc(group, (*upload).isDropped); index >= 0 {
			isDuplicate[kept], kept = true, group[index]
		}
		for _, found := range group {
			isDuplicate[found] = found != kept
		}
	}
	return slices.DeleteFunc(uploads, func(found *upload) bool { return isDuplicate[found] })
}

func (u *upload) isReencryptedAs(other *upload) bool {
	return u.last != nil && u.last.ResealedVersion == 0 &&
		bytes.Equal(u.pieces[0].seal.Salt[:], other.last.ReplacedSalt)
}

// listResealedVersions returns those of indexed whose content u has under another seal. u is then a re-encryption,
// or the copy that the salvage after a restore to an earlier time has made of their upload.
func (u *upload) listResealedVersions(indexed []*model.Object, point indexquery.RestorePoint) []*model.Object {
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
			u.matchesDigests(version) &&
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
			uint64(version.Version) <= point.LastID && version.FormatETag() == u.last.Summary.FormatETag() {
			return version
		}
	}
	return nil
}

// matchesDigests compares the ETags and, because MD5 has collisions, the checksums if they have one algorithm.
func (u *upload) matchesDigests(version *model.Object) bool {
	actual, expected := u.last.Summary.Checksum, version.Checksum
	isComparable := version.PartCount == 0 && actual.Algorithm == expected.Algorithm
	return u.hasETag(version.FormatETag()) && (!isComparable || bytes.Equal(actual.Value, expected.Value))
}

// hasETag takes a salvaged copy or a re-encryption. That of a multipart object has another ETag than the client's
// upload.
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
		err = s.Writer.ReplaceBlobs(ctx, bucket, version, &contentReader{ctx: ctx, salvager: s, pieces: found.pieces})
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
