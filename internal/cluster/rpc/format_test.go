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
	for oldFormat := model.Format1; oldFormat < model.NewestFormat; oldFormat++ {
		credentials := rpctest.NewCredentials(t)
		var format atomic.Int64
		format.Store(int64(oldFormat))
		server, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			registerEcho(server)
			server.RequireFormat(func() model.Format { return model.Format(format.Load()) })
		})
		current := rpctest.NewClient(t, credentials)
		outdated := rpctest.NewClient(t, credentials.LimitToFormat(oldFormat))
		callEcho := func(client *rpc.Client) error {
			_, err := echoMethod.Call(t.Context(), client, address, new(""))
			return err
		}
		require.NoError(t, callEcho(current))
		require.Zero(t, server.GetLastOutdatedCall())
		require.NoError(t, callEcho(outdated))
		require.NotZero(t, server.GetLastOutdatedCall())

		format.Store(int64(oldFormat + 1))
		require.NoError(t, callEcho(current))
		require.ErrorContains(t, callEcho(outdated), "upgrade photostore")
		require.True(t, rpc.IsFormatRefusal(callEcho(outdated)))
	}
}
