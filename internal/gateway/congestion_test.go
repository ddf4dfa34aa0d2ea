package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/rpc"
	"photostore/internal/gateway/dataclient"
)

const testPhotoSize = 2 << 20

func listNoSenders() []socketSample { return nil }

// runCongestionControl passes check a function that sends a photo, and returns once deliver has.
func runCongestionControl(
	t *testing.T, measureLoss func() rpc.Loss, listSenders func() []socketSample,
	check func(t *testing.T, sendPhoto func(deliver func()) error),
) {
	synctest.Test(t, func(t *testing.T) {
		var isIdle atomic.Bool
		control := &congestionControl{link: dataclient.NewLink(1<<30, nil), measureLoss: func() rpc.Loss {
			if isIdle.Load() {
				return rpc.Loss{}
			}
			return measureLoss()
		}, sampleSockets: listSenders}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go wait.Repeat(ctx, lossInterval, control.checkLoss)
		go wait.Repeat(ctx, scanInterval, control.endDeliveries)
		check(t, func(deliver func()) (err error) {
			var isDelivered atomic.Bool
			if control.isActive() {
				err = control.admitTransfer(ctx, testPhotoSize, isDelivered.Load)
			}
			if err == nil {
				deliver()
				isDelivered.Store(true)
			}
			return err
		})
		isIdle.Store(true)
		time.Sleep(2 * congestionDuration)
		assert.False(t, control.isActive())
	})
}

func offerRequests(perSecond int, duration time.Duration, sendRequest func(elapsed time.Duration)) {
	var requests sync.WaitGroup
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second / time.Duration(perSecond)) {
		requests.Go(func() { sendRequest(time.Since(start)) })
	}
	requests.Wait()
}

func TestCongestedLinkCarriesFewResponsesAtATimeAndStaysBusy(t *testing.T) {
	heavyLoss := func() rpc.Loss { return rpc.Loss{SentBytes: 10 << 20, RetransmittedBytes: 1 << 20} }
	runCongestionControl(t, heavyLoss, listNoSenders, func(t *testing.T, sendPhoto func(func()) error) {
		const photosPerSecond, seconds = 100, 10
		wire := make(chan struct{}, 1)
		var deliveredCount atomic.Int32
		offerRequests(5*photosPerSecond, seconds*time.Second, func(time.Duration) {
			_ = sendPhoto(func() {
				admittedAt := time.Now()
				wire <- struct{}{}
				time.Sleep(time.Second / photosPerSecond)
				<-wire
				deliveredCount.Add(1)
				assert.Less(t, time.Since(admittedAt), time.Second)
			})
		})
		assert.InEpsilon(t, seconds*photosPerSecond, deliveredCount.Load(), 0.1)
	})
}

func TestSlowClientsAreNotLimitedWithoutHeavyLoss(t *testing.T) {
	for name, loss := range map[string]rpc.Loss{
		"a few segments":  {SentBytes: 100 << 10, RetransmittedBytes: 25 << 10},
		"a small share":   {SentBytes: 100 << 20, RetransmittedBytes: 1 << 20},
		"a single sample": {},
	} {
		var sampleCount atomic.Int32
		runCongestionControl(t, func() rpc.Loss {
			if sampleCount.Add(1) == 1 && loss.SentBytes == 0 {
				return rpc.Loss{SentBytes: 10 << 20, RetransmittedBytes: 1 << 20}
			}
			return loss
		}, listNoSenders, func(t *testing.T, sendPhoto func(func()) error) {
			offerRequests(100, 10*time.Second, func(elapsed time.Duration) {
				arrivedAt := time.Now()
				assert.NoError(t, sendPhoto(func() {
					if loss.SentBytes > 0 || elapsed > 2*congestionDuration {
						assert.Zero(t, time.Since(arrivedAt), name)
					}
					time.Sleep(time.Minute)
				}), name)
			})
		})
	}
}

