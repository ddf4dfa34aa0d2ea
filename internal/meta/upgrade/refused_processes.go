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
	unnamedProcessName    = "a gateway, mirror, archive, console or command"
)

// refusalTable is safe for concurrent use. The zero value is empty.
type refusalTable struct {
	mutex    sync.Mutex
	refusals map[wire.RefusedProcess]refusalTimes
}

type refusalTimes struct{ firstAt, lastAt time.Time }

// describeCaller identifies a data node or a gateway by call, if it can. One that has never had an answer sends no
// heartbeat, but a data node still asks for a check of its address.
func describeCaller(call rpc.RefusedCall) wire.RefusedProcess {
	process := wire.RefusedProcess{Format: call.Format}
	process.PeerHost, _, _ = net.SplitHostPort(call.Peer.String()) // A TCP address has a port.
	if request := wire.MethodHeartbeat.DecodeRefusedRequest(call); request != nil {
		process.Address = request.Registration.Address
	} else if check := wire.MethodCheckAddress.DecodeRefusedRequest(call); check != nil {
		process.Address = check.Address
	} else if gateway := wire.MethodGatewayHeartbeat.DecodeRefusedRequest(call); gateway != nil {
		process.GatewayName, process.Address = gateway.Name, gateway.Address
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
		if process.Address != "" || times.lastAt.Sub(times.firstAt) >= minUnnamedRefusalTime {
			processes = append(processes, process)
		}
	}
	return processes
}

// listRefusedNodes merges the reports of members. A call without an address counts only if no identified process can
// have made it.
func listRefusedNodes(members []Member, dataNodes []statusapi.DataNodeStatus) (nodes []statusapi.RefusedNode) {
	var processes []wire.RefusedProcess
	hasIdentifiedProcess := map[string]bool{}
	for _, member := range members {
		for _, process := range member.RefusedProcesses {
			processes = append(processes, process)
			hasIdentifiedProcess[process.PeerHost] = hasIdentifiedProcess[process.PeerHost] || process.Address != ""
		}
	}
	for _, process := range processes {
		if process.Address == "" && hasIdentifiedProcess[process.PeerHost] {
			continue
		}
		refused := statusapi.RefusedNode{
			Name: cmp.Or(process.GatewayName, "a data node"), Address: process.Address,
			Reason: fmt.Sprintf("it runs an outdated release with format %d, and needs release %s",
				process.Format, model.Release),
		}
		if process.Address == "" {
			refused.Name, refused.Address = unnamedProcessName, process.PeerHost
		}
		for _, node := range dataNodes {
			if node.Address == process.Address && node.State != "retired" && node.State != "replaced" {
				refused.Name, refused.Host = node.Name, node.Host
			}
		}
		nodes = append(nodes, refused)
	}
	slices.SortFunc(nodes, func(a, b statusapi.RefusedNode) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return slices.Compact(nodes)
}

// ListRefusedNodes returns the running processes that a member refused for their format, as of the last poll.
func (r *Runner) ListRefusedNodes(dataNodes []statusapi.DataNodeStatus) []statusapi.RefusedNode {
	if last := r.lastReport.Load(); last != nil {
		return listRefusedNodes(last.members, dataNodes)
	}
	return nil
}
