package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// sampleSockets is socketTable.sampleSockets.
	sampleSockets func() []socketSample

	isCongested, hasNewTransfer atomic.Bool
	// Only checkLoss uses these.
	sentBytes, lostBytes float64
	clients              clientCongestion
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
		loss, areClientsCongested = c.measureLoss(), c.clients.checkSamples(c.sampleSockets(), wasCongested)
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
