package rpc

import (
	"maps"
	"slices"
)

// Loss counts the bytes that TCP has sent, and those of them that were retransmissions.
type Loss struct{ SentBytes, RetransmittedBytes uint64 }

func (l Loss) add(other Loss) Loss {
	return Loss{l.SentBytes + other.SentBytes, l.RetransmittedBytes + other.RetransmittedBytes}
}

func (l Loss) subtract(other Loss) Loss {
	return Loss{l.SentBytes - other.SentBytes, l.RetransmittedBytes - other.RetransmittedBytes}
}

// MeasureLoss describes this host's link since the previous call. It omits the peer with the most
// retransmissions, whose own link may be their cause.
func (c *Client) MeasureLoss() Loss {
	byPeer := map[string]Loss{}
	for _, connection := range c.listConnections() {
		if loss := connection.measureLoss(); loss.SentBytes > 0 {
			byPeer[connection.address] = byPeer[connection.address].add(loss)
		}
	}
	var total, worst Loss
	for _, loss := range byPeer {
		if total = total.add(loss); loss.RetransmittedBytes > worst.RetransmittedBytes {
			worst = loss
		}
	}
	return total.subtract(worst)
}

func (c *Client) listConnections() []*clientConnection {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Collect(maps.Values(c.connections))
}

// measureLoss makes no system call for a connection that has been idle.
func (c *clientConnection) measureLoss() Loss {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isConnected || (c.lastCallID == c.measuredCallID && len(c.calls) == 0) {
		return Loss{}
	}
	var total Loss
	total.SentBytes, total.RetransmittedBytes = c.stream.CountTCPBytes()
	if total.SentBytes == 0 {
		return Loss{} // It has been closed.
	}
	loss := total.subtract(c.measuredLoss)
	c.measuredCallID, c.measuredLoss = c.lastCallID, total
	return loss
}
