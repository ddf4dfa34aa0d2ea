package salvage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/wire"
)

// buildReadableUpload returns an upload with a blob for each byte of content. That byte is also the blob's ID.
func buildReadableUpload(content string) *upload {
	found := &upload{last: &seal.Descriptor{}}
	for _, value := range []byte(content) {
		stored := record{Nodes: []model.NodeID{1}}
		stored.Ref = model.BlobRef{ID: model.BlobID{value}, Size: 1, CRC: model.ComputeCRC([]byte{value})}
		found.pieces = append(found.pieces, &piece{records: []record{stored}})
	}
	return found
}

func TestContentComparisonsCoverEveryBlob(t *testing.T) {
	credentials, node := rpctest.NewCredentials(t), ringtest.NewRegistration(1)
	_, node.Address = rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodGetBlob.HandleInline(server,
			func(request *wire.GetBlobRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
				responder.Respond(nil, &rpc.Payload{Buffer: buffer.Wrap([]byte{request.ID[0]})}, nil)
			})
	})
	s := &salvager{
		index:        metaclient.New(metaclient.Config{Credentials: credentials, Addresses: []string{node.Address}}),
		placementMap: ringtest.NewMap(t, 1, 1, []ring.Registration{node}),
		keys:         map[model.DataKeyID]*model.DataKey{testKey.ID: &testKey},
	}
	t.Cleanup(s.index.Close)
	// The version's first part is of format 1.
	cipher := seal.GenerateCipher(&testKey, 2)
	version := &model.Object{Version: 1, Seals: model.Seals{{}, cipher.GetSeal()}}
	for _, data := range [][]byte{[]byte("ab"), cipher.Seal(slices.Grow([]byte("cd"), model.SealTagSize))} {
		version.Blobs = append(version.Blobs, model.BlobRef{Size: uint32(len(data)), CRC: model.ComputeCRC(data)})
	}
	for content, expected := range map[string]bool{"abcd": true, "Xbcd": false, "abcX": false} {
		found := buildReadableUpload(content)
		isEqual, err := s.hasContentOf(t.Context(), found, version)
		require.NoError(t, err)
		require.Equal(t, expected, isEqual, content)
		require.Equal(t, expected, s.hasEqualContent(t.Context(), found, buildReadableUpload("abcd")), content)
	}
}
