package faults_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"

	"github.com/stretchr/testify/require"
)

const (
	rackCount = 3
	// partialFaultDuration exceeds the time for which a gateway retries a request.
	partialFaultDuration = 7 * time.Second
)

// listPartialFaults returns faults of many nodes or links during which the store must serve (P6).
// A fault with serviceNone starts a probe of its own.
func listPartialFaults() []fault {
	return []fault{
		{name: "leader-cut-from-gateways", needsNamespaces: true, inject: func(r *run, _ string) func() {
			return r.cutLinks([]string{r.cluster.GetStatus().Leader}, harness.RoleGateway, bothDirections)
		}},
		{name: "leader-cut-from-data-nodes", needsNamespaces: true, inject: func(r *run, _ string) func() {
			return r.cutLinks([]string{r.cluster.GetStatus().Leader}, harness.RoleData, bothDirections)
		}},
		{name: "rack-cut-from-gateways", needsNamespaces: true, inject: func(r *run, _ string) func() {
			return r.cutLinks(r.drawRack(), harness.RoleGateway, bothDirections)
		}},
		{name: "leader-one-way-to-gateways", needsNamespaces: true, inject: func(r *run, _ string) func() {
			return r.cutLinks([]string{r.cluster.GetStatus().Leader}, harness.RoleGateway, r.drawDirection())
		}},
		{name: "rack-one-way-to-gateways", needsNamespaces: true, inject: func(r *run, _ string) func() {
			return r.cutLinks(r.drawRack(), harness.RoleGateway, r.drawDirection())
		}},
		{name: "leader-one-way", needsNamespaces: true, inject: func(r *run, _ string) func() {
			return r.dropOneDirection(r.cluster.GetStatus().Leader)
		}},
		{name: "many-data-nodes-paused", inject: (*run).pauseManyDataNodes, service: serviceWithoutDownloads},
		{name: "log-quorum-paused", inject: (*run).pauseAllButOneRack, service: serviceNone},
		{name: "wide-log-quorum-paused", inject: (*run).pauseAllButTwoRacks, service: serviceNone},
		{name: "member-replacement", inject: (*run).replaceMember, isDestructive: true},
	}
}

// TestPartialFaults injects each partial fault once, into 9 data nodes in 3 racks.
func TestPartialFaults(t *testing.T) {
	r := startRun(t, 9, rackCount)
	for _, partial := range listPartialFaults() {
		if !r.canInject(partial) {
			continue
		}
		r.waitForAllNodes()
		r.inspector.WaitUntilSafe()
		checkProbe := r.startProbe(partial.service, nil)
		r.recorder.WaitForService()
		undo := r.injectFault(plannedFault{fault: partial, role: clusterRole})
		time.Sleep(partialFaultDuration)
		r.logEvent("undo")
		undo()
		r.recorder.WaitForService()
		checkProbe()
	}
	r.finishRun()
}

// direction selects the packets that cutLinks drops, as seen from its nodes.
type direction struct{ isOutbound, isInbound bool }

var bothDirections = direction{isOutbound: true, isInbound: true}

func (r *run) drawDirection() direction {
	isOutbound := r.random.IntN(2) == 0
	return direction{isOutbound: isOutbound, isInbound: !isOutbound}
}

// drawRack returns every third data node, which is one rack if the cluster has racks.
func (r *run) drawRack() (names []string) {
	rack := r.random.IntN(rackCount)
	for index, name := range r.cluster.ListNames(harness.RoleData) {
		if index%rackCount == rack {
			names = append(names, name)
		}
	}
	return names
}

// cutLinks drops the packets between nodes and the nodes of role, and no others.
func (r *run) cutLinks(nodes []string, role devcluster.Role, dropped direction) func() {
	peers := r.cluster.ListNames(role)
	return r.dropPackets(func(source, destination string) bool {
		isOutbound := slices.Contains(nodes, source) && slices.Contains(peers, destination)
		isInbound := slices.Contains(peers, source) && slices.Contains(nodes, destination)
		return (isOutbound && dropped.isOutbound) || (isInbound && dropped.isInbound)
	})
}

