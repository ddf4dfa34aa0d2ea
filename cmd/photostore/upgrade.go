package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize/english"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
)

var errOutdatedLeader = errors.New("the metadata leader runs a release before " + model.Release +
	"; upgrade the metadata nodes first")

// hasOutdatedLeader reports whether status describes no upgrade to the format of this release.
func hasOutdatedLeader(status *statusapi.Status) bool {
	return status.Upgrade == nil || status.Upgrade.TargetFormat < model.NewestFormat
}

type upgradeCommand struct {
	Show     upgradeShowCommand     `cmd:"" default:"withargs" help:"Show the format, the release of each node, and what blocks an upgrade."`
	Finalize upgradeFinalizeCommand `cmd:"" help:"Raise the format despite --hold-format. The previous release cannot run afterwards."`
}

type upgradeShowCommand struct{ adminFlags }

func (c *upgradeShowCommand) Run(ctx context.Context) error {
	status, err := c.fetchStatus(ctx)
	if err != nil {
		return err
	}
	if hasOutdatedLeader(status) {
		return errOutdatedLeader
	}
	if c.JSON {
		return printJSON(struct {
			*statusapi.Upgrade
			Nodes []statusapi.Process `json:"nodes"`
		}{status.Upgrade, status.ListProcesses()})
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\n\nNAME\tROLE\tRELEASE\n", formatReleases(status))
	for _, process := range status.ListProcesses() {
		fmt.Fprintf(table, "%s\t%s\t%s\n", process.Name, process.Role, process.Release)
	}
	if len(status.Upgrade.Blockers) > 0 {
		fmt.Fprintln(table, "\nBLOCKER\tROLE\tCAUSE")
	}
	for _, blocker := range status.Upgrade.Blockers {
		fmt.Fprintf(table, "%s\t%s\t%s\n", blocker.Name, blocker.Role, blocker.Cause)
	}
	return table.Flush()
}

// formatReleases returns, for example,
// "0.4.0 on 1 node, 0.6.0 on 8 nodes; format 4, and the upgrade to 6 is blocked".
func formatReleases(status *statusapi.Status) string {
	upgrade := status.Upgrade
	if upgrade == nil {
		return "the leader runs " + model.OldestServedRelease + ", and does not report the other nodes"
	}
	nodeCounts := map[string]int{}
	for _, process := range status.ListProcesses() {
		nodeCounts[process.Release]++
	}
	var releases []string
	for _, release := range slices.Sorted(maps.Keys(nodeCounts)) {
		releases = append(releases, release+" on "+english.Plural(nodeCounts[release], "node", ""))
	}
	text := fmt.Sprintf("%s; format %d", cmp.Or(strings.Join(releases, ", "), "not reported yet"), upgrade.Format)
	if upgrade.State == statusapi.UpgradeComplete {
		return text
	}
	isChecking := upgrade.State == statusapi.UpgradeChecking
	return fmt.Sprintf("%s, and the upgrade to %d is %s", text, upgrade.TargetFormat,
		selectText(isChecking, "checking for outdated processes", string(upgrade.State)))
}

type upgradeFinalizeCommand struct{ adminFlags }

func (c *upgradeFinalizeCommand) Run(ctx context.Context) error {
	if err := c.requireClusterSecret(); err != nil {
		return err
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := requestStatus(ctx, client)
	if err != nil {
		return err
	}
	if status.Upgrade != nil && status.Upgrade.State == statusapi.UpgradeChecking {
		err = waitWithProgress(ctx, func() (*statusapi.Status, error) { return requestStatus(ctx, client) },
			func(newest *statusapi.Status) (string, bool, error) {
				status = newest
				isDone := status.Upgrade == nil || status.Upgrade.State != statusapi.UpgradeChecking
				return formatReleases(status), isDone, nil
			})
	}
	switch upgrade := status.Upgrade; {
	case err != nil:
		return err
	case hasOutdatedLeader(status):
		return errOutdatedLeader
	case upgrade.State == statusapi.UpgradeBlocked:
		return fmt.Errorf("the cluster keeps format %d while a process is outdated or down; "+
			"`photostore upgrade` names it", upgrade.Format)
	case upgrade.State == statusapi.UpgradeHeld:
		if _, err := client.Commit(ctx, indexcmd.Command{UpgradeFormat: upgrade.TargetFormat}); err != nil {
			return err
		}
	}
	if c.JSON {
		return printJSON(map[string]model.Format{"format": status.Upgrade.TargetFormat})
	}
	fmt.Printf("The cluster has format %d.\n", status.Upgrade.TargetFormat)
	return nil
}
