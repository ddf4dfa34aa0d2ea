package dataclient

import (
	"context"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/rpc"
)

const (
	// dialInterval spreads the handshakes: 300 nodes take about two seconds.
	dialInterval = 5 * time.Millisecond
	// preconnectInterval separates two passes over the map.
	preconnectInterval = time.Second
)

// KeepConnections holds a connection to every live data node until ctx ends. Otherwise a gateway that
// takes over a full load would begin hundreds of handshakes at once, while its requests wait for them.
func (c *Client) KeepConnections(ctx context.Context) {
	wait.Repeat(ctx, preconnectInterval, func() {
		placementMap := c.maps.GetMap()
		if placementMap == nil {
			return
		}
		for node := range placementMap.Nodes() {
			isDialing := node.IsMember() && !node.Health.IsDown && c.transport.KeepOpen(node.Address, rpc.LaneSmall)
			if isDialing && wait.Sleep(ctx, dialInterval) != nil {
				return
			}
		}
	})
}
