package upgrade

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// A process that lacks the cluster's format gets no answer, so it cannot find the leader. Every member therefore
// records the processes that it refuses, and the leader collects them with its poll.

const (
	// refusalTimeout exceeds the time between two calls of a running process.
	refusalTimeout = 10 * time.Second
	// minUnnamedRefusalTime leaves out a command, which reports the refusal to its user and exits.
	minUnnamedRefusalTime = 15 * time.Second
	maxRefusalCount       = 256
	unnamedProcessName    = "a mirror, archive, console or command"
)

// refusalTable is safe for concurrent use. The zero value is empty.
type refusalTable struct {
	mutex    sync.Mutex
	refusals map[wire.RefusedProcess]refusalTimes
}

type refusalTimes struct{ firstAt, lastAt time.Time }

// describeCaller names the process if call is its heartbeat.
func describeCaller(call rpc.RefusedCall) wire.RefusedProcess {
	process := wire.RefusedProcess{Format: call.Format}
	process.PeerHost, _, _ = net.SplitHostPort(call.Peer.String()) // A TCP address has a port.
	if request := wire.MethodHeartbeat.DecodeRefusedRequest(call); request != nil {
		registration := &request.Registration
		process.Name, process.Address, process.Host = registration.Name, registration.Address, registration.Host
	} else if gateway := wire.MethodGatewayHeartbeat.DecodeRefusedRequest(call); gateway != nil {
		process.Name, process.Address = gateway.Name, gateway.Address
	}
	return process
}

func (t *refusalTable) recordRefusal(process wire.RefusedProcess, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	times, exists := t.refusals[process]
	if !exists && len(t.refusals) >= maxRefusalCount {
		return
	}
	if t.refusals == nil {
		t.refusals = map[wire.RefusedProcess]refusalTimes{}
	}
	t.refusals[process] = refusalTimes{cmp.Or(times.firstAt, now), now}
}

// listProcesses also removes the processes that have stopped calling.
func (t *refusalTable) listProcesses(now time.Time) (processes []wire.RefusedProcess) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.refusals, func(_ wire.RefusedProcess, times refusalTimes) bool {
		return now.Sub(times.lastAt) > refusalTimeout
	})
	for process, times := range t.refusals {
		if process.Name != "" || times.lastAt.Sub(times.firstAt) >= minUnnamedRefusalTime {
			processes = append(processes, process)
		}
	}
	return processes
}

// listRefusedNodes merges the reports of members. A call without a name counts only if no named process can have made
// it.
func listRefusedNodes(members []Member) (nodes []statusapi.RefusedNode) {
	var processes []wire.RefusedProcess
	hasNamedProcess := map[string]bool{}
	for _, member := range members {
		for _, process := range member.RefusedProcesses {
			processes = append(processes, process)
			hasNamedProcess[process.PeerHost] = hasNamedProcess[process.PeerHost] || process.Name != ""
		}
	}
	for _, process := range processes {
		if process.Name == "" && hasNamedProcess[process.PeerHost] {
			continue
		}
		nodes = append(nodes, statusapi.RefusedNode{
			Name: cmp.Or(process.Name, unnamedProcessName), Address: cmp.Or(process.Address, process.PeerHost),
			Host: process.Host,
			Reason: fmt.Sprintf("it runs an outdated release with format %d, and needs release %s",
				process.Format, model.Release),
		})
	}
	slices.SortFunc(nodes, func(a, b statusapi.RefusedNode) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return slices.Compact(nodes)
}

// ListRefusedNodes returns the running processes that a member refused for their format, as of the last poll.
func (r *Runner) ListRefusedNodes() []statusapi.RefusedNode {
	if last := r.lastReport.Load(); last != nil {
		return listRefusedNodes(last.members)
	}
	return nil
}
