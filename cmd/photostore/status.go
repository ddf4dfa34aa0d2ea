package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/dustin/go-humanize/english"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// maxStatusNodeCount is the largest number of data nodes that `status` lists one by one.
const maxStatusNodeCount = 12

// statusTimeout is shorter than that of the other commands, because a group without a leader is a status too.
const statusTimeout = 4 * time.Second

type statusCommand struct{ adminFlags }

func (c *statusCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	statusCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := requestStatus(statusCtx, client)
	switch {
	case err != nil && !c.JSON && ctx.Err() == nil:
		return errors.Join(writeOutage(os.Stdout, c.describeOutage(ctx, client, err)), err)
	case err != nil:
		return err
	case c.JSON:
		return printJSON(status)
	}
	return writeStatus(os.Stdout, status)
}

// fetchStatus connects for one status report.
func (c *clusterFlags) fetchStatus(ctx context.Context) (*statusapi.Status, error) {
	client, err := c.connect()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return requestStatus(ctx, client)
}

func requestStatus(ctx context.Context, client *metaclient.Client) (*statusapi.Status, error) {
	// Unlike the search for a leader, a failed read names its cause, such as a wrong secret or address.
	if _, err := client.RefreshState(ctx); err != nil {
		return nil, fmt.Errorf("%w; check --meta, and that a majority of the metadata nodes is running", err)
	}
	return metaclient.CallLeader(ctx, client, wire.MethodGetStatus, &rpc.Empty{})
}

func writeStatus(output io.Writer, status *statusapi.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeClientService(table, status.Clients)
	fmt.Fprintf(table, "Safety\t%s\n", formatSafety(status))
	if scrub := formatScrub(status.DataNodes); scrub != "" {
		fmt.Fprintf(table, "Scrub\t%s\n", scrub)
	}
	fmt.Fprintf(table, "Tolerates\t%s, %s\n",
		english.Plural(status.FailuresTolerated.DataNodes, "more data node failure", ""),
		english.Plural(status.FailuresTolerated.MetaNodes, "more metadata node failure", ""))
	if len(status.DomainLosses) > 0 {
		fmt.Fprintf(table, "Can lose\t%s\n", formatDomainLosses(status.DomainLosses))
	}
	fmt.Fprintf(table, "Spread\t%s\n", formatSpread(status))
	if status.Spread.FullestNode != "" {
		fmt.Fprintf(table, "Balance\t%s\n", formatBalance(status.Spread))
	}
	fmt.Fprintf(table, "Movement\t%s\n", formatMovement(status))
	fmt.Fprintf(table, "Data nodes\t%s\n", formatDataNodes(status.DataNodes))
	if status.ReplicaChange != nil {
		fmt.Fprintf(table, "Replicas\t%s\n", formatReplicas(status))
	}
	if status.Space.UsableBytes > 0 {
		fmt.Fprintf(table, "Space\t%s\n", formatSpace(status.Space))
	}
	if status.Coding != nil {
		fmt.Fprintf(table, "Erasure coding\t%s\n", formatCoding(status.Coding))
	}
	var metaNodes, gateways []string
	for _, node := range status.MetaNodes {
		metaNodes = append(metaNodes, node.Name+" "+selectText(node.IsUp, node.Role, "down"))
	}
	for _, gateway := range status.Gateways {
		gateways = append(gateways, selectText(gateway.IsUp, "up", selectText(status.IsLeaderNew, "unknown", "down")))
	}
	fmt.Fprintf(table, "Metadata\t%s; map epoch %d\n", strings.Join(metaNodes, ", "), status.Epoch)
	if status.ClusterID != "" {
		fmt.Fprintf(table, "Cluster ID\t%s\n", status.ClusterID)
	}
	fmt.Fprintf(table, "Release\t%s\n", formatReleases(status))
	if clock := status.Clock; clock.Time != 0 {
		fmt.Fprintf(table, "Time\t%s, %s\n", formatTime(time.UnixMilli(clock.Time)), clock.FormatOffset())
	}
	if status.LogNodes != nil {
		fmt.Fprintf(table, "Log nodes\t%s\n", formatLogNodes(status.LogNodes))
	}
	fmt.Fprintf(table, "Recovery\t%s\n", selectText(status.IsRecoverable, "the data nodes can restore the exact index",
		selectText(status.HasRecoveryGap, "the recovery log has a gap", "not recoverable now")))
	if backup := status.Backup; backup != nil {
		age := time.Duration(backup.AgeSeconds) * time.Second
		fmt.Fprintf(table, "Backup\t%s\n", selectText(backup.Exists, fmt.Sprint(age, " old"), "none"))
	}
	for _, mirror := range status.Mirrors {
		fmt.Fprintf(table, "Mirror\t%s\n", formatMirror(mirror))
	}
	for _, destination := range status.EventDestinations {
		fmt.Fprintf(table, "Events\t%s: %s\n", destination.Name, formatDeliveryState(destination))
	}
	fmt.Fprintf(table, "Gateways\t%s\n", formatStateCounts(gateways))
	fmt.Fprintf(table, "Requests\t%s\n", formatTraffic(status.Traffic))
	if count := len(status.DataNodes); count > 0 && count <= maxStatusNodeCount {
		fmt.Fprintln(table)
		writeNodeRows(table, status.DataNodes)
	}
	writeAdvice(table, status.Advice)
	return table.Flush()
}

