package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/gateway/dataclient"
)

const (
	lossInterval = 2 * scanInterval
	// lossRetention makes the sums of the samples cover about a second.
	lossRetention = 0.9
	// The link is congested once the connections to other nodes retransmit minLostBytes in that time, and
	// congestedLossRatio of their bytes. It stays so until congestionDuration after the last recoveredLossRatio.
	minLostBytes       = 256 << 10
	congestedLossRatio = 0.05
	recoveredLossRatio = 0.01
	congestionDuration = 1700 * time.Millisecond
	// congestedQueueDelay shows a link that queues instead of dropping. It exceeds a delayed acknowledgement of 40 ms.
	congestedQueueDelay = 100 * time.Millisecond
	// The clients' connections show a congestion only if minSenderCount of them have bytes in flight. One check
	// asks the kernel about at most maxInspectedCount.
	minSenderCount    = 32
	maxInspectedCount = 128
	// tcpRecoveryState is TCP_CA_Recovery. The one state above it follows a retransmission timeout.
	tcpRecoveryState = 3
	// maxDeliveryTime bounds the time for which a slow client counts against a congested link.
	maxDeliveryTime = 2 * time.Second
)

// congestionControl bounds the bytes in flight to and from the clients while the gateway's link drops or delays
// packets.
//
// Thousands of responses would otherwise share the link, and TCP would leave the few connections to other nodes
// almost nothing. The bound cannot apply at all times, because slow clients would exhaust it on an idle link.
// Loss or queueing delay tells the two cases apart, if it affects the other nodes or all clients alike.
type congestionControl struct {
	link *dataclient.Link
	// measureLoss is rpc.Client.MeasureLoss.
	measureLoss func() rpc.Loss
	// listSenders is socketTable.listSenders.
	listSenders func() []*unix.TCPInfo

	isCongested, hasNewTransfer atomic.Bool
	// Only checkLoss uses these.
	sentBytes, lostBytes float64
	congestedAt          time.Time

	mutex      sync.Mutex
	deliveries []delivery
}

// delivery is an admitted transfer, until its client has acknowledged the response.
type delivery struct {
	transfer    dataclient.ClientTransfer
	isDelivered func() bool
	deadline    time.Time
}

// isActive reports whether a new transfer must call admitTransfer.
func (c *congestionControl) isActive() bool {
	if !c.hasNewTransfer.Load() {
		c.hasNewTransfer.Store(true)
	}
	return c.isCongested.Load()
}

// admitTransfer fails with model.CodeOverloaded.
func (c *congestionControl) admitTransfer(ctx context.Context, size int64, isDelivered func() bool) error {
	transfer, err := c.link.AdmitClientTransfer(ctx, int(min(size, model.MaxBlobSize)))
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.deliveries = append(c.deliveries, delivery{transfer, isDelivered, time.Now().Add(maxDeliveryTime)})
	}
	return err
}

// checkLoss is called every lossInterval. It costs a gateway that serves only thumbnails nothing.
func (c *congestionControl) checkLoss() {
	var loss rpc.Loss
	var areClientsCongested bool
	wasCongested := c.isCongested.Load()
	if c.hasNewTransfer.Swap(false) || wasCongested {
		loss, areClientsCongested = c.measureLoss(), hasCommonCongestion(c.listSenders())
	}
	c.sentBytes = lossRetention*c.sentBytes + float64(loss.SentBytes)
	c.lostBytes = lossRetention*c.lostBytes + float64(loss.RetransmittedBytes)
	threshold := max(minLostBytes, congestedLossRatio*c.sentBytes)
	if wasCongested {
		threshold = recoveredLossRatio * c.sentBytes
	}
	if (loss.RetransmittedBytes > 0 && c.lostBytes >= threshold) || loss.QueueDelay >= congestedQueueDelay ||
		areClientsCongested {
		c.congestedAt = time.Now()
	}
	c.isCongested.Store(time.Since(c.congestedAt) < congestionDuration)
}

// hasCommonCongestion reports whether the senders have a common bottleneck: nearly all queue, or most are repairing
// a loss at this instant. A client's own poor network affects only that client.
func hasCommonCongestion(senders []*unix.TCPInfo) bool {
	queueingCount, recoveringCount := 0, 0
	for _, sender := range senders {
		if (time.Duration(sender.Rtt)-time.Duration(sender.Min_rtt))*time.Microsecond >= congestedQueueDelay {
			queueingCount++
		}
		if sender.Ca_state >= tcpRecoveryState {
			recoveringCount++
		}
	}
	// The average of a connection that has just been idle does not show the queue yet.
	count := len(senders)
	return count >= minSenderCount && (10*queueingCount >= 9*count || 2*recoveringCount > count)
}

// listSenders describes some of the connections that have unacknowledged bytes.
func (t *socketTable) listSenders() (senders []*unix.TCPInfo) {
	for _, open := range t.listRecentSockets() {
		if info, err := open.getTCPInfo(); err == nil && info.Unacked > 0 {
			senders = append(senders, info)
		}
	}
	return senders
}

// listRecentSockets returns up to maxInspectedCount connections that have a request or have just had one. The
// kernel can still hold its whole response.
func (t *socketTable) listRecentSockets() (recent []*clientSocket) {
	now := t.clock.getUptime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for open := range t.sockets {
		if open.isInRequest.Load() || open.readWait.getWait(now) < maxDeliveryTime {
			if recent = append(recent, open); len(recent) == maxInspectedCount {
				break
			}
		}
	}
	return recent
}

// endDeliveries is called every scanInterval.
func (c *congestionControl) endDeliveries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, isCongested := time.Now(), c.isCongested.Load()
	c.deliveries = slices.DeleteFunc(c.deliveries, func(pending delivery) bool {
		hasEnded := !isCongested || now.After(pending.deadline) || pending.isDelivered()
		if hasEnded {
			pending.transfer.End(isCongested)
		}
		return hasEnded
	})
}
