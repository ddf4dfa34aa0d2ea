package controller

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/statusapi"
)

const (
	// maxListedNames bounds the nodes that a problem names. Its command names all of them.
	maxListedNames = 5
	// A remedy with retireCommand has the form "X, or Y", where Y describes the command.
	retireCommand        = "photostore node retire --wait"
	forgetCommand        = "photostore node forget"
	forgetGatewayCommand = "photostore node forget-gateway"
)

// plainShellWord matches the arguments that need no quotes.
var plainShellWord = regexp.MustCompile(`^[\w./:@+=,-]+$`)

// listAdvice returns first what stops clients, then what is at risk, and then everything else.
func listAdvice(status *statusapi.Status) []statusapi.Advice {
	all := slices.Concat(adviseOnRestore(status), adviseOnClients(status), adviseOnRedundancy(status),
		adviseOnDataNodes(status), adviseOnLogNodes(status), adviseOnRefusals(status), adviseOnLabels(status),
		adviseOnSpace(status), adviseOnSettings(status), adviseOnCoding(status),
		adviseOnErrors(status), adviseOnBackup(status), adviseOnMirrors(status), adviseOnClock(status.Clock))
	return append([]statusapi.Advice{}, all...) // JSON shows an empty array, not null.
}

func adviseOnClients(status *statusapi.Status) (all []statusapi.Advice) {
	var downGatewayNames, downMetaNames []string
	for _, gateway := range status.Gateways {
		if !gateway.IsUp {
			downGatewayNames = append(downGatewayNames, gateway.Name)
		}
	}
	switch {
	case status.IsLeaderNew:
	case len(downGatewayNames) > 0:
		all = append(all, statusapi.Advice{
			Problem: formatNames(downGatewayNames) + ": gateway down", Remedy: "start it again, or remove it",
			Command: formatCommand(forgetGatewayCommand, downGatewayNames),
		})
	case len(status.Gateways) == 0:
		all = append(all,
			statusapi.Advice{Problem: "no gateway is up", Remedy: "start one", Command: "photostore gateway --help"})
	}
	if status.Settings.IndexFull {
		all = append(all, statusapi.Advice{
			Problem: "a metadata disk is nearly full, so new objects are refused",
			Remedy:  "free or add space on the metadata disks",
		})
	}
	if status.Spread.FailureDomain == "" {
		all = append(all, statusapi.Advice{
			Problem: fmt.Sprintf("fewer than %d data nodes can hold replicas", status.ReplicaCount),
			Remedy:  "start more", Command: "photostore data --help", DelaysMoves: true,
		})
	}
	for _, node := range status.MetaNodes {
		if !node.IsUp && node.Problem == "" {
			downMetaNames = append(downMetaNames, node.Name)
		}
	}
	for _, node := range status.MetaNodes {
		if node.Problem != "" {
			all = append(all, statusapi.Advice{
				Problem: node.Name + ": " + node.Problem,
				Remedy:  "inspect the group", Command: "photostore member list",
			})
		}
	}
	if len(downMetaNames) > 0 {
		all = append(all,
			statusapi.Advice{Problem: formatNames(downMetaNames) + ": metadata node down", Remedy: "start it again"})
	}
	return all
}

func adviseOnRedundancy(status *statusapi.Status) (all []statusapi.Advice) {
	partitions := status.Partitions
	if count := partitions.ByCopyCount[0]; count > 0 {
		var holderNames []string
		for _, node := range status.DataNodes {
			if node.UnavailableVnodes > 0 && hasFailed(node) {
				holderNames = append(holderNames, node.Name)
			}
		}
		advice := statusapi.Advice{
			Problem: fmt.Sprintf("%d of %d partitions have no verified copy", count, partitions.Total),
			Remedy:  "if that lasts, list the affected objects", Command: "photostore fsck", DelaysMoves: true,
		}
		if status.Settings.NeedsSalvage {
			advice.Problem += ", as expected if objects were deleted after the backup"
			advice.Remedy, advice.Command = "start every data node, then drop those objects", finishRestoreCommand
		} else if len(holderNames) > 0 {
			advice.Problem += "; they were held by " + strings.Join(holderNames, ", ")
			advice.Remedy = "start those nodes on their old disks; if you cannot, list the affected objects"
		}
		all = append(all, advice)
	}
	if partitions.UnderSpread > 0 {
		all = append(all, statusapi.Advice{
			Problem: fmt.Sprintf("%d of %d partitions have their copies in too few zones, racks or hosts",
				partitions.UnderSpread, partitions.Total),
			Remedy: "give every zone, rack and host a running node with free space; the copies then move by themselves",
		})
	}
	return all
}

