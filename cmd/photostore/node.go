package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

type nodeCommand struct {
	List             nodeListCommand             `cmd:"" help:"List the data nodes."`
	Retire           nodeRetireCommand           `cmd:"" help:"Move all data off data nodes, so that they can be switched off. Nodes that retire together move the least data."`
	CheckStop        nodeCheckStopCommand        `cmd:"" help:"Check that data nodes may be stopped together, as for a restart."`
	Maintenance      nodeMaintenanceCommand      `cmd:"" help:"Delay the repair of data nodes that will be down for a planned time."`
	CancelRetirement nodeCancelRetirementCommand `cmd:"" aliases:"keep" help:"Cancel the retirement of data nodes."`
	Weight           nodeWeightCommand           `cmd:"" help:"Change a data node's share of the data."`
	Forget           nodeForgetCommand           `cmd:"" help:"Remove stopped data nodes that are retired, or dead and repaired."`
	ForgetGateway    nodeForgetGatewayCommand    `cmd:"" help:"Remove stopped gateways from the status."`
}

type nodeListCommand struct{ adminFlags }

func (c *nodeListCommand) Run(ctx context.Context) error {
	status, err := c.fetchStatus(ctx)
	if err != nil {
		return err
	}
	return c.printNodes(status.DataNodes)
}

func (c *outputFlags) printNodes(nodes []statusapi.DataNodeStatus) error {
	if c.JSON {
		return printJSON(nodes)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	writeNodeRows(table, nodes)
	return table.Flush()
}

// nodeChangeFlags are embedded in the commands that change data nodes.
type nodeChangeFlags struct {
	adminFlags
	DryRun bool `help:"Show what would move, and change nothing."`
}

// nodeChange describes a command that changes the named nodes.
type nodeChange struct {
	selection   nodeSelection
	buildChange func(ids []model.NodeID) ring.Change
	// prepare, unless nil, runs before the commit.
	prepare func(ctx context.Context, client *metaclient.Client, ids []model.NodeID) error
	// wait, unless nil, runs after the commit.
	wait func(ctx context.Context, client *metaclient.Client, ids []model.NodeID, names []string) error
	// message is the output on success without --json.
	message string
	// describeNode, unless nil, replaces message by one for each node. It runs after wait.
	describeNode func(id model.NodeID) string
}

// changeNodes previews or commits the change. With --json it prints the nodes that still exist.
func (c *nodeChangeFlags) changeNodes(ctx context.Context, command nodeChange) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	placementMap, err := client.RefreshMap(ctx)
	if err != nil {
		return err
	}
	ids, names, err := command.selection.resolveNodes(placementMap)
	if err != nil {
		return err
	}
	change := command.buildChange(ids)
	if c.DryRun {
		return c.previewChange(ctx, client, &change)
	}
	// Only the leader's preview knows whether the remaining failure domains suffice for the stripes.
	isActive := func(id model.NodeID) bool { return placementMap.GetNode(id).State == ring.NodeActive }
	if placementMap.GetGroupCount() > 0 && slices.ContainsFunc(change.Retire, isActive) {
		if _, err := metaclient.CallLeader(ctx, client, wire.MethodPreviewChange, &change); err != nil {
			return err
		}
	}
	if command.prepare != nil {
		if err := command.prepare(ctx, client, ids); err != nil {
			return err
		}
	}
	if _, err := client.Commit(ctx, indexcmd.Command{MapChange: &change}); err != nil {
		return err
	}
	if command.wait != nil {
		if err := command.wait(ctx, client, ids, names); err != nil {
			return err
		}
	}
	if !c.JSON {
		fmt.Print(command.formatOutcome(placementMap, ids, names))
		return nil
	}
	status, err := requestStatus(ctx, client)
	if err != nil {
		return err
	}
	return printJSON(selectNodes(status, ids))
}