// writeOutage writes a status that describeOutage returned.
func writeOutage(output io.Writer, status *statusapi.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeClientService(table, status.Clients)
	fmt.Fprintln(table, "Safety\tUNKNOWN: only a metadata leader knows the copies")
	writeAdvice(table, status.Advice)
	fmt.Fprintln(table)
	return table.Flush()
}

func writeClientService(table io.Writer, service statusapi.ClientService) {
	formatService := func(service statusapi.Service) string {
		state := cmp.Or(service.State, statusapi.ServiceUnknown)
		return strings.TrimSuffix(strings.ToUpper(string(state))+": "+service.Reason, ": ")
	}
	fmt.Fprintf(table, "Reads\t%s\nWrites\t%s\n", formatService(service.Reads), formatService(service.Writes))
}

func writeAdvice(table io.Writer, all []statusapi.Advice) {
	for _, advice := range all {
		fmt.Fprintf(table, "\n! %s\n  Next: %s\n", advice.Problem, advice.Remedy)
		if advice.Command != "" {
			fmt.Fprintf(table, "    %s\n", advice.Command)
		}
	}
}

func selectText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(count)) }

func formatSafety(status *statusapi.Status) string {
	if len(status.DataNodes) == 0 {
		return strings.ToUpper(string(status.Safety)) + ": no data node has joined"
	}
	if status.Safety == statusapi.SafetyUnknown {
		return "UNKNOWN: some data nodes have yet to report to the new leader"
	}
	partitions := status.Partitions
	var details []string
	for copyCount, count := range partitions.ByCopyCount[:status.ReplicaCount] {
		if count > 0 {
			details = append(details, fmt.Sprintf("%d of %d partitions have %d of %d live copies",
				count, partitions.Total, copyCount, status.ReplicaCount))
		}
	}
	if len(details) == 0 {
		details = append(details, fmt.Sprintf("every %s has %d live copies",
			selectText(status.Groups == nil, "object", "replicated object"), status.ReplicaCount))
	}
	if partitions.UnderSpread > 0 {
		details = append(details, fmt.Sprintf("%d partitions are in too few failure domains", partitions.UnderSpread))
	}
	if groups := status.Groups; groups.IsDegraded() {
		details = append(details, fmt.Sprintf("of %d stripe groups, %d lack a fragment and %d are in too few domains",
			groups.Total, groups.Incomplete, groups.UnderSpread))
	} else if groups != nil {
		details = append(details, "every stripe has all its fragments")
	}
	details = append(details, status.ListMetadataFaults()...)
	if partitions.Writable < partitions.Total {
		details = append(details, fmt.Sprintf("%d partitions take writes", partitions.Writable))
	}
	return strings.ToUpper(string(status.Safety)) + ": " + strings.Join(details, "; ")
}

