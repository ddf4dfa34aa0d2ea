package metanode

import (
	"context"

	"photostore/internal/base/wakeup"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/consensus/slowness"
)

// sampleWakeups supplies package slowness with this host's scheduling delays, until ctx ends.
func (n *node) sampleWakeups(ctx context.Context) {
	if err := wakeup.SampleDelays(ctx, slowness.WakeupInterval, n.group.RecordWakeup); err != nil {
		n.logger.Warn("cannot measure the CPU time that the host withholds", "error", err)
	}
}

// adviseOnSlowMembers names the members that package slowness has found.
func adviseOnSlowMembers(members []statusapi.MetaNodeStatus) (all []statusapi.Advice) {
	for _, member := range members {
		if member.Slowness != "" {
			all = append(all, statusapi.Advice{
				Problem: member.Name + ": metadata node slow: " + member.Slowness,
				Remedy:  "check its disk, CPU and network",
			})
		}
	}
	return all
}
