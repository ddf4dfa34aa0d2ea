package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestOverlappingCompletionMustEqualTheFirst(t *testing.T) {
	t.Parallel()
	codes := map[model.Format]model.Code{model.Format3: "", model.Format4: model.CodeNoSuchUpload}
	for format, expected := range codes {
		f := newFixtureWithFormat(t, 1, format)
		ref := f.createUpload(f.createBucket(model.Bucket{Name: "photos"}), model.Upload{Key: "a"})
		f.requireCommit(f.buildPart(ref, 1))
		first, otherChecksum := f.buildComplete(ref), f.buildComplete(ref)
		otherChecksum.CompleteUpload.Object.Checksum = model.Checksum{Algorithm: model.ChecksumCRC32}
		f.requireCommit(f.buildPart(ref, 2))
		otherParts := f.buildComplete(ref)
		require.Equal(t, f.requireCommit(first), f.requireCommit(first))
		require.Equal(t, expected, getCode(f.commit(otherParts).Error))
		require.Equal(t, expected, getCode(f.commit(otherChecksum).Error))
	}
}
