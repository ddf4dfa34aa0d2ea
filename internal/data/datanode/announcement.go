package datanode

import (
	"context"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// announceDisk tells every metadata node where this disk is while no leader answers its heartbeats. A restore
// has no other list of the data nodes.
func (n *node) announceDisk(ctx context.Context) {
	wait.Repeat(ctx, wire.AnnouncementInterval, func() {
		cluster, answeredAt := n.store.GetIdentity().ClusterID, n.heartbeatAnsweredAt.Load()
		if cluster == 0 || (answeredAt != nil && time.Since(*answeredAt) < wire.AnnouncementDelay) {
			return
		}
		announcement := &wire.DiskAnnouncement{
			Cluster: cluster, Disk: n.registration.Disk, Address: n.registration.Address,
		}
		ctx, cancel := context.WithTimeout(ctx, wire.AnnouncementDelay)
		defer cancel()
		var calls sync.WaitGroup
		for _, address := range n.meta.ListAddresses() {
			// A failed call is repeated after the interval.
			calls.Go(func() { _, _ = wire.MethodAnnounceDisk.Call(ctx, n.meta.GetTransport(), address, announcement) })
		}
		calls.Wait()
	})
}

func (n *node) handleReadDataKeys(_ context.Context, request *wire.SyncDataKeysRequest) (*[]model.DataKey, error) {
	if err := n.checkDiskID(request.DiskID); err != nil {
		return nil, err
	}
	inventory, err := n.keys.store.ReadInventory()
	return &inventory.Keys, err
}
