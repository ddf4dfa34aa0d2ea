package consensus

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
)

// fenceTimeout bounds the wait for members on old disks to find out that their log lacks entries.
const fenceTimeout = 10 * time.Second

// StageFunc writes the state that request names to stagedDirectory, as a checkpoint. It may create
// scratchDirectory, which is on the same file system and is deleted at the next start.
type StageFunc func(
	ctx context.Context, request *wire.RestoreRequest, scratchDirectory, stagedDirectory string,
) (model.AppliedPosition, wire.RestoreResponse, error)

// Restore is Bootstrap with a rebuilt index as the first state. A restore that seals the recovery log also takes
// members that hold a state which cannot serve. It discards that only once the new one is durable and verified.
func (n *Node) Restore(ctx context.Context, request *wire.RestoreRequest) (*wire.RestoreResponse, error) {
	// An interrupted call may still be running.
	for !n.stagedMutex.TryLock() {
		if err := wait.Sleep(ctx, startPollInterval); err != nil {
			return nil, err
		}
	}
	defer n.stagedMutex.Unlock()
	// Building the index can take hours, so the members are checked before it as well as after.
	if isRestored, err := n.checkRestoreTargets(ctx, request); isRestored || err != nil {
		return &wire.RestoreResponse{IsExact: true, IsRepeated: true}, err
	}
	stagedDirectory := n.storage.GetStagedDirectory()
	scratchDirectory := n.config.FS.PathJoin(n.config.Directory, checkpointsName, "restore")
	position, response, err := n.config.StageBackup(ctx, request, scratchDirectory, stagedDirectory)
	if err == nil {
		err = checkpoint.Verify(ctx, n.config.Verifier, n.config.FS, stagedDirectory, position.Index)
	}
	var restored replica.Record
	if err == nil {
		restored, err = replica.DecodeRecord(position)
	}
	// The end of the recovery log has later members, with which StageBackup has made this check.
	hasSealedLog := response.IsExact || len(response.DoubtfulNodes) > 0
	if err == nil && !hasSealedLog && request.Directory != "" {
		err = request.CheckSilentAddresses(listVoterAddresses(restored.Members))
	}
	if err != nil {
		return nil, model.Errorf(model.CodeInvalidRequest, "metadata node %s cannot rebuild the index: %v",
			n.config.Name, err)
	}
	if hasSealedLog {
		if err := n.discardStates(ctx, request.Addresses); err != nil {
			return nil, err
		}
	}
	peers, err := n.collectPeerReports(ctx, request.Addresses)
	if err != nil {
		return nil, err
	}
	begin := func(core *replica.Core) (replica.Record, error) { return core.BeginContinuation(peers, restored) }
	storeState := n.storage.ContinueLineage
	if !response.IsExact {
		kind := model.RestoreBackup
		if request.Until != nil {
			kind = model.RestoreRollback
		}
		begin = func(core *replica.Core) (replica.Record, error) { return core.BeginBootstrap(peers, restored.Applied) }
		storeState = func(record replica.Record) error { return n.storage.RestoreGroup(record, kind) }
	}
	return &response, n.createGroup(ctx, begin, storeState)
}

// checkRestoreTargets refuses members that belong to a working group, unless an exact restore has created it.
func (n *Node) checkRestoreTargets(ctx context.Context, request *wire.RestoreRequest) (isRestored bool, err error) {
	if request.AcceptsLoss {
		_, err := n.collectPeerReports(ctx, request.Addresses)
		return false, err
	}
	for deadline := time.Now().Add(fenceTimeout); ; {
		reports, err := n.collectReports(ctx, request.Addresses)
		if err != nil {
			return false, err
		}
		if _, err := n.removeOwnReport(slices.Clone(reports), request.Addresses); err != nil {
			return false, err
		}
		working := FindWorkingGroup(reports)
		if working == nil {
			return false, nil
		}
		isServing := working.IsLeader && n.config.CheckServing(ctx, working.Address) == nil
		if isServing && working.IsRestored {
			return true, nil
		}
		if isServing || time.Now().After(deadline) || wait.Sleep(ctx, startPollInterval) != nil {
			return false, model.Errorf(model.CodeInvalidRequest, "metadata node %s at %s belongs to a group that has "+
				"a majority and is not fenced; see 'photostore status'", working.Name, working.Address)
		}
	}
}

// FindWorkingGroup returns a member of a group of which reports hold a majority of the voters and one that can
// lead, or nil. That is its leader if it has one.
func FindWorkingGroup(reports []wire.MemberReport) (working *wire.MemberReport) {
	for _, report := range reports {
		voters := listVoterAddresses(report.Members)
		// The candidate's member list decides, since a restarted voter may not have applied its promotion yet.
		able := slices.DeleteFunc(slices.Clone(reports), func(other wire.MemberReport) bool {
			other.Members = report.Members
			// No voter elects a candidate whose log is behind its own, or on another branch.
			return other.Group != report.Group || !other.CanVote() || report.LastEntry.IsBefore(other.LastEntry) ||
				areForked(report.History, other.History)
		})
		if report.CanLead() && (report.IsLeader || (working == nil && 2*len(able) > len(voters))) {
			working = &report
		}
	}
	return working
}

