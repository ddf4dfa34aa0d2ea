package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/archive"
	"photostore/internal/meta/consensus"
)

// nodeStartTimeout allows for a node that was started just before the command.
const nodeStartTimeout = 5 * time.Second

// reportNewLineage opens the cluster if the flags say so, and prints the members and the next step.
func (c *restoreCommand) reportNewLineage(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	if c.Open {
		client.AcceptPendingCommits()
		command := indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{Open: true}}
		if _, err := client.Commit(ctx, command); err != nil {
			return fmt.Errorf("the index is restored, but may still be closed; run `photostore open`: %w", err)
		}
	}
	if _, err := c.runMemberAction(ctx, nil); err != nil || c.JSON {
		return err
	}
	result, _, err := client.Query(ctx, indexquery.Query{Restores: true})
	if err != nil {
		return err
	}
	settings, _, err := client.Query(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return err
	}
	var completeUntil int64
	chain := result.Restores.GetChain(settings.Settings.InterruptedRestoreCount)
	for _, point := range chain[:len(chain)-1] {
		completeUntil = cmp.Or(completeUntil, point.ForkTime, point.Time)
	}
	completeUntil = cmp.Or(completeUntil, chain[len(chain)-1].Time)
	fmt.Printf("\nThe index has its state of %s. Garbage collection is off, and the cluster is %s to clients.\n",
		formatTime(time.UnixMilli(completeUntil)), selectText(c.Open, "open", "closed"))
	fmt.Println("Next, make sure that every data node is running, and run `photostore finish-restore`.")
	return nil
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

type restoreCommand struct {
	adminFlags
	rewindFlags
	Directory            string   `arg:"" optional:"" type:"path" help:"A backup, on the host of the first --meta node. Without it, the data nodes provide everything."`
	RecoveryKey          string   `type:"existingfile" placeholder:"FILE" help:"The recovery key, if the backup is encrypted."`
	FormerMembersStopped bool     `help:"State that the members of the lost group that do not answer will stay stopped."`
	GiveUpSilentNodes    bool     `help:"Continue although so many data nodes do not answer that they may hold later changes. Those are then lost, and finish-restore must follow."`
	AcceptLoss           bool     `help:"The last resort if the recovery log has a gap: restore only the backup, or the log before the gap. Later changes are lost, and the cluster stays closed."`
	Open                 bool     `help:"With --accept-loss, let clients in at once, although revoked access keys and outdated ACLs may be valid again."`
	Until                pastTime `placeholder:"TIME" help:"Return every object to its state at this time, by new commits. It needs the directory of backup --follow, and takes a time such as 2027-01-08T14:05:00Z or 90m for 90 minutes ago."`
	DryRun               bool     `help:"Build the index in temporary files on this host, and change nothing. With --until or --revert, print the plan."`
}

func (c *restoreCommand) Validate() error {
	switch {
	case c.Revert != "" && (c.Directory != "" || !c.Until.IsZero() || c.AcceptLoss):
		return errors.New("--revert names its own backup, and excludes a directory, --until and --accept-loss")
	case c.Directory == "" && c.Revert == "" && (c.RecoveryKey != "" || !c.Until.IsZero()):
		return errors.New("--recovery-key and --until need the directory of a backup")
	case c.Only.bucket != "" && !c.isRewind():
		return errors.New("--only needs --until or --revert, and excludes --accept-loss")
	}
	return nil
}

func (c *restoreCommand) Run(ctx context.Context) error {
	recoveryKey, recoveryKeyText, err := readKeyFile(c.RecoveryKey, archive.ParseRecoveryKey)
	if err != nil {
		return err
	}
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	transport := rpc.NewClient(credentials)
	defer transport.Close()
	var silentAddresses []string
	if !c.DryRun || c.Directory == "" { // The preview of a backup needs no metadata node.
		silentAddresses = c.removeSilentAddresses(ctx, transport)
	}
	request := &wire.RestoreRequest{
		Addresses: c.Meta, Directory: cmp.Or(c.Revert, c.Directory), RecoveryKey: wire.SecretText(recoveryKeyText),
		AcceptsLoss: c.AcceptLoss, AreFormerMembersStopped: c.FormerMembersStopped,
		Cluster: model.ClusterID(c.ClusterID), GivesUpSilentNodes: c.GiveUpSilentNodes,
		SilentAddresses: silentAddresses,
	}
	switch {
	case c.isRewind():
		if err := c.restoreLostIndex(ctx, transport, request); err != nil {
			return err
		}
		return c.rewindObjects(ctx, recoveryKey)
	case c.DryRun && c.Directory == "":
		return c.rehearseRestore(ctx, transport, credentials)
	case c.DryRun:
		return c.previewRestore(ctx, recoveryKey)
	}
	if !c.Until.IsZero() {
		request.Until = new(c.Until.UnixMicro())
	}
	response, err := c.callRestore(ctx, transport, request)
	if err != nil {
		return err
	} else if response.IsExact {
		return c.reportExactRestore(ctx, response)
	}
	if len(response.DoubtfulNodes) > 0 {
		fmt.Fprintf(c.getReportOutput(), "Restored the index at log entry %d. It may lack acknowledged changes, "+
			"because %s did not answer.\n", response.LogIndex, strings.Join(response.DoubtfulNodes, ", "))
		// The flag asks for service, and the log is probably whole. It does not end the closure of an earlier restore.
		c.Open = c.Open || !response.WasClosed
	}
	if response.LogEndedAt != 0 {
		c.printEarlyEnd(time.UnixMilli(response.LogEndedAt))
	}
	if !c.Until.IsZero() {
		if err := c.reportLosses(ctx); err != nil {
			return fmt.Errorf("the index is restored and closed, but: %w", err)
		}
	}
	return c.reportNewLineage(ctx)
}

