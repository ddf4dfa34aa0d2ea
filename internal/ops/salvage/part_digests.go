package salvage

import (
	"crypto/md5"
	"fmt"
	"io"
	"slices"

	"photostore/internal/cluster/model"
)

// restorePartMD5s reads the parts whose descriptors omit their MD5, and adds it to them. It reads only those of
// multipart uploads that have a completion and that the restore to lineage affected, as selectParts needs no other.
// A part that cannot be read keeps an MD5 that matches no completion, and has an error in the result.
func restorePartMD5s(pieces []*piece, lineage model.Lineage, openPart func(transfer) io.Reader) (failures []error) {
	transfers, _ := groupPieces(pieces)
	isCompleted, isAffected := map[model.UploadID]bool{}, map[model.UploadID]bool{}
	for _, written := range transfers {
		last := written.getDescriptor()
		isCompleted[last.Upload] = isCompleted[last.Upload] || last.PartNumber == 0
		isAffected[last.Upload] = isAffected[last.Upload] ||
			slices.ContainsFunc(written, func(p *piece) bool { return p.isLost(lineage) })
	}
	for _, part := range transfers {
		last := part.getDescriptor()
		if !last.OmitsMD5 || !part.isWhole() || !isCompleted[last.Upload] || !isAffected[last.Upload] {
			continue
		}
		hash := md5.New()
		if _, err := io.Copy(hash, openPart(part)); err != nil {
			failures = append(failures, fmt.Errorf("read part %d for its MD5: %w", last.PartNumber, err))
			continue
		}
		last.Summary.MD5, last.OmitsMD5 = [md5.Size]byte(hash.Sum(nil)), false
	}
	return failures
}
