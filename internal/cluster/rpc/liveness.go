package rpc

import (
	"context"
	"time"
)

// IsResponsive reports whether the peer answers a ping within timeout, or sends anything else
// meanwhile. A peer behind a saturated link therefore counts as responsive, and a frozen one does not.
func (c *Client) IsResponsive(ctx context.Context, address string, timeout time.Duration) bool {
	receivedBytes := c.countReceivedBytes(address)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, _ = methodPing.Call(ctx, c, address, &Empty{}) // A refusal is an answer too.
	return ctx.Err() == nil || c.countReceivedBytes(address) != receivedBytes
}

func (c *Client) countReceivedBytes(address string) (total uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for lane := range laneRouteCheck + 1 {
		if connection := c.connections[connectionKey{address, lane}]; connection != nil {
			total += connection.stream.CountReceivedBytes()
		}
	}
	return total
}
