package metanode

import (
	"context"
	"time"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

const (
	maxClockHostCount = 7
	// maxVoterClockSpread is the difference between the bounds of a groupClock that needs no further reading.
	maxVoterClockSpread = time.Second
)

// limitLatestByDataHosts decides between voters that disagree. It lowers latest to a time that a majority of the
// polled data hosts has not passed. That takes at least two hosts, because one may share a voter's slow clock.
func (c *groupClock) limitLatestByDataHosts(
	ctx context.Context, placementMap *ring.Map,
	readClock func(ctx context.Context, address string) (*wire.ClockReading, error),
) {
	if c.latest-c.earliest <= maxVoterClockSpread.Milliseconds() || placementMap == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, clockPollTimeout)
	defer cancel()
	hosts, results := map[string]bool{}, make(chan int64, maxClockHostCount)
	for node := range placementMap.Nodes() {
		if node.Host == "" || hosts[node.Host] || !isNodeUp(node) || !canStoreWitness(node.State) {
			continue
		}
		go func(result int64) {
			if reading, err := readClock(ctx, node.Address); err == nil {
				result = reading.Time - time.Since(c.measuredAt).Milliseconds()
			}
			results <- result
		}(c.latest) // A host that does not answer votes for no change.
		if hosts[node.Host] = true; len(hosts) == maxClockHostCount {
			break
		}
	}
	var readings []int64
	for len(readings) < len(hosts) && c.latest-c.earliest > maxVoterClockSpread.Milliseconds() {
		if readings = append(readings, <-results); len(readings) > max(len(hosts)/2, 1) {
			c.limitLatest(readings, len(hosts))
		}
	}
}
