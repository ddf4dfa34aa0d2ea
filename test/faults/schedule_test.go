package faults_test

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

// fault is something that happens to one node. inject returns the function that ends it.
type fault struct {
	name   string
	inject func(r *run, node string) (undo func())
	// service is what the store must provide during the fault.
	service service
	// isDestructive means that the node loses stored data, which must be repaired before the next episode.
	isDestructive     bool
	needsDisk         bool
	needsNamespaces   bool
	needsLogDirectory bool
	needsZones        bool
}

// clusterRole is the role of a planned fault that has no single node.
const clusterRole devcluster.Role = "cluster"

func (r *run) canInject(f fault) bool {
	return (!f.needsNamespaces || *namespacesFlag) && (!f.needsZones || r.hasZones()) &&
		regexp.MustCompile(*faultsFlag).MatchString(f.name)
}

func listNodeFaults() []fault {
	return []fault{
		{name: "kill", inject: (*run).killNode},
		{name: "terminate", inject: (*run).terminateNode},
		{name: "pause", inject: (*run).pauseNode},
		{name: "wipe", inject: (*run).wipeDisk, needsDisk: true, isDestructive: true},
		{name: "rollback", inject: (*run).rollBackDisk, needsDisk: true, isDestructive: true},
		{name: "bit-flips", inject: (*run).flipBits, needsDisk: true, isDestructive: true},
		{name: "log-directory-wiped", inject: (*run).wipeLogDirectory, needsLogDirectory: true, isDestructive: true},
		{name: "full-disk", inject: (*run).fillDisk, needsDisk: true, needsNamespaces: true},
		{name: "slow-fsync", inject: (*run).delaySyncs, needsDisk: true, needsNamespaces: true},
		{name: "failed-fsync", inject: (*run).failSyncs, needsDisk: true, needsNamespaces: true},
		{name: "isolation", inject: (*run).isolateNode, needsNamespaces: true},
		{name: "isolation-from-meta", inject: (*run).isolateFromMetaNodes, needsNamespaces: true},
		{name: "one-way-partition", inject: (*run).dropOneDirection, needsNamespaces: true},
		{name: "delay-and-loss", inject: (*run).degradeLink, needsNamespaces: true},
	}
}

// listOutages returns faults of many nodes, which ignore their argument. The store may refuse
// requests during most of them, but its answers must stay right.
func listOutages() []fault {
	return slices.Concat(listPartialFaults(), listDisasters(), []fault{
		{name: "kill-all", inject: (*run).killAllNodes, service: serviceNone},
		{name: "majority-down", inject: (*run).stopMajority, service: serviceNone},
		{name: "many-data-nodes-down", inject: (*run).stopManyDataNodes, service: serviceWithoutDownloads},
		{name: "amnesia", inject: (*run).loseOnlyReachableCopy, service: serviceNone, isDestructive: true},
		{name: "stalled-move", inject: (*run).stallMove},
		{name: "crash-without-repair", inject: (*run).crashWithoutRepair},
		{name: "split", inject: (*run).splitNetwork, service: serviceNone, needsNamespaces: true},
		{name: "random-links", inject: (*run).dropRandomLinks, service: serviceNone, needsNamespaces: true},
	})
}

// drawFault returns false if no candidate is enabled for the role.
func (r *run) drawFault(candidates []fault, role devcluster.Role) (fault, bool) {
	candidates = slices.DeleteFunc(candidates, func(f fault) bool {
		return !r.canInject(f) || (f.needsDisk && role == harness.RoleGateway) ||
			(f.needsLogDirectory && (role != harness.RoleData || r.cluster.GetLayout().Options.LogBytes == 0))
	})
	if len(candidates) == 0 {
		return fault{}, false
	}
	return candidates[r.random.IntN(len(candidates))], true
}

func (r *run) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

// shuffleNodes returns the role's nodes in random order. The leader is first at least half the time.
func (r *run) shuffleNodes(role devcluster.Role) []string {
	names := r.cluster.ListNames(role)
	r.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	if role == harness.RoleMeta && r.random.IntN(2) == 0 {
		leader := r.cluster.GetStatus().Leader
		names = slices.Insert(slices.DeleteFunc(names, func(name string) bool { return name == leader }), 0, leader)
	}
	return names
}

type plannedFault struct {
	fault
	role devcluster.Role
	node string
}

// planNodeFaults stays within the promised bounds: a minority of the metadata nodes and N-1 data nodes.
func (r *run) planNodeFaults() []plannedFault {
	var plan []plannedFault
	for _, bound := range []struct {
		role  devcluster.Role
		limit int
	}{{harness.RoleMeta, *metaNodesFlag / 2}, {harness.RoleData, replicaCount - 1}, {harness.RoleGateway, 1}} {
		for _, node := range r.shuffleNodes(bound.role)[:bound.limit] {
			if drawn, isDrawn := r.drawFault(listNodeFaults(), bound.role); isDrawn && r.random.IntN(3) > 0 {
				plan = append(plan, plannedFault{drawn, bound.role, node})
			}
		}
	}
	r.random.Shuffle(len(plan), func(a, b int) { plan[a], plan[b] = plan[b], plan[a] })
	return plan
}

