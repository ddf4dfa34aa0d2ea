package salvage

import (
	"crypto/md5"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

func TestPartWithoutAnMD5IsSelectedByItsContent(t *testing.T) {
	contents := map[*piece]string{}
	newEarlyPart := func(transfer uint64, content string) *piece {
		part := newPart(transfer, 1, content)
		part.descriptor.OmitsMD5, part.descriptor.Summary, contents[part] = true, &model.Object{}, content
		return part
	}
	// The gateway has refused the newer version after it had written it, because of its Content-MD5.
	accepted, refused := newEarlyPart(1, "hello"), newEarlyPart(2, "jello")
	partMD5 := md5.Sum([]byte("hello"))
	completion := newPiece(0, seal.Descriptor{
		WrittenAt: 3, Transfer: 3, Upload: 5, CompletedParts: []byte{0b10},
		Summary: &model.Object{MD5: md5.Sum(partMD5[:])},
	})
	pieces := []*piece{completion, refused, accepted}
	failRead := func(transfer) io.Reader { return iotest.ErrReader(errors.New("no copy is readable")) }

	require.Empty(t, restorePartMD5s(pieces[1:], restoredLineage, failRead), "an incomplete upload is not read")
	require.Empty(t, restorePartMD5s(pieces, 0, failRead), "an upload after the restore is not read")
	require.Len(t, restorePartMD5s(pieces, restoredLineage, failRead), 2)
	fragments := listLostUploads(pieces, restoredLineage)
	require.Len(t, fragments, 2)
	require.NotEmpty(t, fragments[0].position)

	require.Empty(t, restorePartMD5s(pieces, restoredLineage, func(part transfer) io.Reader {
		return strings.NewReader(contents[part[0]])
	}))
	uploads := listLostUploads(pieces, restoredLineage)
	require.Len(t, uploads, 1)
	require.Equal(t, []*piece{accepted, completion}, uploads[0].pieces)
}