func formatSpread(status *statusapi.Status) string {
	spread := status.Spread
	if spread.FailureDomain == "" {
		return "too few data nodes"
	}
	text := fmt.Sprintf("every object is in at least %d of %d %ss",
		spread.VerifiedDomainCount, spread.FailureDomainCount, spread.FailureDomain)
	switch {
	case spread.VerifiedDomainCount == 0:
		text = fmt.Sprintf("some objects have no verified copy in any of %d %ss",
			spread.FailureDomainCount, spread.FailureDomain)
	case spread.VerifiedDomainCount < spread.ExpectedDomainCount:
		text += fmt.Sprintf(", expected %d", spread.ExpectedDomainCount)
	}
	return text
}

func formatBalance(spread statusapi.Spread) string {
	text := map[statusapi.Correction]string{
		statusapi.CorrectionUnneeded:   "even: ",
		statusapi.CorrectionSteering:   "uneven, so uploads favour the emptier nodes: ",
		statusapi.CorrectionMoving:     "uneven, so vnodes move: ",
		statusapi.CorrectionBlocked:    "uneven until the planned moves can run: ",
		statusapi.CorrectionWaiting:    "uneven until no node is down or full: ",
		statusapi.CorrectionImpossible: "too few objects to be even: ",
	}[spread.Correction]
	text += fmt.Sprintf("%s has %.3f times its share of the bytes", spread.FullestNode, spread.MaxBytesRatio)
	if spread.EmptiestNode != "" && spread.EmptiestNode != spread.FullestNode {
		text += fmt.Sprintf(", %s has %.3f", spread.EmptiestNode, spread.MinBytesRatio)
	}
	if spread.SurplusBytes > 0 {
		text += fmt.Sprintf("; another %s await collection", formatBytes(spread.SurplusBytes))
	}
	return text
}

func formatSpace(space statusapi.Space) string {
	text := fmt.Sprintf("%.0f%% full; %s free of %s usable for replicas",
		space.GetUsedPercent(), formatBytes(space.FreeBytes), formatBytes(space.UsableBytes))
	if space.UnusableBytes > space.UsableBytes/100 {
		text += fmt.Sprintf("; unequal failure domains leave another %s unusable", formatBytes(space.UnusableBytes))
	}
	return text
}

func formatMovement(status *statusapi.Status) string {
	movement := status.Movement
	var text string
	switch {
	case status.IsSettled:
		text = "settled"
	case movement.PlannedVnodes+movement.RunningVnodes == 0:
		text = "nothing is being copied"
	default:
		finishedCount := max(0, movement.TotalVnodes-movement.RunningVnodes-movement.PlannedVnodes)
		text = fmt.Sprintf("%s: %d vnodes done, %d running, %d planned, %d of them repairs; about %s left",
			cmp.Or(movement.State, "moving"), finishedCount, movement.RunningVnodes, movement.PlannedVnodes,
			movement.RepairVnodes, formatBytes(movement.RemainingBytes))
	}
	if movement.RemainingSeconds > 0 {
		text += fmt.Sprintf(" at %s/s, ends in about %s",
			formatBytes(movement.BytesPerSecond), time.Duration(movement.RemainingSeconds)*time.Second)
	}
	if movement.DeferredVnodes > 0 {
		text += fmt.Sprintf("; %d vnodes have substitutes", movement.DeferredVnodes)
	}
	if status.Settings.BackgroundPaused && movement.State != "paused" {
		text += "; paused"
	}
	return text
}

