package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/statusapi"
)

// maxListedNames bounds the nodes that one piece of advice names.
const maxListedNames = 5

// Summarize derives the safety, the failures tolerated, the traffic and the advice from the rest of the status.
func Summarize(status *statusapi.Status) {
	voterCount, liveVoterCount := 0, 0
	for _, node := range status.MetaNodes {
		if node.Role != "learner" {
			voterCount++
			if node.IsUp {
				liveVoterCount++
			}
		}
	}
	minCopyCount := slices.IndexFunc(status.Partitions.ByCopyCount, func(count int) bool { return count > 0 })
	status.FailuresTolerated = statusapi.FailuresTolerated{DataNodes: max(0, minCopyCount-1), MetaNodes: max(0, liveVoterCount-voterCount/2-1)}
	switch {
	case minCopyCount == 0 || status.Partitions.Writable == 0:
		status.Safety = statusapi.SafetyUnavailable
	case minCopyCount < status.ReplicaCount || status.Partitions.UnderSpread > 0 || liveVoterCount < voterCount:
		status.Safety = statusapi.SafetyDegraded
	default:
		status.Safety = statusapi.SafetySafe
	}
	status.Traffic = statusapi.Traffic{}
	for _, gateway := range status.Gateways {
		status.Traffic.AddGateway(gateway.Traffic)
	}
	status.Advice = []statusapi.Advice{}
	adviseOnRedundancy(status)
	adviseOnCluster(status)
	adviseOnDataNodes(status)
}

func adviseOnRedundancy(status *statusapi.Status) {
	partitions := status.Partitions
	if count := partitions.ByCopyCount[0]; count > 0 {
		var holderNames []string
		for _, node := range status.DataNodes {
			if node.UnavailableVnodes > 0 && slices.Contains([]string{"down", "dead", "replaced"}, node.State) {
				holderNames = append(holderNames, node.Name)
			}
		}
		advice := statusapi.Advice{
			Problem: fmt.Sprintf("%d of %d partitions have no verified copy", count, partitions.Total),
			Remedy:  "if that lasts, list the affected objects: photostore fsck", DelaysMoves: true,
		}
		if len(holderNames) > 0 {
			advice.Problem += "; they were held by " + formatNames(holderNames)
			advice.Remedy = "start those nodes on their old disks; " + advice.Remedy
		}
		status.Advice = append(status.Advice, advice)
	}
	if partitions.UnderSpread > 0 {
		status.Advice = append(status.Advice, statusapi.Advice{
			Problem: fmt.Sprintf("%d of %d partitions have their copies in too few racks or hosts", partitions.UnderSpread, partitions.Total),
			Remedy:  "give every rack and host a running node with free space; the copies then move by themselves",
		})
	}
}

func adviseOnCluster(status *statusapi.Status) {
	addAdvice := func(isNeeded bool, advice statusapi.Advice) {
		if isNeeded {
			status.Advice = append(status.Advice, advice)
		}
	}
	for _, node := range status.MetaNodes {
		addAdvice(!node.IsUp, statusapi.Advice{Problem: "metadata node " + node.Name + " is down", Remedy: "start it again"})
	}
	addAdvice(status.Settings.IndexFull, statusapi.Advice{Problem: "a metadata disk is nearly full, so new objects are refused", Remedy: "free or add space on the metadata disks"})
	addAdvice(status.Spread.FailureDomain == "", statusapi.Advice{
		Problem: fmt.Sprintf("fewer than %d data nodes can hold replicas", status.ReplicaCount), Remedy: "start more: photostore data --help", DelaysMoves: true,
	})
	addAdvice(status.Settings.BackgroundPaused, statusapi.Advice{Problem: "background work is paused", Remedy: "photostore background resume", DelaysMoves: true})
	addAdvice(!status.Settings.CollectionEnabled, statusapi.Advice{Problem: "garbage collection is off, so no space is reclaimed", Remedy: "after a restore, wait for every copy and run photostore fsck; then: photostore collection on"})
}

// adviseOnDataNodes gives one piece of advice for each condition. It names the affected nodes, and
// takes its details from the first of them.
func adviseOnDataNodes(status *statusapi.Status) {
	var conditions []string
	adviceByCondition, namesByCondition := map[string]statusapi.Advice{}, map[string][]string{}
	for _, node := range status.DataNodes {
		condition, advice := diagnoseDataNode(node)
		if condition == "" {
			continue
		}
		if !slices.Contains(conditions, condition) {
			conditions, adviceByCondition[condition] = append(conditions, condition), advice
		}
		namesByCondition[condition] = append(namesByCondition[condition], node.Name)
	}
	for _, condition := range conditions {
		advice := adviceByCondition[condition]
		advice.Problem = formatNames(namesByCondition[condition]) + ": " + advice.Problem
		status.Advice = append(status.Advice, advice)
	}
}

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

// diagnoseDataNode returns the node's most serious condition, or an empty one.
func diagnoseDataNode(node statusapi.DataNodeStatus) (condition string, advice statusapi.Advice) {
	retireCommand := "photostore node retire " + node.Name + " --wait"
	switch {
	case node.State == "retired":
		return node.State, statusapi.Advice{Problem: "retired and safe to switch off", Remedy: "stop it, then: photostore node forget " + node.Name}
	case node.DiskError != "":
		return "failed", statusapi.Advice{Problem: "the disk has failed: " + node.DiskError, Remedy: "replace the disk and start the node on the empty directory"}
	case node.IsCrashLooping && (node.State == "down" || node.State == "dead"):
		return "crash loop", statusapi.Advice{Problem: "keeps failing after each start", Remedy: "read the node's log; to remove it: " + retireCommand}
	case node.State == "down":
		return node.State, statusapi.Advice{
			Problem: fmt.Sprintf("down; repair starts in %s", time.Duration(node.RepairInSeconds)*time.Second),
			Remedy:  "start it again, or repair now: " + retireCommand, DelaysMoves: !node.IsRetiring,
		}
	case node.State == "dead" && node.VnodeCount+node.RetainedVnodes > 0:
		return "repairing", statusapi.Advice{Problem: "dead; its copies are not all restored yet", Remedy: "keep its disk until the repair has ended, or start it again", DelaysMoves: !node.IsRetiring}
	case node.State == "dead":
		return node.State, statusapi.Advice{Problem: "dead; all its copies are restored", Remedy: "start it again, or remove it: photostore node forget " + node.Name}
	case node.State == "full":
		return node.State, statusapi.Advice{Problem: "the disk is full and takes no writes or moves", Remedy: "add data nodes, or lower its weight: photostore node weight --help", DelaysMoves: true}
	case len(node.Blockers) > 0:
		return "blocked", statusapi.Advice{
			Problem: fmt.Sprintf("cannot confirm partition %d: %s", node.Blockers[0].Partition, node.Blockers[0].Reason),
			Remedy:  "start the nodes that are down, then list the affected objects: photostore fsck", DelaysMoves: true,
		}
	case node.IsStalled:
		return "stalled", statusapi.Advice{Problem: fmt.Sprintf("backfill has made no progress for %s", stallTimeout), Remedy: "read the node's log, and check its disk and network", DelaysMoves: true}
	case node.State == "slow":
		return node.State, statusapi.Advice{Problem: "the disk is slow, so writes avoid it", Remedy: "check the disk; to remove it: " + retireCommand}
	}
	return "", statusapi.Advice{}
}