func adviseOnSettings(status *statusapi.Status) (all []statusapi.Advice) {
	if status.Settings.BackgroundPaused {
		all = append(all, statusapi.Advice{
			Problem: "background work is paused, so nothing is repaired or moved",
			Remedy:  "resume it", Command: "photostore background resume", DelaysMoves: true,
		})
	}
	if status.Settings.HasPossibleLoss {
		all = append(all, statusapi.Advice{
			Problem: "the index may have lost changes, because `member confirm` has ended a cold start",
			Remedy:  "start the data nodes that were silent, or give them up, and then turn garbage collection on",
			Command: "photostore collection on",
		})
	} else if !status.Settings.CollectionEnabled && !status.Settings.NeedsSalvage {
		all = append(all, statusapi.Advice{
			Problem: "garbage collection is off, so no space is reclaimed",
			Remedy:  "turn it on",
			Command: "photostore collection on",
		})
	}
	return all
}

// nodeDiagnosis is the most serious condition of a data node. Nodes with the same condition share
// one piece of advice, which takes its details from the first of them.
type nodeDiagnosis struct {
	condition string
	advice    statusapi.Advice
	// nodeCommand, unless empty, is a command that takes the names of the nodes as its arguments.
	nodeCommand string
}

// conditionOrder lists the conditions from the most to the least serious.
var conditionOrder = []string{
	"failed", "repairing", "crash loop", "down", "maintenance",
	"full", "blocked", "stalled", "slow", "upload log", "flash", "nearly full",
	"dead", "unerased", "retired",
}

func adviseOnDataNodes(status *statusapi.Status) (all []statusapi.Advice) {
	diagnoses, names := map[string]nodeDiagnosis{}, map[string][]string{}
	for _, node := range status.DataNodes {
		if slices.ContainsFunc(status.RefusedNodes, func(refused statusapi.RefusedNode) bool {
			return refused.Name == node.Name && refused.Address == node.Address
		}) {
			continue // adviseOnRefusals has the cause.
		}
		diagnosis := diagnoseDataNode(status, node)
		if len(names[diagnosis.condition]) == 0 {
			diagnoses[diagnosis.condition] = diagnosis
		}
		names[diagnosis.condition] = append(names[diagnosis.condition], node.Name)
	}
	for _, condition := range conditionOrder {
		diagnosis, exists := diagnoses[condition]
		if !exists {
			continue
		}
		slices.Sort(names[condition])
		advice := diagnosis.advice
		advice.Problem = formatNames(names[condition]) + ": " + advice.Problem
		if diagnosis.nodeCommand == retireCommand && !canRetire(status, names[condition]) {
			advice.Remedy, _, _ = strings.Cut(advice.Remedy, ", or ")
		} else if diagnosis.nodeCommand != "" {
			advice.Command = formatCommand(diagnosis.nodeCommand, names[condition])
		}
		all = append(all, advice)
	}
	return all
}

// canRetire reports whether N members would remain without the named nodes.
func canRetire(status *statusapi.Status, names []string) bool {
	remainingCount := 0
	for _, node := range status.DataNodes {
		isMember := !node.IsRetiring && slices.Contains([]string{"up", "slow", "full", "down"}, node.State)
		if isMember && !slices.Contains(names, node.Name) {
			remainingCount++
		}
	}
	return remainingCount >= status.ReplicaCount
}

