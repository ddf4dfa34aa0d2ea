package datanode

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
)

func TestDeliveredAnnouncementIsRepeatedOnlyAfterTheDelay(t *testing.T) {
	c := newTestCluster(t)
	c.startNode(model.CodeOf(nil))
	require.NoError(t, c.stopNode())

	var announcementCount atomic.Int32
	_, emptyMember := rpctest.StartServer(t, c.config.Credentials, func(server *rpc.Server) {
		wire.MethodAnnounceDisk.Handle(server, func(context.Context, *wire.DiskAnnouncement) (*rpc.Empty, error) {
			announcementCount.Add(1)
			return nil, nil
		})
	})
	c.config.MetaAddresses = []string{emptyMember}
	ctx, cancel := context.WithCancel(t.Context())
	stopped, startedAt := make(chan error, 1), time.Now()
	go func() { stopped <- Run(ctx, c.config) }()
	c.waitUntil(func() bool { return announcementCount.Load() >= 2 })
	elapsed := time.Since(startedAt)
	cancel()
	require.NoError(t, <-stopped)
	require.GreaterOrEqual(t, elapsed, wire.AnnouncementDelay)
}

func TestVerifiedAddressIsCheckedOnlyWhileHeartbeatsAreAnswered(t *testing.T) {
	var n node
	require.True(t, n.isAddressCheckUseful())
	n.reachability.isVerified.Store(true)
	n.reachability.heartbeatInterval.Store(int64(time.Hour))
	n.heartbeatAnsweredAt.Store(new(time.Now().Add(-2 * time.Hour)))
	require.False(t, n.isAddressCheckUseful())
	n.heartbeatAnsweredAt.Store(new(time.Now()))
	require.True(t, n.isAddressCheckUseful())
}
