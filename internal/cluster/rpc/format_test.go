package rpc_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
)

func TestOutdatedPeerIsRecordedAndRefusedOnceTheFormatIsRaised(t *testing.T) {
	for oldFormat := model.OldestServedFormat; oldFormat < model.NewestFormat; oldFormat++ {
		credentials := rpctest.NewCredentials(t)
		var format atomic.Int64
		format.Store(int64(oldFormat))
		var refusedRequest atomic.Pointer[string]
		server, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			registerEcho(server)
			server.ObserveFormatRefusals(func(call rpc.RefusedCall) {
				refusedRequest.Store(echoMethod.DecodeRefusedRequest(call))
			})
			server.RequireFormat(func() model.Format { return model.Format(format.Load()) })
		})
		current := rpctest.NewClient(t, credentials)
		outdated := rpctest.NewClient(t, credentials.LimitToFormat(oldFormat))
		callEcho := func(client *rpc.Client) error {
			_, err := echoMethod.Call(t.Context(), client, address, new("text"))
			return err
		}
		require.NoError(t, callEcho(current))
		require.Zero(t, server.GetLastOutdatedCall())
		require.NoError(t, callEcho(outdated))
		require.NotZero(t, server.GetLastOutdatedCall())
		require.Nil(t, refusedRequest.Load())

		format.Store(int64(oldFormat + 1))
		require.NoError(t, callEcho(current))
		require.ErrorContains(t, callEcho(outdated), "upgrade photostore")
		require.True(t, rpc.IsFormatRefusal(callEcho(outdated)))
		require.Equal(t, new("text"), refusedRequest.Load())
	}
}

func TestServerOfARetiredReleaseIsNamed(t *testing.T) {
	credentials := rpctest.NewCredentials(t)
	_, address := rpctest.StartServer(t, credentials.LimitToFormat(model.Format3), registerEcho)
	_, err := echoMethod.Call(t.Context(), rpctest.NewClient(t, credentials), address, new(""))
	require.ErrorContains(t, err, "the peer runs a release that cannot run beside this one")
}

func TestClientOfARetiredReleaseIsToldToUpgrade(t *testing.T) {
	credentials := rpctest.NewCredentials(t)
	server, address := rpctest.StartServer(t, credentials, registerEcho)
	retired := rpctest.NewClient(t, credentials.LimitToFormat(model.Format3))
	for range 2 {
		_, err := echoMethod.Call(t.Context(), retired, address, new("text"))
		require.ErrorContains(t, err, "this process implements format 3")
		require.True(t, rpc.IsFormatRefusal(err))
	}
	require.Zero(t, server.GetLastOutdatedCall(), "a refused process does not delay an upgrade")
}
