package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"photostore/internal/wire"
)

// maxListedNames bounds the nodes that one piece of advice names.
const maxListedNames = 5

// Summarize derives the safety, the failures tolerated and the advice from the rest of the status.
func Summarize(status *wire.Status) {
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
	status.FailuresTolerated = wire.FailuresTolerated{DataNodes: max(0, minCopyCount-1), MetaNodes: max(0, liveVoterCount-voterCount/2-1)}
	switch {
	case minCopyCount == 0 || status.Partitions.Writable == 0:
		status.Safety = wire.SafetyUnavailable
	case minCopyCount < status.ReplicaCount || liveVoterCount < voterCount:
		status.Safety = wire.SafetyDegraded
	default:
		status.Safety = wire.SafetySafe
	}
	status.Advice = []wire.Advice{}
	adviseOnMetadata(status)
	adviseOnDataNodes(status)
	adviseOnSettings(status)
}

func addAdvice(status *wire.Status, remedy, problemFormat string, arguments ...any) {
	status.Advice = append(status.Advice, wire.Advice{Problem: fmt.Sprintf(problemFormat, arguments...), Remedy: remedy})
}

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

func adviseOnMetadata(status *wire.Status) {
	for _, node := range status.MetaNodes {
		if !node.IsUp {
			addAdvice(status, "start it again; on an empty disk it rejoins by itself", "metadata node %s is down", node.Name)
		}
	}
	if status.Settings.IndexFull {
		addAdvice(status, "free or add space on the metadata disks", "a metadata disk is nearly full, so new objects are refused")
	}
}

func adviseOnDataNodes(status *wire.Status) {
	// report adds one piece of advice for all matching nodes. describe receives the first of them.
	report := func(matches func(wire.DataNodeStatus) bool, describe func(wire.DataNodeStatus) (problem, remedy string)) {
		var names []string
		for _, node := range status.DataNodes {
			if matches(node) {
				names = append(names, node.Name)
			}
		}
		if first := slices.IndexFunc(status.DataNodes, matches); first >= 0 {
			problem, remedy := describe(status.DataNodes[first])
			addAdvice(status, remedy, "%s: %s", formatNames(names), problem)
		}
	}
	hasState := func(state string) func(wire.DataNodeStatus) bool {
		return func(node wire.DataNodeStatus) bool { return node.State == state && node.DiskError == "" }
	}
	if status.Spread.FailureDomain == "" {
		addAdvice(status, "start more: photostore data --help", "fewer than %d data nodes can hold replicas", status.ReplicaCount)
	}
	report(func(node wire.DataNodeStatus) bool { return node.DiskError != "" }, func(node wire.DataNodeStatus) (string, string) {
		return "the disk has failed: " + node.DiskError, "replace the disk and start the node on the empty directory"
	})
	report(hasState("down"), func(node wire.DataNodeStatus) (string, string) {
		return fmt.Sprintf("down; repair starts in %s", time.Duration(node.RepairInSeconds)*time.Second),
			"start it again, or repair now: photostore node retire " + node.Name + " --wait"
	})
	report(hasState("dead"), func(node wire.DataNodeStatus) (string, string) {
		if node.VnodeCount+node.RetainedVnodes > 0 {
			return "dead; its copies are not all restored yet", "keep its disk until the repair has ended, or start it again"
		}
		return "dead; all its copies are restored", "start it again, or remove it: photostore node forget " + node.Name
	})
	report(hasState("full"), func(wire.DataNodeStatus) (string, string) {
		return "the disk is full and takes no writes or moves", "add data nodes, or lower the weight: photostore node weight --help"
	})
	report(hasState("slow"), func(node wire.DataNodeStatus) (string, string) {
		return "the disk is slow, so writes avoid it", "check the disk; to remove it: photostore node retire " + node.Name + " --wait"
	})
	report(func(node wire.DataNodeStatus) bool { return len(node.Blockers) > 0 }, func(node wire.DataNodeStatus) (string, string) {
		return fmt.Sprintf("cannot confirm partition %d: %s", node.Blockers[0].Partition, node.Blockers[0].Reason),
			"start the nodes that are down, then list the affected objects: photostore fsck"
	})
	report(func(node wire.DataNodeStatus) bool { return node.IsStalled && len(node.Blockers) == 0 }, func(wire.DataNodeStatus) (string, string) {
		return fmt.Sprintf("backfill has made no progress for %s", stallTimeout), "read the node's log, and check its disk and network"
	})
	report(hasState("retired"), func(node wire.DataNodeStatus) (string, string) {
		return "retired and safe to switch off", "stop it, then: photostore node forget " + node.Name
	})
}

func adviseOnSettings(status *wire.Status) {
	if status.Settings.BackgroundPaused {
		addAdvice(status, "photostore background resume", "background work is paused")
	}
	if !status.Settings.CollectionEnabled {
		addAdvice(status, "photostore collection on", "garbage collection is off, so no space is reclaimed")
	}
}