// formatOutcome has one line for the nodes that share a message.
func (c *nodeChange) formatOutcome(placementMap *ring.Map, ids []model.NodeID, names []string) (lines string) {
	namesByMessage := map[string][]string{c.message: names}
	if c.describeNode != nil {
		clear(namesByMessage)
		for _, id := range ids {
			message := c.describeNode(id)
			namesByMessage[message] = append(namesByMessage[message], placementMap.GetNode(id).Name)
		}
	}
	for _, message := range slices.Sorted(maps.Keys(namesByMessage)) {
		slices.Sort(namesByMessage[message])
		lines += fmt.Sprintf("%s: %s\n", strings.Join(slices.Compact(namesByMessage[message]), ", "), message)
	}
	return lines
}

// findNode returns the zero status for a node that has left the map.
func findNode(status *statusapi.Status, id model.NodeID) statusapi.DataNodeStatus {
	if nodes := selectNodes(status, []model.NodeID{id}); len(nodes) > 0 {
		return nodes[0]
	}
	return statusapi.DataNodeStatus{}
}

func selectNodes(status *statusapi.Status, ids []model.NodeID) []statusapi.DataNodeStatus {
	return slices.DeleteFunc(slices.Clone(status.DataNodes),
		func(node statusapi.DataNodeStatus) bool { return !slices.Contains(ids, node.ID) })
}

func (c *nodeChangeFlags) previewChange(ctx context.Context, client *metaclient.Client, change *ring.Change) error {
	preview, err := metaclient.CallLeader(ctx, client, wire.MethodPreviewChange, change)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(preview)
	}
	fmt.Printf("Dry run: %d of %d vnodes (%.2f%%, about %s) would move. Nothing was changed.\n",
		preview.MovedVnodes, preview.TotalVnodes, 100*float64(preview.MovedVnodes)/float64(preview.TotalVnodes),
		formatBytes(preview.MovedBytes))
	if preview.Shortage != "" {
		fmt.Printf("The change would be refused: %s.\n", preview.Shortage)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNAME\tVNODES NOW\tVNODES AFTER\tSTORED AFTER\tCAPACITY")
	for _, node := range preview.Nodes {
		isExceeded := node.CapacityBytes > 0 && node.BytesAfter > node.CapacityBytes
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s%s\n", node.Name, node.VnodesBefore, node.VnodesAfter,
			formatBytes(node.BytesAfter), formatBytes(node.CapacityBytes), selectText(isExceeded, " (exceeded)", ""))
	}
	return table.Flush()
}

type nodeRetireCommand struct {
	nodeChangeFlags
	nodeSelection
	Wait bool `help:"Show progress, and return when the nodes are safe to switch off."`
}

func (c *nodeRetireCommand) Run(ctx context.Context) error {
	command := nodeChange{
		selection:   c.nodeSelection,
		buildChange: func(ids []model.NodeID) ring.Change { return ring.Change{Retire: ids} },
		message:     "retiring; do not switch off yet. To follow the progress, repeat this command with --wait",
	}
	if c.Wait {
		waiter := &retirementWaiter{}
		command.wait, command.describeNode = waiter.waitForRetirement, waiter.describeNode
	}
	return c.changeNodes(ctx, command)
}

// returnTimeout is how long a retirement waits for the erasure of a node that has gone down during the wait.
const returnTimeout = 20 * time.Second

// retirementWaiter follows one retirement.
type retirementWaiter struct {
	// status is the last one.
	status *statusapi.Status
	// seenAt is when each node was last seen running.
	seenAt map[model.NodeID]time.Time
}

func (w *retirementWaiter) describeNode(id model.NodeID) string {
	verdict, remedy := controller.DescribeRetiredNode(findNode(w.status, id))
	return strings.TrimSuffix(verdict+"; "+remedy, "; ")
}

// awaitsReturn records status, and reports whether an unerased node may only have missed some heartbeats.
func (w *retirementWaiter) awaitsReturn(status *statusapi.Status, ids []model.NodeID, now time.Time) (isAwaited bool) {
	if w.status = status; w.seenAt == nil {
		w.seenAt = map[model.NodeID]time.Time{}
	}
	for _, node := range selectNodes(status, ids) {
		if node.Release != "" { // The status names it only for a node that is up.
			w.seenAt[node.ID] = now
		} else if !node.IsErased && node.DiskError == "" && now.Sub(w.seenAt[node.ID]) < returnTimeout {
			isAwaited = true
		}
	}
	return isAwaited
}

