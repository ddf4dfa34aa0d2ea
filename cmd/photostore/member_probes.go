package main

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

// reportTimeout bounds the wait for one member's report.
const reportTimeout = 2 * time.Second

// memberState is what a metadata node says about itself. State is "down", "empty", "superseded", "fenced", "leader"
// or "up". It is "outdated" instead of "up" if the log of every voter that answers lacks a committed entry.
type memberState struct {
	Name, Address, State string
	// Cluster is zero unless the node has reported one.
	Cluster model.ClusterID
}

// requestMemberStates asks the nodes at addresses, and every member that one of them names. It needs no leader.
func requestMemberStates(ctx context.Context, transport *rpc.Client, addresses []string) (states []memberState) {
	reports := probeMembers(ctx, transport, addresses)
	canElect := slices.ContainsFunc(slices.Collect(maps.Values(reports)),
		func(report *wire.MemberReport) bool { return report != nil && report.CanLead() })
	for _, address := range slices.Sorted(maps.Keys(reports)) {
		state := memberState{Address: address, State: "down"}
		if report := reports[address]; report != nil {
			state = memberState{
				Name: report.Name, Address: report.Address, State: formatReportState(report, canElect),
				Cluster: report.Cluster,
			}
		}
		if !slices.ContainsFunc(states, func(other memberState) bool { return other.Address == state.Address }) {
			states = append(states, state)
		}
	}
	return states
}

func formatReportState(report *wire.MemberReport, canElect bool) string {
	switch {
	case report.Group == 0:
		return "empty"
	case report.Fence.IsSuperseded:
		return "superseded"
	case report.Fence.IsSet():
		return "fenced"
	case report.IsLeader:
		return "leader"
	case report.CanVote() && !canElect:
		return "outdated"
	}
	return "up"
}

// probeMembers returns the report of each address that answers, and of each member that a report names.
// The probes are concurrent, so hung members cost one reportTimeout together.
func probeMembers(ctx context.Context, transport *rpc.Client, addresses []string) map[string]*wire.MemberReport {
	var (
		mutex      sync.Mutex
		probes     sync.WaitGroup
		startProbe func(address string)
	)
	reports := map[string]*wire.MemberReport{}
	// startProbe needs mutex.
	startProbe = func(address string) {
		if _, isStarted := reports[address]; isStarted {
			return
		}
		reports[address] = nil
		probes.Go(func() {
			reportCtx, cancel := context.WithTimeout(ctx, reportTimeout)
			defer cancel()
			report, err := wire.MethodRaftProbe.Call(reportCtx, transport, address, &wire.MemberReport{})
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			reports[address] = report
			for _, member := range report.Members {
				startProbe(member.Address)
			}
		})
	}
	mutex.Lock()
	for _, address := range addresses {
		startProbe(address)
	}
	mutex.Unlock()
	probes.Wait()
	return reports
}
