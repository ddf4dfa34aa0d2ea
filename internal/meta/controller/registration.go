package controller

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// maxRegistrationCount bounds the registrations that wait for a proposal, and separately the refusals.
const maxRegistrationCount = 1024

var errAddressUnverified = errors.New(
	"no metadata node can connect to that address: check --advertise and the firewall")

// pendingRegistration is a heartbeat and the reading of failureDetector.clock at its arrival.
type pendingRegistration struct {
	wire.HeartbeatRequest
	receivedAt time.Duration
}

// admitProcess returns the record of the process that sent the heartbeat, or nil if it is not registered. It then
// queues the registration or records its refusal. The caller holds the mutex.
func (d *failureDetector) admitProcess(view View, request *wire.HeartbeatRequest) (*ring.Node, error) {
	registration := request.Registration
	if request.Cluster != 0 && request.Cluster != view.State.Cluster {
		err := model.Errorf(model.CodeWrongCluster,
			"the disk of data node %q belongs to cluster %016x, and this is cluster %016x",
			registration.Name, request.Cluster, view.State.Cluster)
		d.recordRefusal(registration, err)
		return nil, err
	}
	if request.IsAddressUnverified {
		d.recordRefusal(registration, errAddressUnverified)
		return nil, nil
	}
	node := d.nodesByDisk[registration.Disk]
	if node != nil && node.StartID == registration.StartID && node.State != ring.NodeReplaced {
		delete(d.refusals, getProcessID(registration))
		if node.LacksGatedFields(&registration, view.State.Format) {
			registration.Name = node.Name
			d.queueRegistration(request, registration)
		}
		return node, nil
	}
	// The process does not know that its disk has joined under that name, and would replace the other disk.
	if node != nil && node.Name == registration.FormatAlternativeName() &&
		d.placementMap.FindNodeByName(registration.Name) != nil {
		registration.Name = node.Name
	}
	if err := d.placementMap.CheckRegistration(&registration); err != nil {
		d.recordRefusal(registration, err)
		return nil, err
	}
	if view.State.Format < model.Format5 {
		// The new rack belongs to a zone that cannot be stored yet. Both are registered when the format rises.
		if node != nil && registration.Zone != "" {
			registration.Rack = node.Rack
		}
		registration.Zone, registration.HasFlash = "", false
	}
	if view.State.Format < model.Format6 {
		registration.BootID = 0
	}
	// A disk with an error registers too, because it may hold the only copies. Its next heartbeat marks it as dead.
	d.queueRegistration(request, registration)
	return nil, nil
}

func (d *failureDetector) queueRegistration(request *wire.HeartbeatRequest, registration ring.Registration) {
	delete(d.refusals, getProcessID(registration))
	if len(d.registrations) < maxRegistrationCount {
		pending := pendingRegistration{*request, d.clock}
		pending.Registration = registration
		d.registrations[registration.Disk] = pending
	}
}

// takeRegistrations returns the change that registers the waiting processes, or nil.
//
// The kernel may deliver a killed process's heartbeat after its successor has registered. A process
// therefore supersedes only what happened before its last reply. A running one qualifies with its next heartbeat.
func (d *failureDetector) takeRegistrations() *ring.Change {
	requests := slices.SortedFunc(maps.Values(d.registrations), func(a, b pendingRegistration) int {
		return cmp.Or(cmp.Compare(a.Registration.Name, b.Registration.Name),
			cmp.Compare(a.Registration.Disk, b.Registration.Disk))
	})
	maps.DeleteFunc(d.registrations, func(_ model.DiskID, request pendingRegistration) bool {
		return d.clock-request.receivedAt > d.interval
	})
	var change ring.Change
	for _, request := range requests {
		if request.KnownEpoch != nil && *request.KnownEpoch < d.placementMap.GetSupersededEpoch(&request.Registration) {
			continue
		}
		delete(d.registrations, request.Registration.Disk)
		change.Register = append(change.Register, request.Registration)
		if request.Report.IsFull {
			change.FullDisks = append(change.FullDisks, request.Registration.Disk)
		}
	}
	if len(change.Register) == 0 {
		return nil
	}
	change.CheckedEpoch = d.placementMap.GetEpoch()
	return &change
}