// waitForRetirement reports progress on standard error until the map shows the nodes as retired,
// which it does only when other nodes have confirmed all their partitions. It outlasts elections.
func (w *retirementWaiter) waitForRetirement(
	ctx context.Context, client *metaclient.Client, ids []model.NodeID, names []string,
) error {
	err := waitWithProgress(ctx,
		func() (*statusapi.Status, error) { return requestStatus(ctx, client) },
		func(status *statusapi.Status) (string, bool, error) {
			if err := checkNamesUnchanged(status, ids, names); err != nil {
				return "", false, err
			}
			progress, isDone, err := describeRetirement(status, ids)
			if w.awaitsReturn(status, ids, time.Now()) && isDone {
				return "all partitions are handed over; waiting for a node that has just gone down", false, nil
			}
			return progress, isDone, err
		})
	if err != nil {
		return err
	}
	return checkNothingToSalvage(ctx, client, ids)
}

// checkNamesUnchanged returns an error if one of names belongs to a node outside ids. The verdict
// names the nodes, and an operator would switch off the process that has the name now.
func checkNamesUnchanged(status *statusapi.Status, ids []model.NodeID, names []string) error {
	for _, node := range status.DataNodes {
		if node.State != "replaced" && slices.Contains(names, node.Name) && !slices.Contains(ids, node.ID) {
			return fmt.Errorf("do not switch off %s: it has started on another disk, and the former disk was not "+
				"erased; repeat this command to retire the new disk", node.Name)
		}
	}
	return nil
}

// describeRetirement counts a node that has left the map as done: only one that holds nothing can.
func describeRetirement(status *statusapi.Status, ids []model.NodeID) (progress string, isDone bool, err error) {
	isDone = true
	heldCount, isErasing := 0, false
	for _, node := range selectNodes(status, ids) {
		if node.State == "retired" {
			isErasing = isErasing || node.IsErasing
			continue
		}
		if !node.IsRetiring && node.State != "replaced" {
			return "", false, fmt.Errorf("the retirement of %s was cancelled", node.Name)
		}
		isDone, heldCount = false, heldCount+node.VnodeCount+node.RetainedVnodes
	}
	if isDone && isErasing {
		progress = "all partitions are handed over; erasing the blobs and data keys"
		if status.Safety != statusapi.SafetySafe {
			progress += "\n  the blobs of a partition stay until it has all its copies again; see photostore status"
		}
		return progress, false, nil
	}
	progress = fmt.Sprintf("%d partitions left to hand over; cluster: %s", heldCount, formatMovement(status))
	return progress + formatBlockers(status), isDone, nil
}

// formatBlockers returns a further line for each problem that can hold up a move.
func formatBlockers(status *statusapi.Status) (lines string) {
	for _, advice := range status.Advice {
		if advice.DelaysMoves {
			blocker := fmt.Sprintf("\n  may be blocked by %s; %s: %s", advice.Problem, advice.Remedy, advice.Command)
			lines += strings.TrimSuffix(blocker, ": ")
		}
	}
	return lines
}

type nodeCancelRetirementCommand struct {
	nodeChangeFlags
	nodeSelection
}

func (c *nodeCancelRetirementCommand) Run(ctx context.Context) error {
	return c.changeNodes(ctx, nodeChange{
		selection:   c.nodeSelection,
		buildChange: func(ids []model.NodeID) ring.Change { return ring.Change{CancelRetirement: ids} },
		message:     "active",
	})
}

type nodeWeightCommand struct {
	nodeChangeFlags
	Name   string `arg:"" help:"Name of the data node."`
	Weight uint32 `arg:"" help:"Relative share of the data. A node starts with its capacity in GiB, unless it was given a weight."`
}

func (c *nodeWeightCommand) Run(ctx context.Context) error {
	return c.changeNodes(ctx, nodeChange{
		selection: nodeSelection{Names: []string{c.Name}},
		buildChange: func(ids []model.NodeID) ring.Change {
			return ring.Change{SetWeight: &ring.SetWeight{Node: ids[0], Weight: c.Weight}}
		},
		message: fmt.Sprint("weight ", c.Weight),
	})
}