func diagnoseDataNode(status *statusapi.Status, node statusapi.DataNodeStatus) nodeDiagnosis {
	diagnose := func(condition, problem, remedy, nodeCommand string, delaysMoves bool) nodeDiagnosis {
		return nodeDiagnosis{
			condition,
			statusapi.Advice{Problem: problem, Remedy: remedy, DelaysMoves: delaysMoves},
			nodeCommand,
		}
	}
	isDown := node.State == "down" || node.State == "dead"
	isEmpty := node.VnodeCount+node.RetainedVnodes == 0
	// After a restore or the loss of all holders, a disk that the map shows as empty may have the only copies.
	mayHoldOnlyCopies := status.Partitions.ByCopyCount[0] > 0
	switch {
	case isEmpty && mayHoldOnlyCopies:
		return nodeDiagnosis{}
	case node.State == "retired" && (status.Settings.NeedsSalvage || (node.NeedsSalvage && !hasFailed(node))),
		node.State == "dead" && isEmpty && status.Settings.NeedsSalvage:
		return nodeDiagnosis{} // adviseOnRestore names the next step.
	case node.IsErasing:
		return nodeDiagnosis{}
	case node.State == "retired":
		verdict, remedy := DescribeRetiredNode(node)
		if node.IsErased {
			return diagnose("retired", verdict, "stop it, then remove it", forgetCommand, false)
		}
		return diagnose("unerased", verdict, remedy+"; then remove it", forgetCommand, false)
	case node.DiskError != "":
		return diagnose("failed", "the disk has failed: "+node.DiskError,
			"replace the disk and start the node on the empty directory", "", false)
	case isDown && node.IsCrashLooping:
		return diagnose("crash loop", "keeps failing after each start",
			"read its log, or remove it", retireCommand, false)
	case node.State == "down" && node.IsRetiring:
		return diagnose("repairing", "down; its copies are not all restored yet",
			"keep its disk until the repair has ended, or start it again", "", false)
	case node.State == "down" && node.MaintenanceSeconds > 0:
		problem := fmt.Sprintf("down for maintenance; repair starts in %s",
			time.Duration(node.RepairInSeconds)*time.Second)
		return diagnose("maintenance", problem, "start it before then, or end the maintenance to repair it",
			"photostore node maintenance --end", true)
	case node.State == "down":
		problem := fmt.Sprintf("down; repair starts in %s", time.Duration(node.RepairInSeconds)*time.Second)
		return diagnose("down", problem, "start it again, or repair now", retireCommand, true)
	case node.State == "dead" && !isEmpty:
		return diagnose("repairing", "dead; its copies are not all restored yet",
			"keep its disk until the repair has ended, or start it again", "", !node.IsRetiring)
	case node.State == "dead":
		return diagnose("dead", "dead; all its copies are restored",
			"start it again, or remove it", forgetCommand, false)
	case node.State == "full":
		return diagnose("full", "the disk is full and takes no writes or moves",
			"add data nodes, or lower its weight with photostore node weight", "", true)
	case len(node.Blockers) > 0 && !status.Settings.BackgroundPaused:
		problem := fmt.Sprintf("cannot confirm partition %d: %s", node.Blockers[0].Partition, node.Blockers[0].Reason)
		diagnosis := diagnose("blocked", problem, "if that lasts, list the affected objects", "", true)
		diagnosis.advice.Command = "photostore fsck"
		return diagnosis
	case node.IsStalled:
		return diagnose("stalled", fmt.Sprintf("backfill has made no progress for %s", stallTimeout),
			"read its log, and check its disk and network", "", true)
	case node.State == "slow" && status.Partitions.UsesSlowOwners:
		return diagnose("slow",
			"the disk is slow, and uploads wait for it, because nearly every partition has such an owner",
			"check the disks; if their whole zone or rack is stopped, uploads go to the others", "", false)
	case node.State == "slow":
		return diagnose("slow", "the disk is slow, so writes avoid it", "check the disk, or remove it", retireCommand,
			false)
	case node.UploadLog != nil && node.UploadLog.Error != "" && node.State == "up":
		return diagnose("upload log", "the upload log has failed, so uploads wait for the disk: "+node.UploadLog.Error,
			"free or replace the SSD; repair restores any copy that was lost with it", "", false)
	case node.Flash != nil && node.Flash.Error != "" && node.State == "up":
		return diagnose("flash", "the flash cache has failed, so all reads go to the disk: "+node.Flash.Error,
			"mount or replace the SSD; no data is at risk, and the cache returns by itself", "", false)
	case isNearlyFull(node):
		return diagnose("nearly full", fmt.Sprintf("less than %.0f%% of the disk is free", 100*minNodeFreeFraction),
			"add data nodes, or lower its weight with photostore node weight", "", false)
	}
	return nodeDiagnosis{}
}

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

// formatCommand appends the arguments so that neither a shell nor the command takes one for syntax.
func formatCommand(command string, arguments []string) string {
	words := []string{command}
	if slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "-") }) {
		words = append(words, "--")
	}
	for _, argument := range arguments {
		if !plainShellWord.MatchString(argument) {
			argument = "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
		}
		words = append(words, argument)
	}
	return strings.Join(words, " ")
}