// removeSilentAddresses returns the addresses that it takes out of c.Meta. It takes none unless another one answers.
func (c *restoreCommand) removeSilentAddresses(ctx context.Context, transport *rpc.Client) (silent []string) {
	ctx, cancel := context.WithTimeout(ctx, 2*nodeStartTimeout)
	defer cancel()
	failures := make([]error, len(c.Meta))
	var probes sync.WaitGroup
	for index, address := range c.Meta {
		probes.Go(func() {
			_, failures[index] = consensus.CallStartingNode(ctx, transport, wire.MethodRaftProbe, address,
				&wire.MemberReport{}, nodeStartTimeout)
		})
	}
	if probes.Wait(); !slices.Contains(failures, nil) {
		return nil
	}
	var answering []string
	for index, address := range c.Meta {
		if failures[index] == nil {
			answering = append(answering, address)
		} else {
			silent = append(silent, address)
			fmt.Fprintf(os.Stderr, "%s does not answer, and is left out if it was no member: %v\n", address,
				failures[index])
		}
	}
	c.Meta = answering
	return silent
}

// callRestore prints the progress of the first member, which does the work.
func (c *restoreCommand) callRestore(
	ctx context.Context, transport *rpc.Client, request *wire.RestoreRequest,
) (*wire.RestoreResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	printProgress := newProgressPrinter()
	go wait.Repeat(ctx, progressInterval, func() {
		state, err := wire.MethodDescribeRestore.Call(ctx, transport, c.Meta[0], &rpc.Empty{})
		if err == nil && state.Progress != "" {
			printProgress("%s", state.Progress)
		}
	})
	method := wire.MethodRestore.WithOperator(getOperator())
	return consensus.CallStartingNode(ctx, transport, method, c.Meta[0], request, nodeStartTimeout)
}

// waitForRestoredCluster returns once the cluster serves, with the reasons why its index may lack acknowledged changes.
func (c *restoreCommand) waitForRestoredCluster(ctx context.Context) (doubts []string, _ error) {
	client, err := c.connect()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go wait.Repeat(ctx, pollInterval, func() {
		if err := checkRestoredMembers(ctx, client.GetTransport(), c.Meta); err != nil {
			cancel(err)
		}
	})
	status, err := waitForDataNodes(ctx, client)
	if err != nil {
		// The fence may have caused the failure before the next poll.
		err = cmp.Or(context.Cause(ctx), checkRestoredMembers(ctx, client.GetTransport(), c.Meta), err)
		return nil, fmt.Errorf("the index is restored, but: %w", err)
	}
	if status.Settings.HasPossibleLoss {
		doubts = append(doubts, "`photostore member confirm` has ended a cold start of the lost group")
	}
	return doubts, nil
}

// checkRestoredMembers returns an error if a member at one of addresses has fenced itself, which no wait ends.
func checkRestoredMembers(ctx context.Context, transport *rpc.Client, addresses []string) error {
	for _, report := range probeMembers(ctx, transport, addresses) {
		if report != nil && report.Fence.IsSet() {
			return fmt.Errorf("metadata node %s has fenced itself, because a gateway or another client has seen the "+
				"entry %d, which the recovery log lacks; start every data node that still has its disk, and repeat "+
				"the command. If that fails too, the last resort is `photostore restore --accept-loss`",
				report.Name, report.Fence.MissingEntry.Index)
		}
	}
	return nil
}

func describeRestoredIndex(logIndex model.LogIndex, doubts []string) string {
	if len(doubts) == 0 {
		return fmt.Sprintf("Restored the exact index at log entry %d", logIndex)
	}
	return fmt.Sprintf("Restored the index at log entry %d", logIndex)
}

func describeDoubts(doubts []string) string {
	if len(doubts) == 0 {
		return "It has every acknowledged change"
	}
	return "It may lack acknowledged changes, because " + strings.Join(doubts, ", and ")
}

func (c *restoreCommand) reportExactRestore(ctx context.Context, response *wire.RestoreResponse) error {
	doubts, err := c.waitForRestoredCluster(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return printJSON(
			map[string]any{"exact": len(doubts) == 0, "repeated": response.IsRepeated, "log_index": response.LogIndex})
	case response.IsRepeated:
		fmt.Println("An earlier restore has created this metadata group, and it serves. Nothing was changed.")
	default:
		fmt.Printf("%s on %d metadata nodes, and the cluster serves. %s.\n",
			describeRestoredIndex(response.LogIndex, doubts), len(c.Meta), describeDoubts(doubts))
	}
	return nil
}

func (c *restoreCommand) printEarlyEnd(endedAt time.Time) {
	fmt.Fprintf(c.getReportOutput(),
		"The archived log ends at %s and does not reach --until %s. The restored index lacks any later change.\n",
		formatTime(endedAt), formatTime(c.Until.Time))
}

// reportLosses lists the objects without bytes before anything is dropped or opened, so the operator can
// still choose another time.
func (c *restoreCommand) reportLosses(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = printLosses(ctx, client, client, c.getReportOutput())
	return err
}
