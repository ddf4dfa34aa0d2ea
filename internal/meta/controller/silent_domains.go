package controller

import (
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// A node's heartbeats become rarer as the fleet grows, but those of a zone do not: a third of 1,000 a second. So the
// failure of a whole domain is detected in a time that does not depend on the fleet, from two sources that must agree:
//
//   - A gateway reports that its writes wait for the domain, and that its pings are answered only by other domains.
//   - The leader has had no heartbeat from the domain for domainSilenceTime, while it had some from the others. A new
//     leader that has had none at all relies on the gateway, whose evidence was gathered during the election.
//
// All nodes of the domain are then down until their next heartbeat. A wrong verdict loses nothing: it sends the uploads
// of that moment to substitutes.
const (
	// domainSilenceTime covers a baseHeartbeatInterval, and the StepInterval by which a heartbeat's time may be early.
	domainSilenceTime = 400 * time.Millisecond
	// A domain must be so large that it sends minMissedHeartbeats in that time, and others must have sent as many.
	minMissedHeartbeats = 3
)

// ReportSilentDomain passes a gateway's report on the ring.WidestDomain of node to the next StepFailures.
func (c *Controller) ReportSilentDomain(view View, node model.NodeID) {
	d := c.detector
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if domain := view.Map.GetWidestDomain(node); domain != nil {
		d.reportedDomains[domain.Nodes[0]] = true
	}
}

// assessReportedDomains marks the nodes of each reported domain that is silent. The caller holds the mutex.
func (d *failureDetector) assessReportedDomains() {
	for node := range d.reportedDomains {
		if domain := d.placementMap.GetWidestDomain(node); domain != nil && d.isDomainSilent(domain) {
			for _, id := range domain.Nodes {
				seen := d.observations[id]
				seen.isInSilentDomain = true
				d.observations[id] = seen
			}
			d.hasFoundSilentDomain = true
		}
	}
	clear(d.reportedDomains)
}

func (d *failureDetector) isDomainSilent(domain *ring.WidestDomain) bool {
	upCount := 0
	for _, id := range domain.Nodes {
		seen := d.observations[id]
		if d.placementMap.GetNode(id).Health.IsDown {
			continue
		}
		upCount++
		// A node that has returned during this term may have had no time for a heartbeat.
		isHeard := seen.sequence > 0 || d.upSince[id] > 0
		isRecent := d.clock-seen.receivedAt < domainSilenceTime || d.heartbeatCount-seen.sequence < minMissedHeartbeats
		if isHeard && isRecent {
			return false
		}
	}
	return time.Duration(upCount)*domainSilenceTime >= minMissedHeartbeats*d.interval
}
