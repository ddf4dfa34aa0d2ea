package dataclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

const (
	// probeInterval separates the rounds of a probe, and its reports.
	probeInterval = 40 * time.Millisecond
	// A round pings probeSampleSize nodes of the domain that are always the same, and as many at random.
	probeSampleSize = 2
	// silentRoundCount rounds in which only other domains have answered justify a report.
	silentRoundCount = 4
	// controlTimeout bounds a round's wait for the other domains.
	controlTimeout = time.Second
)

// ReportFunc sends wire.MethodReportSilentDomain to the leader.
type ReportFunc func(ctx context.Context, node model.NodeID)

// WatchDomains probes the suspect failure domains until ctx ends, and reports one that is silent while writes wait.
// It does not block. Without it, no domain becomes suspect.
func (c *Client) WatchDomains(ctx context.Context, report ReportFunc) {
	c.domains.startProbe.Store(new(func(health *domainHealth, node model.NodeID) {
		c.domainProbes.Inc()
		go func() {
			c.probeDomain(ctx, health, node, report)
			c.domains.endProbe(health)
			c.heldWrites.wakeAll()
		}()
	}))
}

// probeDomain returns when the domain of node has answered, or the map shows all its nodes as down.
//
// Each round pings the domain, and then waits for an answer from another one. The rounds therefore take longer when
// this gateway or the whole network is slow, and do not count while the gateway is cut off itself.
func (c *Client) probeDomain(ctx context.Context, health *domainHealth, node model.NodeID, report ReportFunc) {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startReports := sync.OnceFunc(func() {
		reporter.Go(func() {
			wait.Repeat(ctx, probeInterval, func() {
				if c.heldWrites.isAnyWaiting() {
					report(ctx, node)
				}
			})
		})
	})
	for roundCount := 0; health.isSuspect(); {
		inside, outside := c.listProbeTargets(c.maps.GetMap(), node)
		if len(inside) == 0 {
			return
		}
		// If only this gateway is cut off, the fixed nodes get relays, and then answer every later probe at once.
		fixed := inside[:min(len(inside), probeSampleSize)]
		for _, address := range fixed {
			c.transport.CheckRoute(address)
		}
		for _, address := range slices.Concat(fixed, drawSample(inside[len(fixed):])) {
			c.transport.StartPing(ctx, address, func() {
				health.recordAnswer(c.getTime())
				cancel()
			})
		}
		if wait.Sleep(ctx, probeInterval) != nil {
			return
		}
		if c.isAnyAnswering(ctx, drawSample(outside)) {
			roundCount++
		}
		if roundCount >= silentRoundCount {
			startReports()
		}
	}
}

// listProbeTargets returns the addresses of the nodes that are up in the domain of node, and in the domains that are
// not suspect.
func (c *Client) listProbeTargets(placementMap *ring.Map, node model.NodeID) (inside, outside []string) {
	domain := placementMap.GetWidestDomain(node)
	for candidate := range placementMap.Nodes() {
		switch {
		case domain == nil || candidate.Health.IsDown || candidate.IsRemoved():
		case placementMap.GetWidestDomain(candidate.ID) == domain:
			inside = append(inside, candidate.Address)
		case !c.domains.isSuspect(placementMap, candidate.ID):
			outside = append(outside, candidate.Address)
		}
	}
	return inside, outside
}

// drawSample returns up to probeSampleSize consecutive addresses.
func drawSample(addresses []string) []string {
	size := min(len(addresses), probeSampleSize)
	return addresses[rand.IntN(len(addresses)-size+1):][:size]
}

func (c *Client) isAnyAnswering(ctx context.Context, addresses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	answers := make(chan struct{}, 1)
	for _, address := range addresses {
		c.transport.StartPing(ctx, address, func() { wait.Notify(answers) })
	}
	select {
	case <-answers:
		return true
	case <-ctx.Done():
		return false
	}
}