// drawAllButWriteQuorum returns all data nodes except N log nodes that take writes, one in each rack or zone.
func (r *run) drawAllButWriteQuorum() (others []string) {
	names := r.shuffleNodes(harness.RoleData)
	r.cluster.WaitForStatus(func(status *statusapi.Status) error {
		domains := map[string]bool{}
		others = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			node := r.cluster.GetNode(name)
			domain := cmp.Or(node.Zone, node.Rack, name)
			isKept := len(domains) < replicaCount && !domains[domain] && isLogNode(status, name) &&
				!slices.ContainsFunc(status.DataNodes, func(other statusapi.DataNodeStatus) bool {
					return other.Name == name && other.IsRetiring && other.State != "retired"
				})
			if isKept {
				domains[domain] = true
			}
			return isKept
		})
		if len(domains) < replicaCount || status.LogNodes.IsChanging {
			return fmt.Errorf("the log nodes are changing or lack a write quorum: %+v", status.LogNodes)
		}
		return nil
	})
	return others
}

func isLogNode(status *statusapi.Status, name string) bool {
	return slices.ContainsFunc(status.LogNodes.Nodes, func(node statusapi.LogNode) bool {
		return node.Name == name && node.IsUp
	})
}

// pauseManyDataNodes leaves N data nodes running, which must still take writes (P6).
func (r *run) pauseManyDataNodes(string) func() {
	paused := r.drawAllButWriteQuorum()
	r.cluster.Pause(paused...)
	return func() { r.cluster.Resume(paused...) }
}

// pauseAllButOneRack leaves N data nodes that take writes, of one rack if possible, so that no partition has all its
// owners among them. They are no write quorum of the log nodes, so writes must resume after the repair delay.
func (r *run) pauseAllButOneRack(string) func() { return r.pauseAllButPreferred(r.drawRack()) }

// pauseAllButTwoRacks leaves N-1 nodes of one rack and one of another, which are no write quorum of nine log nodes.
func (r *run) pauseAllButTwoRacks(string) func() {
	rack := r.drawRack()
	outsiders := slices.DeleteFunc(r.shuffleNodes(harness.RoleData), func(name string) bool {
		return slices.Contains(rack, name)
	})
	rack, outsiders = rack[:min(len(rack), replicaCount-1)], outsiders[:min(len(outsiders), 1)]
	return r.pauseAllButPreferred(slices.Concat(rack, outsiders))
}

// pauseAllButPreferred leaves N data nodes that take writes, those of preferred first, and waits for service.
func (r *run) pauseAllButPreferred(preferred []string) func() {
	others := slices.DeleteFunc(r.shuffleNodes(harness.RoleData), func(name string) bool {
		return slices.Contains(preferred, name)
	})
	names := slices.Concat(preferred, others)
	for _, node := range r.cluster.GetStatus().DataNodes {
		if node.IsRetiring || node.State == "retired" {
			names = slices.DeleteFunc(names, func(name string) bool { return name == node.Name })
		}
	}
	paused := names[replicaCount:]
	r.cluster.Pause(paused...)
	r.recorder.WaitForService()
	checkProbe := r.startProbe(serviceWithoutDownloads, nil)
	return func() {
		r.cluster.Resume(paused...)
		checkProbe()
	}
}

// replaceMember removes a running member from the metadata group, and later adds it with an empty disk.
func (r *run) replaceMember(string) func() {
	r.waitForAllNodes()
	node := r.shuffleNodes(harness.RoleMeta)[0]
	harness.WaitUntil(r.t, func() error {
		// The leader rightly refuses while the disk of another member stalls, which a saturated machine can cause.
		removal := r.cluster.TryRun("member", "remove", node)
		if strings.Contains(removal.Stderr, "have no stalled disk") {
			return errors.New(removal.Stderr)
		}
		require.Zero(r.t, removal.ExitCode, removal.Stderr)
		return nil
	})
	r.removedMember = node
	return func() {
		r.wipeDisk(node)()
		r.removedMember = ""
		r.cluster.Run("member", "add", r.cluster.GetNode(node).Address)
	}
}
