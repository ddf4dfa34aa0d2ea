package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"photostore/internal/base/wait"
)

const (
	modelCoreCount = 4
	// modelRequestTime is how long RequestCost occupies a core, and modelSliceCost what a core runs without a switch.
	modelRequestTime = 400 * time.Microsecond
	modelSliceCost   = 16 * RequestCost
	modelCapacity    = modelCoreCount * RequestCost * float64(time.Second/modelRequestTime)
)

// clusterModel is a set of cores with one queue that knows no access key, in virtual time.
type clusterModel struct {
	shares *Shares
	cores  chan struct{}
	// readDelay and writeDelay occupy nothing.
	readDelay, writeDelay atomic.Int64
	senders               sync.WaitGroup
}

// keyTraffic is the traffic of one access key. Its results cover the requests that begin from measuredFrom on.
type keyTraffic struct {
	name         string
	isWrite      bool
	cost         int64
	measuredFrom time.Time
	// bodyTime passes between the charge of a request and its work.
	bodyTime time.Duration

	mutex        sync.Mutex
	latencies    []time.Duration
	refusedCount int
}

func runClusterModel(t *testing.T, check func(t *testing.T, cluster *clusterModel)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &clusterModel{shares: NewShares(modelCoreCount, nil), cores: make(chan struct{}, modelCoreCount)}
		cluster.readDelay.Store(int64(time.Millisecond))
		cluster.writeDelay.Store(int64(5 * time.Millisecond))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go wait.Repeat(ctx, AdjustInterval, func() { cluster.shares.AdjustWindows(time.Now()) })
		// The order of simultaneous events is random, so no phase of a test begins at an adjustment.
		time.Sleep(AdjustInterval/2 + time.Microsecond)
		check(t, cluster)
		time.Sleep(accountTimeout + time.Second)
		for name := range cluster.shares.accounts.Range {
			t.Errorf("the idle account %s remains", name)
		}
	})
}

func (c *clusterModel) serveRequest(traffic *keyTraffic) {
	var request Request
	request.Begin(c.shares, traffic.isWrite)
	request.Name = traffic.name
	startedAt := time.Now()
	err := ChargeCost(WithRequest(context.Background(), &request), traffic.cost)
	if err == nil {
		time.Sleep(traffic.bodyTime)
	}
	for remaining := traffic.cost; remaining > 0 && err == nil; remaining -= modelSliceCost {
		c.cores <- struct{}{}
		time.Sleep(modelRequestTime * time.Duration(min(remaining, modelSliceCost)/RequestCost))
		<-c.cores
	}
	if err == nil && traffic.isWrite {
		time.Sleep(time.Duration(c.writeDelay.Load()))
	} else if err == nil {
		time.Sleep(time.Duration(c.readDelay.Load()))
	}
	request.End(startedAt, time.Since(startedAt))
	traffic.mutex.Lock()
	defer traffic.mutex.Unlock()
	if isMeasured := !startedAt.Before(traffic.measuredFrom); isMeasured && err == nil {
		traffic.latencies = append(traffic.latencies, time.Since(startedAt))
	} else if isMeasured {
		traffic.refusedCount++
	}
}

func (c *clusterModel) startFeed(traffic *keyTraffic, perSecond float64, duration time.Duration) {
	c.senders.Go(func() {
		random := rand.New(rand.NewPCG(uint64(perSecond), 0))
		for end := time.Now().Add(duration); time.Now().Before(end); {
			time.Sleep(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
			c.senders.Go(func() { c.serveRequest(traffic) })
		}
	})
}

func (c *clusterModel) startFlood(traffic *keyTraffic, clientCount int, duration time.Duration) {
	for end := time.Now().Add(duration); clientCount > 0; clientCount-- {
		c.senders.Go(func() {
			for time.Now().Before(end) {
				c.serveRequest(traffic)
			}
		})
	}
}

func (k *keyTraffic) getP99() time.Duration {
	slices.Sort(k.latencies)
	return k.latencies[len(k.latencies)*99/100]
}

func (k *keyTraffic) getCapacityShare(duration time.Duration) float64 {
	return float64(int64(len(k.latencies))*k.cost) / duration.Seconds() / modelCapacity
}

func TestFloodLeavesAFeedItsLatencyAndUsesTheRest(t *testing.T) {
	for _, cost := range []int64{RequestCost, 2 << 20, 32 << 20} {
		for _, floodBeginsFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("cost=%d,floodBeginsFirst=%t", cost, floodBeginsFirst), func(t *testing.T) {
				t.Parallel()
				runClusterModel(t, func(t *testing.T, cluster *clusterModel) {
					const duration = 20 * time.Second
					feed := &keyTraffic{name: "feed", cost: RequestCost}
					flood := &keyTraffic{name: "flood", cost: cost, isWrite: cost > 2<<20}
					clientCount := int(min(2048, (2<<30)/cost))
					if floodBeginsFirst {
						// The work that was admitted for a key alone takes 3.2 s.
						feed.measuredFrom = time.Now().Add(8 * time.Second)
						cluster.startFlood(flood, clientCount, duration)
						time.Sleep(time.Second)
						cluster.startFeed(feed, 500, duration-time.Second)
					} else {
						cluster.startFeed(feed, 500, duration+time.Second)
						time.Sleep(time.Second)
						cluster.startFlood(flood, clientCount, duration)
					}
					cluster.senders.Wait()
					assert.LessOrEqual(t, feed.getP99(), readLatencyLimit)
					assert.Zero(t, feed.refusedCount)
					assert.Greater(t, flood.getCapacityShare(duration), 0.75)
				})
			})
		}
	}
}

