package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus"
)

// reportTimeout bounds the wait for one member's report.
const reportTimeout = 2 * time.Second

// memberHistory is one row of `member history`.
type memberHistory struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// State is "down", "empty", "superseded", "fenced", "leader" or "up".
	State string `json:"state"`
	// Branch numbers the committed histories. Members whose logs have forked have different numbers.
	Branch    int           `json:"branch"`
	LastEntry model.EntryID `json:"last_entry"`
	// LastWrite is known for a member that is fenced or has seen the fork.
	LastWrite model.EntryID `json:"last_client_write,omitzero"`
	Fence     model.Fence   `json:"fence,omitzero"`

	group   uint64
	members []model.Member
}

// requestHistories asks the nodes at addresses, and every member that one of them names. It needs no leader.
func requestHistories(ctx context.Context, transport *rpc.Client, addresses []string) []memberHistory {
	var (
		rows     []memberHistory
		branches []model.History
	)
	reports := probeMembers(ctx, transport, addresses)
	for addresses = slices.Clone(addresses); len(addresses) > 0; addresses = addresses[1:] {
		isListed := func(address string) bool {
			return slices.ContainsFunc(rows, func(row memberHistory) bool { return row.Address == address })
		}
		if isListed(addresses[0]) {
			continue
		}
		report := reports[addresses[0]]
		if report == nil {
			rows = append(rows, memberHistory{Address: addresses[0], State: "down"})
			continue
		} else if isListed(report.Address) {
			continue
		}
		row := memberHistory{
			Name: report.Name, Address: report.Address, State: formatReportState(report),
			LastEntry: report.LastEntry, LastWrite: report.LastWrite, Fence: report.Fence,
			group: report.Group, members: report.Members,
		}
		if report.Group != 0 {
			branches, row.Branch = assignBranch(branches, report.History)
		}
		rows = append(rows, row)
		for _, member := range report.Members {
			addresses = append(addresses, member.Address)
		}
	}
	return rows
}

func formatReportState(report *wire.MemberReport) string {
	switch {
	case report.Group == 0:
		return "empty"
	case report.Fence.IsSuperseded:
		return "superseded"
	case report.Fence.IsSet():
		return "fenced"
	case report.IsLeader:
		return "leader"
	}
	return "up"
}

// assignBranch returns the number of the first of branches that agrees with history, or of a new one.
func assignBranch(branches []model.History, history model.History) (_ []model.History, number int) {
	for index, branch := range branches {
		if _, isForked := branch.FindConflict(history); !isForked {
			if history.LastIndex > branch.LastIndex {
				branches[index] = history
			}
			return branches, index + 1
		}
	}
	return append(branches, history), len(branches) + 1
}

type memberHistoryCommand struct{ adminFlags }

func (c *memberHistoryCommand) Run(ctx context.Context) error {
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	transport := rpc.NewClient(credentials)
	defer transport.Close()
	rows := requestHistories(ctx, transport, c.Meta)
	if c.JSON {
		return printJSON(rows)
	}
	formatNumber := func(number uint64) string { return selectText(number == 0, "-", fmt.Sprint(number)) }
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tADDRESS\tSTATE\tBRANCH\tLAST ENTRY\tLAST CLIENT WRITE\tMISSING ENTRY")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			row.Name, row.Address, row.State, formatNumber(uint64(row.Branch)),
			formatNumber(row.LastEntry.Index), formatNumber(row.LastWrite.Index),
			formatNumber(row.Fence.MissingEntry.Index))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if slices.ContainsFunc(rows, func(row memberHistory) bool { return row.State == "fenced" }) {
		fmt.Println("\nA fenced member's log lacks a committed entry. If newer metadata disks exist, start the " +
			"members on those.")
		fmt.Println("Otherwise save each branch with `photostore backup --allow-stale`, and keep one: `photostore " +
			"member resolve NAME`.")
	}
	return nil
}

type memberResolveCommand struct {
	lineageFlags
	Name string `arg:"" help:"Name of the member whose index is kept. The other members discard theirs."`
}

