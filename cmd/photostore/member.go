package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus"
)

type memberCommand struct {
	List     memberListCommand     `cmd:"" help:"List the members of the metadata group."`
	Add      memberAddCommand      `cmd:"" help:"Add a running, empty metadata node, and wait until it votes."`
	Remove   memberRemoveCommand   `cmd:"" help:"Remove a member, running or dead."`
	Transfer memberTransferCommand `cmd:"" help:"Make a member the leader."`
	Verify   memberVerifyCommand   `cmd:"" help:"Compare the members' copies of the index. Exit status 1 if they differ."`
	Confirm  memberConfirmCommand  `cmd:"" help:"Continue without the log nodes for which the group waits."`
}

// memberAction does the work of a member command. members is the list before it.
type memberAction func(client *metaclient.Client, members []wire.MemberStatus) error

// runMemberAction runs action, prints the resulting member list and returns it.
func (c *adminFlags) runMemberAction(ctx context.Context, action memberAction) ([]wire.MemberStatus, error) {
	client, err := c.connect()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	members, err := requestMembers(ctx, client)
	if err == nil && action != nil {
		err = action(client, members)
		if err == nil {
			members, err = requestMembers(ctx, client)
		}
	}
	if err != nil {
		return nil, err
	}
	if c.JSON {
		return members, printJSON(members)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tADDRESS\tROLE\tSTATE\tLAG\tRAFT ID")
	for _, member := range members {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\n",
			member.Name, member.Address, member.GetRole(), formatMemberState(member), member.LagEntries, member.ID)
	}
	return members, table.Flush()
}

func requestMembers(ctx context.Context, client *metaclient.Client) ([]wire.MemberStatus, error) {
	members, err := metaclient.CallLeader(ctx, client, wire.MethodListMembers, &rpc.Empty{})
	if err != nil {
		return nil, err
	}
	return *members, nil
}

func formatMemberState(member wire.MemberStatus) string {
	return selectText(member.IsReachable, "up", "down") + selectText(member.IsStalled, ", disk stalled", "") +
		selectText(member.IsDiskLow, ", disk nearly full", "") + selectText(member.IsCorrupt, ", index CORRUPT", "") +
		selectText(member.HasDiverged, ", index DIFFERS", "") + selectText(member.Slowness != "", ", slow", "") +
		selectText(member.IsBehind, ", behind", "")
}

// waitForMembers polls, across elections, until listPending returns no names. It reports progress
// on standard error.
func waitForMembers(
	ctx context.Context, client *metaclient.Client, activity string,
	listPending func([]wire.MemberStatus) ([]string, error),
) error {
	return waitWithProgress(ctx,
		func() ([]wire.MemberStatus, error) { return requestMembers(ctx, client) },
		func(members []wire.MemberStatus) (string, bool, error) {
			pending, err := listPending(members)
			return strings.Join(pending, ", ") + ": " + activity, len(pending) == 0, err
		})
}

func findMember(members []wire.MemberStatus, name string) (wire.MemberStatus, error) {
	index := slices.IndexFunc(members, func(member wire.MemberStatus) bool { return member.Name == name })
	if index < 0 {
		return wire.MemberStatus{}, fmt.Errorf("no member is named %q; `photostore member list` shows the names", name)
	}
	return members[index], nil
}

type memberListCommand struct{ adminFlags }

func (c *memberListCommand) Run(ctx context.Context) error {
	_, err := c.runMemberAction(ctx, nil)
	return err
}

type memberAddCommand struct {
	adminFlags
	Address string `arg:"" help:"HOST:PORT of the new metadata node."`
}

func (c *memberAddCommand) Run(ctx context.Context) error {
	_, err := c.runMemberAction(ctx, func(client *metaclient.Client, _ []wire.MemberStatus) error {
		// The leader waits only briefly for a node that is still starting. It also reports one that is absent.
		_, err := consensus.CallStartingNode(
			ctx, client.GetTransport(), wire.MethodRaftProbe, c.Address, &wire.MemberReport{}, nodeStartTimeout)
		// A metadata node of every release serves this method.
		if err != nil && unknownOperation.MatchString(err.Error()) {
			return fmt.Errorf("the node at %s is not a metadata node; a data node joins by itself", c.Address)
		}
		added, err := metaclient.CallLeader(ctx, client, wire.MethodAddMember.WithOperator(getOperator()), &c.Address)
		if err != nil {
			return err
		}
		return waitForMembers(ctx, client, "catching up", func(members []wire.MemberStatus) ([]string, error) {
			member, err := findMember(members, added.Name)
			if !member.IsLearner {
				return nil, err
			}
			return []string{member.Name + selectText(member.IsReachable, "", " (down)")}, nil
		})
	})
	return err
}

type memberRemoveCommand struct {
	adminFlags
	Name string `arg:"" help:"Name of the member."`
}

