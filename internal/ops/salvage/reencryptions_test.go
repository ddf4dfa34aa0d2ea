package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

func TestReencryptionsAreDuplicatesOfTheirVersion(t *testing.T) {
	newUpload := func(writtenAt int64, content byte, version model.VersionID, firstWrittenAt int64) *piece {
		created := newPiece(1, seal.Descriptor{
			Transfer: uint64(writtenAt), WrittenAt: writtenAt, Summary: &model.Object{MD5: [16]byte{content}},
			ResealedVersion: version, FirstWrittenAt: firstWrittenAt,
		})
		created.records[0].Ref.ID = model.BlobID{byte(writtenAt)}
		return created
	}
	unsealed := &piece{records: []record{{}}}
	unsealed.records[0].Ref = model.BlobRef{ID: model.BlobID{5}, Size: 1}
	first, repeated := newUpload(10, 'a', 0, 0), newUpload(30, 'a', 0, 0)
	// The original of version 2 is collected, and so is the first re-encryption of version 3.
	ofUnsealed, ofFirst, ofFirstAgain := newUpload(40, 'u', 9, 5), newUpload(50, 'a', 1, 11), newUpload(60, 'a', 1, 11)
	ofSecond, ofRepeated := newUpload(70, 'b', 2, 21), newUpload(80, 'a', 3, 31)
	ofUnsealed.descriptor.ReplacedBlob, ofFirst.descriptor.ReplacedBlob = model.BlobID{5}, model.BlobID{10}

	var actual [][]*piece
	for _, found := range listLostUploads(
		[]*piece{ofRepeated, ofSecond, first, ofFirst, unsealed, repeated, ofFirstAgain, ofUnsealed}, restoredLineage) {
		copies := []*piece{found.pieces[0]}
		for _, duplicate := range found.duplicates {
			copies = append(copies, duplicate.pieces[0])
		}
		actual = append(actual, copies)
	}
	require.Equal(t,
		[][]*piece{{ofUnsealed, unsealed}, {ofFirstAgain, ofFirst, first}, {ofSecond}, {ofRepeated, repeated}}, actual)
}