func formatTraffic(traffic statusapi.Traffic) string {
	if traffic.Reads.PerSecond+traffic.Writes.PerSecond == 0 {
		return "none"
	}
	return fmt.Sprintf("%.0f reads/s (p99 %.1f ms), %.0f writes/s (p99 %.1f ms), %.1f errors/s",
		traffic.Reads.PerSecond, traffic.Reads.P99Milliseconds,
		traffic.Writes.PerSecond, traffic.Writes.P99Milliseconds,
		traffic.ErrorsPerSecond)
}

func formatDataNodes(nodes []statusapi.DataNodeStatus) string {
	var states []string
	var storedBytes int64
	var maintenances []time.Duration
	for _, node := range nodes {
		states = append(states, node.State)
		if node.MaintenanceSeconds > 0 {
			maintenances = append(maintenances, time.Duration(node.MaintenanceSeconds)*time.Second)
		}
		if node.VnodeCount+node.RetainedVnodes > 0 {
			storedBytes += node.BlobBytes
		}
	}
	isIncomplete := slices.ContainsFunc(nodes, func(node statusapi.DataNodeStatus) bool {
		return !node.IsUsageKnown && node.VnodeCount+node.RetainedVnodes > 0
	})
	counts := formatStateCounts(states)
	if len(maintenances) > 0 {
		counts += fmt.Sprintf("; %d in maintenance for up to %s", len(maintenances), slices.Max(maintenances))
	}
	return fmt.Sprintf("%s; %s%s in replicas", counts,
		selectText(isIncomplete, "at least ", ""), formatBytes(storedBytes))
}

// formatStateCounts returns, for example, "5 up, 1 down".
func formatStateCounts(states []string) string {
	counts := map[string]int{}
	for _, state := range states {
		counts[state]++
	}
	slices.SortFunc(states, func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	var parts []string
	for _, state := range slices.Compact(states) {
		parts = append(parts, fmt.Sprint(counts[state], " ", state))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

func writeNodeRows(table io.Writer, nodes []statusapi.DataNodeStatus) {
	fmt.Fprintln(table, "NAME\tSTATE\tZONE\tRACK\tHOST\tWEIGHT\tVNODES\tTARGET\tUNCONFIRMED\tBLOBS\tSTORED\tFREE"+
		"\tOF SHARE\tDISK BUSY\tFLASH\tUPLOAD LOG")
	for _, node := range nodes {
		vnodes := fmt.Sprint(node.VnodeCount)
		if node.RetainedVnodes > 0 {
			vnodes += fmt.Sprintf(" + %d still needed", node.RetainedVnodes)
		}
		share := "-"
		if node.ShareBytes > 0 {
			share = fmt.Sprintf("%.1f%%", 100*float64(node.AssignedBytes)/float64(node.ShareBytes))
		}
		usage := "unknown\tunknown\tunknown"
		if node.IsUsageKnown {
			usage = fmt.Sprintf("%d\t%s\t%s", node.BlobCount, formatBytes(node.BlobBytes), formatBytes(node.FreeBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%.0f\t%d\t%s\t%s\t", node.Name, node.State,
			formatLabel(node.Zone), formatLabel(node.Rack), formatLabel(node.Host),
			node.Weight, vnodes, node.TargetVnodes, node.UnconfirmedVnodes, usage, share)
		fmt.Fprintf(table, "%.0f%%\t%s\t%s\n",
			100*node.DiskUtilization, formatFlash(node.Flash), formatUploadLog(node.UploadLog))
	}
}

func formatUploadLog(log *statusapi.UploadLog) string {
	switch {
	case log == nil:
		return "-"
	case log.Error != "":
		return "failed"
	}
	return fmt.Sprintf("%s of %s", formatBytes(log.BacklogBytes), formatBytes(log.SizeBytes))
}

func formatFlash(flash *statusapi.Flash) string {
	switch {
	case flash == nil:
		return "-"
	case flash.Error != "":
		return "failed"
	}
	return fmt.Sprintf("%.0f%% hits, %s of %s",
		100*flash.HitRate, formatBytes(flash.UsedBytes), formatBytes(flash.SizeBytes))
}
