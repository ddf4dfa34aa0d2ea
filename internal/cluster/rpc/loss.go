package rpc

import (
	"maps"
	"slices"
	"time"
)

// Loss counts the bytes that TCP has sent, and those of them that were retransmissions.
type Loss struct {
	SentBytes, RetransmittedBytes uint64
	// QueueDelay is the time that packets wait in the network's queues, for the active peer with the shortest wait.
	QueueDelay time.Duration
}

func (l Loss) add(other Loss) Loss {
	return Loss{l.SentBytes + other.SentBytes, l.RetransmittedBytes + other.RetransmittedBytes, 0}
}

func (l Loss) subtract(other Loss) Loss {
	return Loss{l.SentBytes - other.SentBytes, l.RetransmittedBytes - other.RetransmittedBytes, 0}
}

// MeasureLoss describes this host's link since the previous call. It omits the peer with the most
// retransmissions, whose own link may be their cause. For the same reason, a QueueDelay needs two active peers.
func (c *Client) MeasureLoss() Loss {
	byPeer := map[string]Loss{}
	var queueDelays []time.Duration
	for _, connection := range c.listConnections() {
		if loss := connection.measureLoss(); loss.SentBytes > 0 {
			byPeer[connection.address] = byPeer[connection.address].add(loss)
			queueDelays = append(queueDelays, loss.QueueDelay)
		}
	}
	var total, worst Loss
	for _, loss := range byPeer {
		if total = total.add(loss); loss.RetransmittedBytes > worst.RetransmittedBytes {
			worst = loss
		}
	}
	if total = total.subtract(worst); len(byPeer) > 1 {
		total.QueueDelay = slices.Min(queueDelays)
	}
	return total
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
	loss.QueueDelay = c.stream.MeasureQueueDelay()
	c.measuredCallID, c.measuredLoss = c.lastCallID, total
	return loss
}
