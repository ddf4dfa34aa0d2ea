package salvage

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
)

// Concurrent reads of large blobs exceed a data node's read memory (CodeOverloaded), or overflow its send
// queue, which closes the connection (CodeOutcomeUnknown).
func TestReadCopyRetriesOnlyTransientErrors(t *testing.T) {
	const failureCount = 3
	content, credentials := []byte("photo"), rpctest.NewCredentials(t)
	ref := model.BlobRef{Size: uint32(len(content)), CRC: model.ComputeCRC(content)}
	for code, expectsRetry := range map[model.Code]bool{
		model.CodeOverloaded: true, model.CodeOutcomeUnknown: true, model.CodeUnavailable: false,
	} {
		var callCount atomic.Int32
		_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			wire.MethodGetBlob.HandleInline(server,
				func(_ *wire.GetBlobRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
					if callCount.Add(1) <= failureCount {
						responder.Respond(nil, nil, model.Errorf(code, "injected failure"))
						return
					}
					responder.Respond(nil, &rpc.Payload{Buffer: buffer.Wrap(content)}, nil)
				})
		})
		index := metaclient.New(metaclient.Config{Credentials: credentials, Addresses: []string{address}})
		t.Cleanup(index.Close)
		node := &ring.Node{}
		node.Address = address

		data, err := (&diskReader{transport: index.GetTransport()}).readCopy(t.Context(), node, ref)
		if expectsRetry {
			require.NoError(t, err, code)
			require.Equal(t, content, data.Bytes)
		} else {
			require.Equal(t, code, model.CodeOf(err))
			require.EqualValues(t, 1, callCount.Load())
		}
	}
}
