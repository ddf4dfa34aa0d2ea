package metanode

import "photostore/internal/cluster/statusapi"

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
