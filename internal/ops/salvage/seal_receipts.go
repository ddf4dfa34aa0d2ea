package salvage

import (
	"context"
	"fmt"
	"slices"

	"photostore/internal/cluster/model"
)

// An upload and its re-encryptions are separate requests, and a late disk can show one after another has been salvaged.
// These receipts join them across runs, as removeReencryptedDuplicates does within one.
const (
	// saltPrefix marks the first salt of a salvaged upload.
	saltPrefix = "salt/"
	// replacedSaltPrefix and resealedPrefix mark what the re-encryptions of a salvaged upload name.
	replacedSaltPrefix = "replaced-salt/"
	resealedPrefix     = "resealed/"
)

func formatSaltKey(prefix string, name ObjectName, salt []byte) string {
	return formatReceiptKey(prefix, name.Bucket, name.Key, string(salt))
}

func (u *upload) listSaltKeys(prefix string, name ObjectName) (keys []string) {
	for _, salt := range u.salts {
		keys = append(keys, formatSaltKey(prefix, name, []byte(salt)))
	}
	return keys
}

func formatResealedKey(name ObjectName, version model.VersionID) string {
	return formatReceiptKey(resealedPrefix, name.Bucket, name.Key, fmt.Sprint(version))
}

func (s *salvager) listSealReceiptKeys(found *upload, name ObjectName) (keys []string) {
	for _, reencryption := range found.reencryptions {
		keys = append(keys, formatResealedKey(name, reencryption.ResealedVersion),
			formatSaltKey(replacedSaltPrefix, name, reencryption.ReplacedSalt))
	}
	// CopyBack leaves an upload that seems to have failed. A re-encryption proves its commit, and must then return.
	if found.last != nil && found.last.ResealedVersion == 0 && found.failure == "" && !s.lacksCopies(found) {
		keys = append(keys, found.listSaltKeys(saltPrefix, name)...)
	}
	return keys
}

// isSalvagedUnderAnotherSeal is false for a dropped upload, which may be the copy that the receipts stand for.
func (s *salvager) isSalvagedUnderAnotherSeal(
	ctx context.Context, found *upload, name ObjectName, salvagedVersions []*model.Object,
) (bool, error) {
	if found.last == nil || found.isDropped() {
		return false, nil
	}
	if isSalvaged, err := s.isSalvagedFromSameOrigin(ctx, found, name, salvagedVersions); isSalvaged || err != nil {
		return isSalvaged, err
	}
	keys := found.listSaltKeys(replacedSaltPrefix, name)
	if found.last.ResealedVersion != 0 {
		keys = nil // The versions that share its blobs are separate.
	}
	for _, reencryption := range found.reencryptions {
		keys = append(keys, formatResealedKey(name, reencryption.ResealedVersion))
		// An upload stands for only one of the versions that share its blobs.
		isMatched, err := hasReceipt(ctx, s.buckets, formatSaltKey(replacedSaltPrefix, name, reencryption.ReplacedSalt))
		if err != nil {
			return false, err
		}
		if !isMatched {
			if s.hasPendingCopy(salvagedVersions, reencryption.ReplacedSalvageID) {
				return true, nil
			}
			keys = append(keys, formatSaltKey(saltPrefix, name, reencryption.ReplacedSalt))
		}
	}
	return hasReceipt(ctx, s.buckets, keys...)
}

// hasPendingCopy reports whether an interrupted restore has left the upload with id among salvagedVersions, without
// a header for which CopyBack leaves it there. repairVersions gives that version its bytes.
func (s *salvager) hasPendingCopy(salvagedVersions []*model.Object, id string) bool {
	chain := s.history.GetChain(s.interruptedRestoreCount)
	return id != "" && slices.ContainsFunc(salvagedVersions, func(version *model.Object) bool {
		return findHeader(version, idHeader) == id && uint64(version.Version) > chain[0].LastID &&
			uint64(version.Version) <= s.history.GetLastPoint().LastID && !hasObstacleHeader(version)
	})
}

func hasObstacleHeader(salvaged *model.Object) bool {
	return slices.ContainsFunc([]string{failureHeader, incompleteHeader, supersededHeader, droppedHeader},
		func(name string) bool { return findHeader(salvaged, name) != "" })
}