// getPromisedService returns what the store must provide during the plan, and the nodes with a fault.
func getPromisedService(plan []plannedFault) (promised service, faultyNodes []string) {
	promised = serviceFull
	for _, planned := range plan {
		promised, faultyNodes = max(promised, planned.service), append(faultyNodes, planned.node)
		// A member with a full disk makes the group refuse uploads by design.
		if planned.role == harness.RoleMeta && planned.name == "full-disk" {
			promised = serviceNone
		}
	}
	return promised, faultyNodes
}

func (r *run) injectFault(planned plannedFault) (undo func()) {
	r.logEvent("%s %s", planned.name, planned.node)
	r.faultCounts[string(planned.role)+":"+planned.name]++
	return planned.inject(r, planned.node)
}

// runEpisode runs faults of single nodes, or one outage.
func (r *run) runEpisode(isProbed bool) {
	plan := r.planNodeFaults()
	outage, isOutage := r.drawFault(listOutages(), "")
	if isOutage && (len(plan) == 0 || r.random.IntN(4) == 0) {
		plan = []plannedFault{{fault: outage, role: clusterRole}}
	}
	r.runPlan(plan, isProbed)
}

// runPlan starts a membership change, injects faults during it, ends them, and checks the recovery.
// Unless isProbed is set, the faults overlap with the restarts of the previous episode. Together they
// can exceed the bounds of P6, so a client error is accepted then.
func (r *run) runPlan(plan []plannedFault, isProbed bool) {
	isOutage := len(plan) > 0 && plan[0].role == clusterRole
	promised, faultyNodes := getPromisedService(plan)
	checkProbe := func() {}
	if isProbed {
		r.waitForAllNodes()
		r.inspector.CheckStatus()
		checkProbe = r.startProbe(promised, faultyNodes)
	}
	r.changeMembership(r.random.IntN(2) == 0)
	var undos []func()
	for _, planned := range plan {
		time.Sleep(r.drawDuration(300 * time.Millisecond))
		undos = append(undos, r.injectFault(planned))
	}
	if r.random.IntN(5) == 0 {
		time.Sleep(r.drawDuration(2 * gcGrace))
	}
	time.Sleep(r.drawDuration(1500 * time.Millisecond))
	if promised != serviceNone {
		r.recorder.WaitForService()
	}
	if !isOutage && slices.ContainsFunc(plan, func(p plannedFault) bool { return p.node == "gateway-1" }) {
		r.readOldObjects("gateway-2")
	} else if !isOutage {
		r.readOldObjects("gateway-1")
	}
	if r.runDuringFaults != nil {
		r.runDuringFaults()
	}
	r.logEvent("undo")
	for _, index := range r.random.Perm(len(undos)) {
		undos[index]()
	}
	r.requireRunningNodes()
	r.recorder.WaitForService()
	checkProbe()
	if slices.ContainsFunc(plan, func(p plannedFault) bool { return p.isDestructive }) {
		r.waitForRedundancy()
	} else if r.random.IntN(3) == 0 {
		r.requireFullReplication()
	}
}

// changeMembership replaces retired data nodes by empty ones, or else starts a retirement if shouldRetire is set.
func (r *run) changeMembership(shouldRetire bool) {
	candidate := r.shuffleNodes(harness.RoleData)[0]
	for _, node := range r.cluster.GetStatus().DataNodes {
		if node.State == "retired" {
			r.logEvent("join %s", node.Name)
			r.wipeDisk(node.Name)()
			r.cluster.WaitForStatus(func(status *statusapi.Status) error {
				if slices.ContainsFunc(status.DataNodes, func(other statusapi.DataNodeStatus) bool {
					return other.Name == node.Name && other.ID > node.ID
				}) {
					return nil
				}
				return fmt.Errorf("the empty disk of %s has not joined", node.Name)
			})
			shouldRetire = false
		}
		shouldRetire = shouldRetire && !node.IsRetiring
	}
	if shouldRetire && r.cluster.TryRun("node", "retire", candidate).ExitCode == 0 {
		r.logEvent("retire %s", candidate)
	}
}

// stallMove keeps a join or a retirement unfinished for longer than the grace period, and counts the
// copies then (P5). An ordinary move ends before a copy that was dropped early would be missed.
func (r *run) stallMove(string) func() {
	r.cluster.Run("background", "cap", "1KiB")
	r.changeMembership(true)
	time.Sleep(2 * gcGrace)
	r.requireFullReplication()
	return func() { r.cluster.Run("background", "cap", "0") }
}

// crashWithoutRepair makes a data node miss the writes that were sent to it, and counts the copies while
// repair is paused (P1). Repair would otherwise hide a PUT that was acknowledged with too few copies.
func (r *run) crashWithoutRepair(string) func() {
	node := r.shuffleNodes(harness.RoleData)[0]
	r.cluster.Run("background", "pause")
	r.cluster.Pause(node)
	time.Sleep(time.Second)
	r.killNode(node)()
	r.requireFullReplication()
	return func() { r.cluster.Run("background", "resume") }
}