func (c *memberResolveCommand) Run(ctx context.Context) error {
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	transport := rpc.NewClient(credentials)
	defer transport.Close()
	chosenAddress, peerAddresses, err := planResolution(requestHistories(ctx, transport, c.Meta), c.Name)
	if err != nil {
		return err
	}
	if err := checkMemberFormats(ctx, transport, append([]string{chosenAddress}, peerAddresses...)); err != nil {
		return err
	}
	_, err = consensus.CallStartingNode(ctx, transport, wire.MethodCheckResolution,
		chosenAddress, &rpc.Empty{}, nodeStartTimeout)
	if err != nil {
		return fmt.Errorf("no index was discarded, because that of %s cannot be kept: %w", c.Name, err)
	}
	for _, address := range peerAddresses {
		_, err := wire.MethodDiscardState.WithOperator(getOperator()).Call(ctx, transport, address, &rpc.Empty{})
		if err != nil {
			return fmt.Errorf("discard the index of the member at %s: %w", address, err)
		}
	}
	_, err = consensus.CallStartingNode(ctx, transport, wire.MethodResolveFork.WithOperator(getOperator()),
		chosenAddress, &peerAddresses, nodeStartTimeout)
	if err != nil {
		return err
	}
	if err := c.reportNewLineage(ctx); err != nil || c.JSON {
		return err
	}
	return c.reportForkTime(ctx)
}

func (c *memberResolveCommand) reportForkTime(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	result, _, err := client.Query(ctx, indexquery.Query{Restores: true})
	if err != nil {
		return err
	}
	if forkTime := result.Restores.GetLastPoint().ForkTime; forkTime != 0 {
		fmt.Printf("That time is the kept branch's last write. The lost changes are newer than %s: repeat those.\n",
			formatTime(time.UnixMilli(forkTime)))
		return nil
	}
	fmt.Println("That time is the kept branch's last write. If it is after the rollback of the disks, the lost " +
		"changes are older: repeat those since the state to which the disks returned.")
	return nil
}

// planResolution returns the addresses of the named member and of the others, if it is safe to
// discard the others' state.
func planResolution(rows []memberHistory, name string) (chosenAddress string, peerAddresses []string, err error) {
	isStopped := false
	for _, row := range rows {
		switch {
		case row.State == "down":
			return "", nil, fmt.Errorf(
				"no metadata node answers at %s; start it, on an empty directory if its disk is lost",
				row.Address)
		case row.State == "leader":
			return "", nil, fmt.Errorf("%s leads a working group, so there is nothing to resolve", row.Name)
		case row.Name == name && row.State == "empty":
			return "", nil, fmt.Errorf("%s is empty, so it has no index to keep", name)
		case row.Name == name:
			chosenAddress = row.Address
		default:
			peerAddresses = append(peerAddresses, row.Address)
		}
		isStopped = isStopped || row.State != "up"
	}
	if chosenAddress == "" {
		return "", nil, fmt.Errorf("no member is named %q; `photostore member history` shows the names", name)
	}
	if !isStopped {
		return "", nil, errors.New("no member is fenced or empty, so the group can elect a leader by itself")
	}
	return chosenAddress, peerAddresses, checkSameGroup(rows, chosenAddress)
}

// checkSameGroup returns an error if a row has the index of another group, and is no member of the chosen one.
func checkSameGroup(rows []memberHistory, chosenAddress string) error {
	chosen := rows[slices.IndexFunc(rows, func(row memberHistory) bool { return row.Address == chosenAddress })]
	for _, row := range rows {
		isMember := slices.ContainsFunc(chosen.members,
			func(member model.Member) bool { return member.Address == row.Address })
		if row.group != 0 && row.group != chosen.group && !isMember {
			return fmt.Errorf("--meta names two metadata groups: %s and %s do not belong to the same one; "+
				"remove the wrong entries", row.Address, chosen.Address)
		}
	}
	return nil
}
