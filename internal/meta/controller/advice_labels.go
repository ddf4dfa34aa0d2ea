package controller

import (
	"fmt"
	"maps"
	"slices"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

// minUsualHostCount is the size of a zone beside which a zone of one host is suspicious.
const minUsualHostCount = 3

// adviseOnLabels names the labels of failure domains that are probably wrong or missing.
func adviseOnLabels(status *statusapi.Status) []statusapi.Advice {
	members := listMembers(status)
	return slices.Concat(adviseOnMissingZones(status), adviseOnMetadataZones(status), adviseOnSpellings(members),
		adviseOnSplitHosts(members, "rack", func(node statusapi.DataNodeStatus) string { return node.Rack }),
		adviseOnSplitHosts(members, "zone", func(node statusapi.DataNodeStatus) string { return node.Zone }),
		adviseOnSplitMachines(members), adviseOnMissingRacks(members), adviseOnSmallZones(listLabels(members)))
}

// listMembers returns the data nodes that have a share.
func listMembers(status *statusapi.Status) []statusapi.DataNodeStatus {
	return slices.DeleteFunc(slices.Clone(status.DataNodes),
		func(node statusapi.DataNodeStatus) bool { return node.TargetVnodes == 0 })
}

func adviseOnMissingZones(status *statusapi.Status) []statusapi.Advice {
	var names []string
	hasZones := false
	for _, node := range status.DataNodes {
		if node.Zone != "" {
			hasZones = true
		} else if node.State != "retired" && node.State != "replaced" {
			names = append(names, node.Name)
		}
	}
	if !hasZones || len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	advice := statusapi.Advice{
		Problem: formatNames(names) + ": no zone, so placement ignores the zones of all data nodes",
		Remedy:  "restart them with --zone, or remove those that will not return",
	}
	if status.Spread.UsesZones {
		advice.Problem, advice.Remedy = formatNames(names)+": no zone, and so no vnodes", "restart them with --zone"
	}
	return []statusapi.Advice{advice}
}

// adviseOnMetadataZones names the members that keep the group from surviving the loss of a zone.
func adviseOnMetadataZones(status *statusapi.Status) []statusapi.Advice {
	if status.Spread.FailureDomain != ring.LevelZone.String() {
		return nil
	}
	voters, _ := listVoters(status)
	namesByZone := map[string][]string{}
	for _, voter := range voters {
		if voter.Host != "" { // Otherwise it has not answered this leader.
			zone := ring.FoldLabel(voter.Zone)
			namesByZone[zone] = append(namesByZone[zone], voter.Name)
		}
	}
	if names := namesByZone[""]; len(names) > 0 {
		return []statusapi.Advice{{
			Problem: formatNames(names) + ": metadata node without a zone", Remedy: "restart it with --zone",
		}}
	}
	for _, zone := range slices.Sorted(maps.Keys(namesByZone)) {
		if names := namesByZone[zone]; len(names) > 1 && len(names) > countSpareVoters(len(voters), len(voters)) {
			return []statusapi.Advice{{
				Problem: formatNames(names) + ": these metadata nodes share a zone, whose loss would stop the cluster",
				Remedy:  "add a member in a third zone and remove one of these, until no zone has half of the members",
				Command: "photostore member --help",
			}}
		}
	}
	return nil
}

// adviseOnSpellings names the labels that differ and count as one.
func adviseOnSpellings(members []statusapi.DataNodeStatus) (all []statusapi.Advice) {
	for level := range ring.LevelNode {
		// Equal rack labels in different zones are different racks.
		spellings := map[[2]string]map[string]bool{}
		for _, node := range members {
			label := getNodeLabels(node).Get(level)
			key := [2]string{ring.FoldLabel(label)}
			if level == ring.LevelRack {
				key[1] = ring.FoldLabel(node.Zone)
			}
			if spellings[key] == nil {
				spellings[key] = map[string]bool{}
			}
			spellings[key][fmt.Sprintf("%+q", label)] = true
		}
		var groups []string
		for key, labels := range spellings {
			if key[0] != "" && len(labels) > 1 {
				groups = append(groups, fmt.Sprint(slices.Sorted(maps.Keys(labels))))
			}
		}
		if slices.Sort(groups); len(groups) > 0 {
			all = append(all, statusapi.Advice{
				Problem: fmt.Sprintf("%s: these labels look alike, and count as one %s", formatNames(groups), level),
				Remedy:  fmt.Sprintf("restart the data nodes with one spelling of --%s, or with distinct names", level),
			})
		}
	}
	return all
}

// adviseOnSplitHosts names the hosts whose data nodes differ in the label of flag. A cluster on a single host may
// use racks and zones as it likes. adviseOnMissingZones covers a node without a zone.
func adviseOnSplitHosts(
	members []statusapi.DataNodeStatus, flag string, getLabel func(statusapi.DataNodeStatus) string,
) []statusapi.Advice {
	labelsByHost, splitHosts := map[string]string{}, map[string]string{}
	for _, node := range members {
		host, label := ring.FoldLabel(node.Host), ring.FoldLabel(getLabel(node))
		if host == "" || (label == "" && flag == "zone") {
			continue
		}
		if other, exists := labelsByHost[host]; exists && other != label {
			splitHosts[host] = node.Host
		}
		labelsByHost[host] = label
	}
	if len(splitHosts) == 0 || len(labelsByHost) == 1 {
		return nil
	}
	return []statusapi.Advice{{
		Problem: fmt.Sprintf("%s: the data nodes of one host differ in --%s, and count as one host",
			formatNames(slices.Sorted(maps.Values(splitHosts))), flag),
		Remedy: fmt.Sprintf(
			"restart them with the same --%s, or with their own --host if they are on different machines", flag),
	}}
}

// adviseOnMissingRacks names the hosts without a rack in a zone whose other hosts have one.
func adviseOnMissingRacks(members []statusapi.DataNodeStatus) []statusapi.Advice {
	zonesWithRacks, hostsWithRacks := map[string]bool{}, map[string]bool{}
	for _, node := range members {
		if ring.FoldLabel(node.Rack) != "" {
			zonesWithRacks[ring.FoldLabel(node.Zone)], hostsWithRacks[ring.FoldLabel(node.Host)] = true, true
		}
	}
	var names []string
	for _, node := range members {
		hasRack := ring.FoldLabel(node.Rack) != "" || (node.Host != "" && hostsWithRacks[ring.FoldLabel(node.Host)])
		if !hasRack && zonesWithRacks[ring.FoldLabel(node.Zone)] {
			names = append(names, node.Name)
		}
	}
	if slices.Sort(names); len(names) == 0 {
		return nil
	}
	return []statusapi.Advice{{
		Problem: formatNames(names) + ": no rack, unlike other data nodes, so each host counts as a rack of its own",
		Remedy:  "restart them with --rack",
	}}
}

// adviseOnSmallZones names the zones of a single host. A mistyped zone counts as a zone of its own.
func adviseOnSmallZones(members []ring.Labels) []statusapi.Advice {
	hostsByZone, largestCount := map[string]map[string]string{}, 0
	for _, labels := range members {
		if zone := ring.FoldLabel(labels.Zone); zone != "" {
			if hostsByZone[zone] == nil {
				hostsByZone[zone] = map[string]string{}
			}
			hostsByZone[zone][ring.FoldLabel(labels.Host)] = fmt.Sprintf("%q (%s)", labels.Zone, labels.Host)
			largestCount = max(largestCount, len(hostsByZone[zone]))
		}
	}
	var names []string
	for _, hosts := range hostsByZone {
		if len(hosts) == 1 && largestCount >= minUsualHostCount {
			names = slices.AppendSeq(names, maps.Values(hosts))
		}
	}
	if slices.Sort(names); len(names) == 0 {
		return nil
	}
	return []statusapi.Advice{{
		Problem: formatNames(names) + ": this zone has a single host, so its name may be mistyped",
		Remedy:  "restart the host's data nodes with the right --zone, or add hosts to the zone",
	}}
}

func listLabels(nodes []statusapi.DataNodeStatus) (all []ring.Labels) {
	for _, node := range nodes {
		all = append(all, getNodeLabels(node))
	}
	return all
}

func getNodeLabels(node statusapi.DataNodeStatus) ring.Labels {
	return ring.Labels{Zone: node.Zone, Rack: node.Rack, Host: node.Host}
}
