package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc"
)

func TestKeepOpenConnectsWithoutACall(t *testing.T) {
	client, _, address := startPair(t, registerEcho)
	require.Eventually(t, func() bool { return !client.KeepOpen(address, rpc.LaneSmall) },
		time.Minute, time.Millisecond)
	_, err := echoMethod.Call(t.Context(), client, address, new(""))
	require.NoError(t, err)
	require.False(t, client.KeepOpen(address, rpc.LaneSmall))
}
