package salvage

import (
	"errors"
	"fmt"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/ops/indexread"
)

// piece is the content of one blob. A hedged write stores it under several IDs.
type piece struct {
	records []record
	// seal and descriptor are zero for a record of format 1.
	seal       model.Seal
	descriptor *seal.Descriptor
	// sharedPieces is set for the record of a copy by resolveCopyRecords. They have the bytes of the copy.
	sharedPieces []*piece
}

// getSize returns the number of an object's bytes in the piece.
func (p *piece) getSize() int64 {
	if p.isCopyRecord() {
		return 0
	}
	return int64(p.seal.GetContentSize(p.records[0].Ref))
}

func (p *piece) isCopyRecord() bool { return p.descriptor != nil && p.descriptor.IsCopyRecord }

// isLost reports whether the piece was written before the restore to lineage, and the index has none of its IDs.
func (p *piece) isLost(lineage model.Lineage) bool {
	return (p.descriptor == nil || p.descriptor.Lineage != lineage) &&
		!slices.ContainsFunc(p.records, func(r record) bool { return r.IsIndexed })
}

// collectPieces opens the descriptors of one key's records, merges the records that have the same
// content, and drops those whose content a version in the index has. A failure describes a blob that
// the index lacks and that cannot be identified.
func collectPieces(
	records []record, indexed []*model.Object, keys map[model.DataKeyID]*model.DataKey,
) (pieces []*piece, failures []error) {
	// content identifies a sealed blob by its salt, and another by its size and CRC.
	type content struct {
		seal      model.Seal
		size, crc uint32
	}
	piecesByContent, isLinked := map[content]*piece{}, map[content]bool{}
	for _, version := range indexed {
		for index, blob := range version.Blobs {
			isLinked[content{version.Seals.GetSeal(index), blob.Size, blob.CRC}] = true
		}
	}
	for _, stored := range records {
		opened, err := &piece{records: []record{stored}}, errors.New("no copy has a readable bucket and key")
		if stored.Bucket != "" {
			opened.seal, opened.descriptor, err = indexread.OpenDescriptor(stored.StoredRecord, keys)
		}
		if err != nil {
			if !stored.IsIndexed {
				failures = append(failures, fmt.Errorf("blob %s: %w", stored.Ref.ID, err))
			}
			continue
		}
		identity := content{opened.seal, stored.Ref.Size, stored.Ref.CRC}
		if known := piecesByContent[identity]; known != nil {
			known.records = append(known.records, stored)
		} else if !isLinked[identity] {
			piecesByContent[identity], pieces = opened, append(pieces, opened)
		}
	}
	return pieces, failures
}