// areForked reports whether one of two members with these committed histories refuses the messages of the other.
func areForked(first, second model.History) bool {
	_, isRefusedByFirst := first.FindConflict(second)
	_, isRefusedBySecond := second.FindConflict(first)
	return isRefusedByFirst || isRefusedBySecond
}

// CheckFormerMembers returns an error unless the group that wrote end can no longer form a majority. Such a group
// could answer reads until it meets a sealed log node. areStopped is the operator's word for those that are silent.
func (n *Node) CheckFormerMembers(ctx context.Context, end *recoverylog.FrameHeader, areStopped bool) error {
	return CheckFormerGroup(end, func(address string) (*wire.MemberReport, bool) {
		probeCtx, cancel := context.WithTimeout(ctx, peerStartTimeout)
		defer cancel()
		if report, err := wire.MethodRaftProbe.Call(probeCtx, n.client, address, &wire.MemberReport{}); err == nil {
			return report, false
		}
		return nil, areStopped
	})
}

// CheckFormerGroup is the decision of CheckFormerMembers. probe returns nil for a member that does not answer.
//
// It checks each list of voters that the group may have: that of end, that after the promotion of its learners, and
// the later ones that members report.
func CheckFormerGroup(
	end *recoverylog.FrameHeader, probe func(address string) (report *wire.MemberReport, isStopped bool),
) error {
	voterLists := [][]string{end.ListVoters(), end.Members}
	reportsByAddress, areStopped := map[string]*wire.MemberReport{}, map[string]bool{}
	for index := 0; index < len(voterLists); index++ {
		var reports []wire.MemberReport
		var silent []string
		for _, address := range voterLists[index] {
			report, isProbed := reportsByAddress[address]
			if !isProbed {
				report, areStopped[address] = probe(address)
				if reportsByAddress[address] = report; report != nil && report.MembershipIndex > end.Last.Index {
					voterLists = append(voterLists, listVoterAddresses(report.Members))
				}
			}
			if report != nil {
				reports = append(reports, *report)
			} else if !areStopped[address] {
				silent = append(silent, address)
			}
		}
		if err := checkFormerReports(reports, silent, len(voterLists[index])); err != nil {
			return err
		}
	}
	return nil
}

func listVoterAddresses(members []model.Member) (addresses []string) {
	for _, member := range members {
		if !member.IsLearner {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

// checkFormerReports checks one list of memberCount voters. silent holds the addresses of those that may be running.
func checkFormerReports(reports []wire.MemberReport, silent []string, memberCount int) error {
	// Disks from before and after a restore belong to different groups, and so never vote together.
	var running []string
	for _, member := range reports {
		var addresses []string
		for _, report := range reports {
			if report.Group == member.Group && report.CanVote() {
				addresses = append(addresses, report.Address)
			}
		}
		if len(addresses) > len(running) {
			running = addresses
		}
	}
	switch {
	case FindWorkingGroup(reports) != nil:
		return errors.New("the former metadata nodes at " + strings.Join(running, ", ") +
			" still form a majority; use them, or stop them")
	case 2*(len(running)+len(silent)) > memberCount && len(silent) > 0:
		return errors.New("the former metadata nodes at " + strings.Join(silent, ", ") +
			" do not answer; make sure that they stay stopped, and pass --former-members-stopped")
	}
	return nil
}

// discardStates empties the members that hold a state first, since they would contact the others again.
func (n *Node) discardStates(ctx context.Context, addresses []string) error {
	reports, err := n.collectReports(ctx, addresses)
	if err != nil {
		return err
	}
	if working := FindWorkingGroup(reports); working != nil {
		return model.Errorf(model.CodeInvalidRequest,
			"the group of metadata node %s has regained a majority", working.Name)
	}
	stateful := slices.DeleteFunc(slices.Clone(reports),
		func(report wire.MemberReport) bool { return report.Group == 0 })
	for _, report := range slices.Concat(stateful, reports) {
		if _, err := wire.MethodDiscardState.Call(ctx, n.client, report.Address, &rpc.Empty{}); err != nil {
			return err
		}
	}
	return nil
}

// discardState returns when this member reports itself as empty.
func (n *Node) discardState(ctx context.Context, _ rpc.Empty) (rpc.Empty, error) {
	_, err := queryCore(n, func(core *replica.Core) (rpc.Empty, error) { return rpc.Empty{}, core.DiscardState() })
	for err == nil {
		var report wire.MemberReport
		if report, err = n.getOwnReport(); err == nil && replica.CheckEmpty(report) == nil {
			break
		}
		err = errors.Join(err, wait.Sleep(ctx, startPollInterval))
	}
	return rpc.Empty{}, err
}
