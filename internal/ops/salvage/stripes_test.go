package salvage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/fsck"
)

func TestMemberIsDecodedFromAnySufficientFragments(t *testing.T) {
	code := model.StripeCode{DataCount: 4, ParityCount: 2}
	var members []model.BlobRef
	var contents [][]byte
	for index, size := range []int{200, 300, 100} {
		content := bytes.Repeat([]byte{byte(index + 1), 7}, size)
		contents = append(contents, content)
		members = append(members, model.BlobRef{
			ID: model.BlobID{15: byte(index)}, Size: uint32(len(content)), CRC: model.ComputeCRC(content),
		})
	}
	stripe, fragments, err := stripecode.Encode(model.NewStripeID(1, 0, [8]byte{7: 1}), code, members, contents)
	require.NoError(t, err)

	credentials, registration := rpctest.NewCredentials(t), ringtest.NewRegistration(1)
	_, registration.Address = rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodGetBlob.HandleInline(server,
			func(request *wire.GetBlobRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
				responder.Respond(nil, &rpc.Payload{Buffer: buffer.Wrap(fragments[stripe.FindShard(request.ID)])}, nil)
			})
	})
	reader := &diskReader{
		transport:    rpctest.NewClient(t, credentials),
		placementMap: ringtest.NewMap(t, 16, 1, []ring.Registration{registration}),
	}
	for presentMask := range 1 << code.GetSlotCount() {
		found, presentCount := &fsck.FoundStripe{Stripe: stripe, Nodes: make([][]model.NodeID, code.GetSlotCount())}, 0
		for shard, content := range fragments {
			if presentMask>>shard&1 == 1 && len(content) > 0 {
				found.Nodes[shard], presentCount = []model.NodeID{1}, presentCount+1
			}
		}
		for shard, member := range members {
			data, err := reader.readMember(t.Context(), member, found)
			if found.Nodes[shard] == nil && presentCount < len(members) {
				require.Equal(t, model.CodeBlobMissing, model.CodeOf(err))
			} else {
				require.NoError(t, err)
				require.Equal(t, contents[shard], data.Bytes)
			}
		}
	}
}
