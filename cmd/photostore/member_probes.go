package main

import (
	"context"
	"sync"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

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