// The work of an upload follows its body, so the feed is still timely while the first bodies arrive.
func TestStartOfAnUploadFloodLeavesAFeedItsLatency(t *testing.T) {
	t.Parallel()
	for _, bodyTime := range []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond} {
		runClusterModel(t, func(t *testing.T, cluster *clusterModel) {
			const duration = 8 * time.Second
			feed := &keyTraffic{name: "feed", cost: RequestCost}
			flood := &keyTraffic{name: "flood", cost: UploadedByteCost * (8 << 20), isWrite: true, bodyTime: bodyTime}
			cluster.startFeed(feed, 500, duration+time.Second)
			time.Sleep(time.Second)
			cluster.startFlood(flood, 256, duration)
			cluster.senders.Wait()
			assert.LessOrEqual(t, feed.getP99(), readLatencyLimit, "bodyTime %s", bodyTime)
		})
	}
}

func TestUploadsOverASlowNetworkStartSoonBesideAFeed(t *testing.T) {
	runClusterModel(t, func(t *testing.T, cluster *clusterModel) {
		const bodyTime = 3 * time.Second
		uploads := &keyTraffic{name: "job", cost: UploadedByteCost * (8 << 20), isWrite: true, bodyTime: bodyTime}
		cluster.startFeed(&keyTraffic{name: "feed", cost: RequestCost}, 100, 10*time.Second)
		time.Sleep(time.Second)
		cluster.startFlood(uploads, 16, 8*time.Second)
		cluster.senders.Wait()
		assert.Zero(t, uploads.refusedCount)
		assert.Less(t, slices.Max(uploads.latencies), 2*bodyTime)
	})
}

func TestKeyThatIsAloneHasNoLimit(t *testing.T) {
	runClusterModel(t, func(t *testing.T, cluster *clusterModel) {
		cluster.writeDelay.Store(int64(time.Second))
		cluster.readDelay.Store(int64(time.Second))
		reads := &keyTraffic{name: "key", cost: RequestCost}
		writes := &keyTraffic{name: "key", cost: 1 << 20, isWrite: true}
		cluster.startFeed(reads, 100, 10*time.Second)
		cluster.startFeed(writes, 300, 10*time.Second)
		cluster.senders.Wait()
		assert.Less(t, writes.getP99(), time.Second+readLatencyLimit)
	})
}

// Slow disks or a distant zone make a light key late, whatever the main job does.
func TestLatencyThatNoKeyCausesCostsTheHeavyKeyLittle(t *testing.T) {
	for _, delay := range []time.Duration{35 * time.Millisecond, 60 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			runClusterModel(t, func(t *testing.T, cluster *clusterModel) {
				light := &keyTraffic{name: "light", cost: RequestCost}
				heavy := &keyTraffic{name: "heavy", cost: 8 * RequestCost}
				cluster.startFeed(light, 50, time.Minute)
				cluster.startFeed(heavy, 400, time.Minute)
				time.Sleep(5 * time.Second)
				cluster.readDelay.Store(int64(delay))
				cluster.senders.Wait()
				assert.Zero(t, heavy.refusedCount)
				assert.Less(t, heavy.getP99(), 4*delay)
				assert.Less(t, heavy.latencies[len(heavy.latencies)*9/10], delay+readLatencyLimit)
			})
		})
	}
}

func TestBriefStallsThrottleNobody(t *testing.T) {
	runClusterModel(t, func(t *testing.T, cluster *clusterModel) {
		const delay, stall = 35 * time.Millisecond, 60 * time.Millisecond
		heavy := &keyTraffic{name: "heavy", cost: 8 * RequestCost, measuredFrom: time.Now().Add(2 * time.Second)}
		cluster.startFeed(&keyTraffic{name: "light", cost: RequestCost}, 200, 20*time.Second)
		cluster.startFeed(heavy, 400, 20*time.Second)
		for range 10 {
			cluster.readDelay.Store(int64(delay))
			time.Sleep(2 * time.Second)
			cluster.readDelay.Store(int64(stall))
			time.Sleep(stall / 2)
		}
		cluster.senders.Wait()
		assert.Less(t, slices.Max(heavy.latencies), stall+readLatencyLimit/2)
	})
}

func TestStalledWritesDelayNoReads(t *testing.T) {
	for _, writerName := range []string{"reader", "writer"} {
		runClusterModel(t, func(t *testing.T, cluster *clusterModel) {
			reads := &keyTraffic{name: "reader", cost: 8 * RequestCost}
			cluster.startFeed(reads, 400, 10*time.Second)
			cluster.startFeed(&keyTraffic{name: writerName, cost: RequestCost, isWrite: true}, 500, 10*time.Second)
			cluster.startFeed(&keyTraffic{name: "probe", cost: RequestCost}, 20, 10*time.Second)
			time.Sleep(2 * time.Second)
			cluster.writeDelay.Store(int64(3 * time.Second))
			cluster.senders.Wait()
			assert.Zero(t, reads.refusedCount)
			assert.Less(t, slices.Max(reads.latencies), readLatencyLimit/2, writerName)
		})
	}
}

func TestUnverifiedRequestsThrottleNobody(t *testing.T) {
	runClusterModel(t, func(t *testing.T, cluster *clusterModel) {
		flood := &keyTraffic{name: "key", cost: 2 << 20}
		cluster.startFeed(&keyTraffic{name: Unverified, cost: RequestCost}, 100, 5*time.Second)
		cluster.startFlood(flood, 200, 5*time.Second)
		time.Sleep(4 * time.Second)
		assert.Zero(t, cluster.shares.getWindow("key", false).gate.waiterCount.Load())
		cluster.senders.Wait()
	})
}
