package datanode

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

// announceDisk tells every metadata node where this disk is while no leader answers its heartbeats. A restore
// has no other list of the data nodes.
//
// An announcement that every member has received counts like an answered heartbeat. A group that is merely overloaded
// would otherwise get several times as many calls as a healthy one.
func (n *node) announceDisk(ctx context.Context) {
	var deliveredAt time.Time
	wait.Repeat(ctx, wire.AnnouncementInterval, func() {
		cluster := n.store.GetIdentity().ClusterID
		if cluster == 0 || n.wasHeartbeatAnsweredWithin(wire.AnnouncementDelay) ||
			time.Since(deliveredAt) < wire.AnnouncementDelay {
			return
		}
		announcement := &wire.DiskAnnouncement{
			Cluster: cluster, Disk: n.registration.Disk, Address: n.registration.Address,
		}
		ctx, cancel := context.WithTimeout(ctx, wire.AnnouncementDelay)
		defer cancel()
		// The search for the leader has opened this lane to every member, so it needs no further handshake.
		method := wire.MethodAnnounceDisk.WithLane(rpc.LaneSmall)
		startedAt := time.Now()
		var calls errgroup.Group
		for _, address := range n.meta.ListAddresses() {
			calls.Go(func() error {
				_, err := method.Call(ctx, n.meta.GetTransport(), address, announcement)
				return err
			})
		}
		if calls.Wait() == nil {
			deliveredAt = startedAt
		}
	})
}

func (n *node) wasHeartbeatAnsweredWithin(period time.Duration) bool {
	answeredAt := n.heartbeatAnsweredAt.Load()
	return answeredAt != nil && time.Since(*answeredAt) < period
}

func (n *node) handleReadDataKeys(_ context.Context, request *wire.SyncDataKeysRequest) (*[]model.DataKey, error) {
	if err := n.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	inventory, err := n.keys.store.ReadInventory()
	return &inventory.Keys, err
}
