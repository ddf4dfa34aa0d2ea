package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

// processID identifies one start of a data node. Clones of a virtual machine's memory differ only in the address.
type processID struct {
	disk    model.DiskID
	startID uint64
	address string
}

func getProcessID(registration ring.Registration) processID {
	return processID{registration.Disk, registration.StartID, registration.Address}
}

// refusal describes a process whose heartbeats the leader refuses. The map has no record of it, so it would
// otherwise be missing from the status.
type refusal struct {
	statusapi.RefusedNode
	// firstAt and lastAt are readings of failureDetector.clock.
	firstAt, lastAt time.Duration
}

// recordRefusal needs the mutex.
func (d *failureDetector) recordRefusal(registration ring.Registration, reason error) {
	id := getProcessID(registration)
	recorded, exists := d.refusals[id]
	if !exists && len(d.refusals) >= maxRegistrationCount {
		return
	}
	if !exists {
		recorded.firstAt = d.clock
	}
	recorded.lastAt, recorded.RefusedNode = d.clock, statusapi.RefusedNode{
		Name: registration.Name, Address: registration.Address, Host: registration.Host, Reason: reason.Error(),
	}
	d.refusals[id] = recorded
}

// expireRefusals removes the processes that have stopped. The caller holds the mutex.
func (d *failureDetector) expireRefusals() {
	maps.DeleteFunc(d.refusals, func(_ processID, recorded refusal) bool {
		return d.clock-recorded.lastAt > ComputeDetectionTime(len(d.nodesByDisk))
	})
}

// listRefusedNodes leaves out a refusal that may still end by itself: a node that restarts at another address is
// refused until its former process counts as down.
func (d *failureDetector) listRefusedNodes() []statusapi.RefusedNode {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	nodes := []statusapi.RefusedNode{}
	for _, recorded := range d.refusals {
		if recorded.lastAt-recorded.firstAt > ComputeDetectionTime(len(d.nodesByDisk)) {
			nodes = append(nodes, recorded.RefusedNode)
		}
	}
	slices.SortFunc(nodes, func(a, b statusapi.RefusedNode) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return nodes
}

// adviseOnRefusals gives the processes with the same reason one piece of advice.
func adviseOnRefusals(status *statusapi.Status) (all []statusapi.Advice) {
	namesByReason := map[string][]string{}
	for _, node := range status.RefusedNodes {
		name := fmt.Sprintf("%q at %s", node.Name, node.Address)
		namesByReason[node.Reason] = append(namesByReason[node.Reason], name)
	}
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		all = append(all, statusapi.Advice{
			Problem: formatNames(namesByReason[reason]) + ": running, but refused: " + reason,
			Remedy:  "correct that, or stop the process; it serves nothing meanwhile",
		})
	}
	return all
}
