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
	credentials := rpctest.NewCredentials(t)
	var format atomic.Int64
	format.Store(int64(model.Format1))
	server, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		registerEcho(server)
		server.RequireFormat(func() model.Format { return model.Format(format.Load()) })
	})
	current, outdated := rpctest.NewClient(t, credentials), rpctest.NewClient(t, credentials.LimitToFormat1())
	callEcho := func(client *rpc.Client) error {
		_, err := echoMethod.Call(t.Context(), client, address, new(""))
		return err
	}
	require.NoError(t, callEcho(current))
	require.Zero(t, server.GetLastOutdatedCall())
	require.NoError(t, callEcho(outdated))
	require.NotZero(t, server.GetLastOutdatedCall())

	format.Store(int64(model.Format2))
	require.NoError(t, callEcho(current))
	require.ErrorContains(t, callEcho(outdated), "upgrade photostore")
}
