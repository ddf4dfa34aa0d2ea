package salvage

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// A re-encryption names its upload by the first salt, and a salvaged copy has a new one. The copy therefore records
// the former salts: their blobs can be collected while every disk that holds the re-encryption is absent.

// formerSaltsHeader lists upload.salts in hexadecimal.
const formerSaltsHeader = metadataPrefix + "former-salts"

// listSalts returns the first salts of copies, which have one upload.id, and the former salts that they record.
func listSalts(copies []*upload) (salts []string) {
	for _, found := range copies {
		if found.last != nil && found.last.ResealedVersion == 0 {
			salts = append(append(salts, string(found.pieces[0].seal.Salt[:])), found.listFormerSalts()...)
		}
	}
	slices.Sort(salts)
	return slices.Compact(salts)
}

// addSaltsOfCollectedCopies adds to upload.salts those of the salvaged copies of which only a re-encryption remains.
func addSaltsOfCollectedCopies(uploads []*upload, uploadsByID map[string][]*upload) {
	for _, found := range uploads {
		if found.last == nil || found.last.ReplacedSalvageID == found.id {
			continue
		}
		for _, original := range uploadsByID[found.last.ReplacedSalvageID] {
			if salt := string(found.last.ReplacedSalt); !slices.Contains(original.salts, salt) {
				original.salts = append(original.salts, salt)
			}
		}
	}
}

// listFormerSalts omits a salt for whose re-encryption u stands already, because a further one is another version.
// It returns nothing for a copy that CopyBack leaves: a re-encryption proves the commit, and must then return.
func (u *upload) listFormerSalts() (salts []string) {
	if !u.last.IsSalvageCopy || findFailure(u.last.Summary) != "" || len(getRecordedCopyNames(u.last.Summary)) > 0 {
		return nil
	}
	for encoded := range strings.FieldsSeq(findHeader(u.last.Summary, formerSaltsHeader)) {
		salt, err := hex.DecodeString(encoded)
		if err == nil && !strings.Contains(findHeader(u.last.Summary, reencryptionsHeader), encoded) {
			salts = append(salts, string(salt))
		}
	}
	return salts
}

// setFormerSalts returns headers with the formerSaltsHeader for a copy of u.
func (u *upload) setFormerSalts(headers []model.Pair) []model.Pair {
	if len(u.salts) == 0 {
		return headers
	}
	var encoded []string
	for _, salt := range u.salts {
		encoded = append(encoded, hex.EncodeToString([]byte(salt)))
	}
	return setHeader(headers, formerSaltsHeader, strings.Join(encoded, " "))
}

// listRecordedReencryptions returns the ResealedVersion and ReplacedSalt of each entry of reencryptionsHeader.
func (u *upload) listRecordedReencryptions() (recorded []*seal.Descriptor) {
	if u.last == nil || !u.last.IsSalvageCopy || u.last.ResealedVersion != 0 {
		return nil
	}
	for id := range strings.FieldsSeq(findHeader(u.last.Summary, reencryptionsHeader)) {
		parsed := &seal.Descriptor{}
		if _, err := fmt.Sscanf(id, "%d-%x", &parsed.ResealedVersion, &parsed.ReplacedSalt); err == nil {
			recorded = append(recorded, parsed)
		}
	}
	return recorded
}

// removeReplacedUploads removes each upload whose re-encryption an earlier salvage has copied while the upload's own
// disks were absent. An upload stands for the oldest of the versions that share its blobs. isMatched has the salts
// of the removed uploads for which a copy now stands.
func removeReplacedUploads(uploads []*upload) (remaining []*upload, isMatched map[string]bool) {
	var known []*seal.Descriptor
	for _, found := range uploads {
		if known = append(known, found.reencryptions...); found.last != nil && found.last.ResealedVersion != 0 {
			known = append(known, found.last)
		}
	}
	isMatched, isRemoved := map[string]bool{}, map[*upload]bool{}
	for _, copied := range uploads {
		for _, recorded := range copied.reencryptions {
			salt := string(recorded.ReplacedSalt)
			hasOlderVersion := slices.ContainsFunc(known, func(other *seal.Descriptor) bool {
				return string(other.ReplacedSalt) == salt && other.ResealedVersion < recorded.ResealedVersion
			})
			index := slices.IndexFunc(uploads, func(found *upload) bool {
				return found.id != copied.id && !found.isDropped() && slices.Contains(found.salts, salt)
			})
			if index >= 0 && !hasOlderVersion && !isMatched[salt] && !isRemoved[copied] {
				isMatched[salt], isRemoved[uploads[index]] = true, true
				copied.salts = slices.DeleteFunc(slices.Concat(copied.salts, uploads[index].salts),
					func(other string) bool { return other == salt })
			}
		}
	}
	return slices.DeleteFunc(uploads, func(found *upload) bool { return isRemoved[found] }), isMatched
}
