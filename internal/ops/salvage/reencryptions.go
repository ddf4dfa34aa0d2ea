package salvage

import (
	"cmp"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// mergeReencryptions makes the re-encryptions of a version, and the client's upload that began it, duplicates of
// the newest of them, which has the newest tags.
func mergeReencryptions(uploads []*upload) (merged []*upload) {
	var reencryptions []*upload
	for _, found := range uploads {
		if last := found.getLastDescriptor(); found.summary != nil && last.ResealedVersion != 0 {
			reencryptions = append(reencryptions, found)
		} else {
			merged = append(merged, found)
		}
	}
	slices.SortFunc(reencryptions, func(a, b *upload) int {
		return cmp.Compare(b.getLastDescriptor().WrittenAt, a.getLastDescriptor().WrittenAt)
	})
	var versions []*upload
	for _, found := range reencryptions {
		index := slices.IndexFunc(versions, func(newest *upload) bool {
			return newest.getLastDescriptor().ResealedVersion == found.getLastDescriptor().ResealedVersion &&
				newest.hasSameContent(found)
		})
		if index < 0 {
			versions = append(versions, found)
		} else {
			versions[index].duplicates = append(versions[index].duplicates, found)
		}
	}
	// An original that a descriptor names must not go to another version with the same content.
	var unmatched []*upload
	for _, version := range versions {
		if !version.adoptOriginal(&merged, slices.IndexFunc(merged, version.replacesBlobOf)) {
			unmatched = append(unmatched, version)
		}
	}
	for _, version := range unmatched {
		version.adoptOriginal(&merged, version.findNearestEqualUpload(merged))
	}
	return append(merged, versions...)
}

func (u *upload) getLastDescriptor() *seal.Descriptor { return u.pieces[len(u.pieces)-1].descriptor }

// adoptOriginal moves the upload at index, unless that is negative, from originals to the duplicates.
func (u *upload) adoptOriginal(originals *[]*upload, index int) (isAdopted bool) {
	if index < 0 {
		return false
	}
	original := (*originals)[index]
	u.duplicates, u.writtenAt = append(u.duplicates, original), cmp.Or(original.writtenAt, u.writtenAt)
	*originals = slices.Delete(*originals, index, index+1)
	return true
}

func (u *upload) replacesBlobOf(original *upload) bool {
	return original.position == "" && original.getSize() == u.getSize() &&
		slices.ContainsFunc(append([]*upload{u}, u.duplicates...), func(reencryption *upload) bool {
			replaced := reencryption.getLastDescriptor().ReplacedBlob
			return replaced != model.BlobID{} &&
				slices.ContainsFunc(original.pieces[0].records, func(r record) bool { return r.Ref.ID == replaced })
		})
}

// findNearestEqualUpload covers a re-encryption that names no blob, or one of a re-encryption that was collected.
// It returns a negative index if no upload has the content and the headers of u.
func (u *upload) findNearestEqualUpload(originals []*upload) int {
	nearest := -1
	measureDistance := func(index int) time.Duration {
		return time.Duration(originals[index].writtenAt - u.writtenAt).Abs()
	}
	for index, original := range originals {
		if u.hasSameContent(original) && (nearest < 0 || measureDistance(index) < measureDistance(nearest)) {
			nearest = index
		}
	}
	return nearest
}

func (u *upload) hasSameContent(other *upload) bool {
	return other.summary != nil && other.getSize() == u.getSize() && other.summary.MD5 == u.summary.MD5 &&
		slices.Equal(other.summary.Attributes.Headers, u.summary.Attributes.Headers)
}