func (c *memberRemoveCommand) Run(ctx context.Context) error {
	_, err := c.runMemberAction(ctx, func(client *metaclient.Client, members []wire.MemberStatus) error {
		if _, err := findMember(members, c.Name); err != nil {
			return err
		}
		// The member existed, so NotFound is the answer to a repetition of this request.
		_, err := metaclient.CallLeader(ctx, client, wire.MethodRemoveMember.WithOperator(getOperator()), &c.Name)
		if model.CodeOf(err) != model.CodeNotFound {
			return err
		}
		return nil
	})
	return err
}

type memberTransferCommand struct {
	adminFlags
	Name string `arg:"" help:"Name of the member that becomes the leader."`
}

func (c *memberTransferCommand) Run(ctx context.Context) error {
	_, err := c.runMemberAction(ctx, func(client *metaclient.Client, members []wire.MemberStatus) error {
		if _, err := findMember(members, c.Name); err != nil {
			return err
		}
		_, err := metaclient.CallLeader(ctx, client, wire.MethodTransferLeadership.WithOperator(getOperator()), &c.Name)
		return err
	})
	return err
}

type memberConfirmCommand struct{ adminFlags }

func (c *memberConfirmCommand) Run(ctx context.Context) error {
	_, err := c.runMemberAction(ctx, func(client *metaclient.Client, _ []wire.MemberStatus) error {
		_, err := metaclient.CallLeader(ctx, client, wire.MethodConfirmLog.WithOperator(getOperator()), &rpc.Empty{})
		return err
	})
	return err
}

type memberVerifyCommand struct {
	adminFlags
	Resume bool `help:"Start no comparison: wait for the one in progress, or report the last one."`
}

// findNewestChecksum returns the log index of the newest comparison that a member has finished.
func findNewestChecksum(members []wire.MemberStatus) (index model.LogIndex) {
	for _, member := range members {
		index = max(index, model.LogIndex(member.Checksum.Index))
	}
	return index
}

var errNoMajorityChecksum = errors.New("no majority has the same index, so the group has stopped answering")

// waitForDispute returns errNoMajorityChecksum once member reports that for the checksum at index, or else the
// error of ctx. It calls member directly, because such a group has no leader that lists the members.
func waitForDispute(ctx context.Context, transport *rpc.Client, member model.Member, index model.LogIndex) error {
	for {
		report, err := wire.MethodRaftProbe.Call(ctx, transport, member.Address, &wire.MemberReport{})
		if err == nil && report.DiffersFromMajority && report.DisputedIndex >= uint64(index) &&
			report.DisputedIndex > report.MajorityChecksum.Index {
			return fmt.Errorf("the index of %s differs from the other members': %w", member.Name, errNoMajorityChecksum)
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func (c *memberVerifyCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var index *model.LogIndex
	members, err := c.runMemberAction(ctx, func(client *metaclient.Client, members []wire.MemberStatus) (err error) {
		if c.Resume {
			index = new(findNewestChecksum(members))
		} else {
			index, err = metaclient.CallLeader(ctx, client, wire.MethodRequestChecksum, &rpc.Empty{})
		}
		if err != nil {
			return err
		}
		for _, member := range members {
			go func() { cancel(waitForDispute(ctx, client.GetTransport(), member.Member, *index)) }()
		}
		return waitForMembers(ctx, client, "reading the index",
			func(members []wire.MemberStatus) (pending []string, _ error) {
				for _, member := range members {
					// A member that was restarted, or that received a snapshot, never reports this checksum.
					isSkipped := member.AppliedIndex >= uint64(*index) && !member.IsComputingChecksum
					if member.IsReachable && !member.IsLearner && !isSkipped {
						pending = append(pending, member.Name)
					}
				}
				return pending, nil
			})
	})
	if cause := context.Cause(ctx); errors.Is(cause, errNoMajorityChecksum) {
		return cause
	}
	if c.Resume && err == nil {
		if index = new(findNewestChecksum(members)); *index == 0 {
			return errors.New("no running member has made a comparison since its start; omit --resume")
		}
	}
	for _, member := range members {
		if member.IsCorrupt {
			err = errors.Join(err, fmt.Errorf("the index of %s is corrupt; its log names the file", member.Name))
		} else if member.HasDiverged {
			err = errors.Join(err, fmt.Errorf("the index of %s differs from the other members'", member.Name))
		} else if member.Checksum.Index != uint64(*index) {
			err = errors.Join(err,
				fmt.Errorf("%s was not compared: it is down, catching up or was restarted", member.Name))
		} else if member.Checksum.IsUnreadable {
			err = errors.Join(err, fmt.Errorf("%s could not verify its index; its log names the error", member.Name))
		}
	}
	if err == nil && !c.JSON {
		fmt.Printf("All %d members have the same index at log entry %d.\n", len(members), *index)
	}
	return err
}
