package salvage

import (
	"crypto/md5"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

const restoredLineage = 9

func newPiece(contentSize int, descriptor seal.Descriptor) *piece {
	ref := model.BlobRef{Size: uint32(model.ComputeSealedSize(contentSize))}
	return &piece{
		records: []record{{StoredRecord: wire.StoredRecord{Ref: ref}}}, seal: model.Seal{Key: 1},
		descriptor: &descriptor,
	}
}

func newPart(transfer uint64, number int, content string) *piece {
	return newPiece(len(content), seal.Descriptor{
		WrittenAt: int64(transfer), Transfer: transfer, Upload: 5, PartNumber: number,
		Summary: &model.Object{MD5: md5.Sum([]byte(content))},
	})
}

func TestOnlyUploadsFromBeforeTheRestoreThatTheIndexLacksAreListed(t *testing.T) {
	summary := &model.Object{}
	later, earlier := newPiece(1, seal.Descriptor{Transfer: 1, WrittenAt: 20, Summary: summary}),
		newPiece(0, seal.Descriptor{Transfer: 2, WrittenAt: 10, Summary: summary})
	indexed := newPiece(1, seal.Descriptor{Transfer: 3, Summary: summary})
	indexed.records[0].IsIndexed = true
	afterRestore := newPiece(1, seal.Descriptor{Transfer: 4, Lineage: restoredLineage, Summary: summary})
	failureRecord := newPiece(0, seal.Descriptor{Transfer: 1})

	uploads := listLostUploads([]*piece{later, failureRecord, indexed, afterRestore, earlier}, restoredLineage)
	require.Len(t, uploads, 2)
	assert.Equal(t, []*piece{earlier}, uploads[0].pieces)
	assert.Equal(t, []*piece{later}, uploads[1].pieces)
	assert.Empty(t, uploads[0].position+uploads[1].position)
}

func TestUploadWithAMissingBlobBecomesFragments(t *testing.T) {
	staged := newPiece(model.MaxContentSize, seal.Descriptor{Transfer: 1})
	staged.records[0].IsIndexed = true
	last := newPiece(1, seal.Descriptor{Transfer: 1, Index: 2, Summary: &model.Object{}})
	uploads := listLostUploads([]*piece{last, staged}, restoredLineage)
	require.Len(t, uploads, 2)
	assert.Equal(t, []*piece{staged}, uploads[0].pieces)
	assert.Less(t, uploads[0].position, uploads[1].position)
	assert.NotEmpty(t, uploads[0].position)
}

func TestCompletionSelectsThePartsThatGiveItsEntityTag(t *testing.T) {
	chosen, replacement, second := newPart(1, 1, "chosen"), newPart(2, 1, "replacement"), newPart(3, 2, "second")
	digest := md5.Sum(append(chosen.descriptor.Summary.MD5[:], second.descriptor.Summary.MD5[:]...))
	completion := newPiece(0, seal.Descriptor{
		WrittenAt: 4, Transfer: 4, Upload: 5, CompletedParts: []byte{0b110}, Summary: &model.Object{MD5: digest},
	})
	uploads := listLostUploads([]*piece{completion, replacement, second, chosen}, restoredLineage)
	require.Len(t, uploads, 1)
	assert.Equal(t, []*piece{chosen, second, completion}, uploads[0].pieces)

	for _, fragment := range listLostUploads([]*piece{completion, replacement, second}, restoredLineage) {
		assert.NotEmpty(t, fragment.position, "an object without one of its parts is not passed off as whole")
	}
}