// measureLongestDelivery offers five times the capacity of a link that drops nothing. With hasPeerTraffic, the
// connections to other nodes see the wait of the photo that last left the link's queue. Otherwise only the
// clients' connections do.
func measureLongestDelivery(t *testing.T, hasPeerTraffic bool) (longestDelivery time.Duration) {
	var queueDelay, senderCount atomic.Int64
	listSenders := func() []socketSample {
		if hasPeerTraffic {
			return nil
		}
		sender := &unix.TCPInfo{Unacked: 2, Rtt: uint32(time.Duration(queueDelay.Load()).Microseconds())}
		return slices.Repeat([]socketSample{{TCPInfo: sender}}, int(senderCount.Load()))
	}
	measureLoss := func() rpc.Loss {
		if !hasPeerTraffic {
			return rpc.Loss{}
		}
		return rpc.Loss{SentBytes: 10 << 20, QueueDelay: time.Duration(queueDelay.Load())}
	}
	runCongestionControl(t, measureLoss, listSenders, func(_ *testing.T, sendPhoto func(func()) error) {
		const photosPerSecond = 100
		wire := make(chan struct{}, 1)
		offerRequests(5*photosPerSecond, 4*time.Second, func(time.Duration) {
			_ = sendPhoto(func() {
				admittedAt := time.Now()
				senderCount.Add(1)
				defer senderCount.Add(-1)
				wire <- struct{}{}
				queueDelay.Store(int64(time.Since(admittedAt)))
				time.Sleep(time.Second / photosPerSecond)
				longestDelivery = max(longestDelivery, time.Since(admittedAt))
				<-wire
			})
		})
	})
	return longestDelivery
}

func TestLinkThatQueuesWithoutLossIsBounded(t *testing.T) {
	assert.Less(t, measureLongestDelivery(t, true), time.Second)
}

func TestDelayedAcknowledgementsAreNoCongestion(t *testing.T) {
	control := &congestionControl{sampleSockets: listNoSenders, measureLoss: func() rpc.Loss {
		return rpc.Loss{SentBytes: 1 << 10, QueueDelay: 45 * time.Millisecond}
	}}
	assert.False(t, control.isActive())
	control.checkLoss()
	assert.False(t, control.isActive())
}

func TestLinkWithOnlyCachedDownloadsIsBounded(t *testing.T) {
	assert.Less(t, measureLongestDelivery(t, false), time.Second)
}

func TestOnlyDelayOrLossOfMostClientsIsACongestion(t *testing.T) {
	checkSamples := func(wasCongested bool, healthyCount, otherCount int, other unix.TCPInfo) bool {
		other.Unacked = 2
		healthy := socketSample{TCPInfo: &unix.TCPInfo{Unacked: 2, Rtt: 300_000, Min_rtt: 290_000}}
		return new(clientCongestion).checkSamples(append(slices.Repeat([]socketSample{healthy}, healthyCount),
			slices.Repeat([]socketSample{{TCPInfo: &other}}, otherCount)...), wasCongested)
	}
	queueing := unix.TCPInfo{Rtt: 300_000, Min_rtt: 50_000}
	recovering := unix.TCPInfo{Rtt: 50_000, Min_rtt: 50_000, Ca_state: tcpRecoveryState}
	assert.True(t, checkSamples(false, 5, 95, queueing))
	assert.True(t, checkSamples(false, 40, 60, recovering))
	assert.False(t, checkSamples(false, 20, 80, queueing))
	assert.False(t, checkSamples(false, 60, 40, recovering))
	assert.False(t, checkSamples(false, 0, minSenderCount-1, queueing))
	assert.True(t, checkSamples(true, 0, minBoundedSenderCount, queueing))
}

func TestShortQueueIsACongestionOnlyTowardsANearPeer(t *testing.T) {
	var clients clientCongestion
	queueing := socketSample{TCPInfo: &unix.TCPInfo{Unacked: 3, Rtt: 70_000, Min_rtt: 45_000}}
	samples := slices.Repeat([]socketSample{queueing}, minSenderCount)
	assert.False(t, clients.checkSamples(samples, false))
	assert.False(t, clients.checkSamples([]socketSample{{TCPInfo: &unix.TCPInfo{Rtt: 100, Min_rtt: 100}}}, false))
	assert.True(t, clients.checkSamples(samples, false))
}
