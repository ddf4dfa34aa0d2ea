package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

// adminTimeout bounds one attempt at a membership change or a transfer. The caller repeats it.
const adminTimeout = 2 * time.Second

func (n *Node) registerHandlers(server *rpc.Server) {
	wire.MethodRaftStep.HandleInline(server, n.handleStep)
	wire.MethodRaftProbe.Handle(server, n.handleProbe)
	wire.MethodRaftPing.HandleInline(server, n.handlePing)
	wire.MethodRaftWatch.Handle(server, n.handleWatch)

	wire.MethodOpenCheckpoint.HandleWithOperator(server, n.handleOpenCheckpoint)
	wire.MethodReadCheckpoint.HandleInline(server, n.handleReadCheckpoint)
	wire.MethodCloseCheckpoint.Handle(server, func(_ context.Context, id *wire.CheckpointID) (*rpc.Empty, error) {
		return nil, n.checkpoints.Close(*id)
	})
	wire.MethodVerifyIndex.Handle(server, func(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
		// The verification of a large index outlasts the caller's timeout.
		return nil, n.runAsWorker(context.WithoutCancel(ctx), n.verifyFiles)
	})

	wire.MethodReadLog.Handle(server, n.handleReadLog)
	// The leader keeps the format only for the processes that call it, and an archive calls little else.
	server.RestrictOutdatedCalls(wire.MethodReadLog.Name, func() error {
		if n.GetStatus().IsLeader {
			return nil
		}
		return model.Errorf(model.CodeUnavailable,
			"%s is not the leader, which alone serves the log to an older release", n.config.Name)
	})

	wire.MethodListMembers.Handle(server, withAdminTimeout(n.listConfirmedMembers))
	wire.MethodRequestChecksum.Handle(server, withAdminTimeout(n.requestChecksum))
	handleAdminAction(n, wire.MethodRestore, "Restore", n.Restore)
	handleAdminAction(n, wire.MethodDiscardState, "DiscardState", withAdminTimeout(n.discardState))
	handleAdminAction(n, wire.MethodAddMember, "AddMember", withAdminTimeout(n.addMember))
	handleAdminAction(n, wire.MethodRemoveMember, "RemoveMember", withAdminTimeout(n.removeMember))
	handleAdminAction(n, wire.MethodTransferLeadership, "TransferLeadership", withAdminTimeout(n.transferLeadership))
}

// withAdminTimeout returns a handler that calls serve for at most adminTimeout.
func withAdminTimeout[Request, Response any](
	serve func(context.Context, Request) (Response, error),
) func(context.Context, *Request) (*Response, error) {
	return func(ctx context.Context, request *Request) (*Response, error) {
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		response, err := serve(ctx, *request)
		return &response, err
	}
}

func (n *Node) handleStep(request *wire.RaftMessage, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
	update := n.updateCore
	if replica.CarriesLogEntries(request.Message) {
		update = n.extendLog
	}
	err := update(func(core *replica.Core) { core.Step(request.SenderAddress, request.Message) })
	responder.Respond(nil, nil, err)
}

func (n *Node) handleProbe(_ context.Context, report *wire.MemberReport) (*wire.MemberReport, error) {
	// The leader probes an empty node before it adds it.
	if err := n.config.Credentials.CheckCluster(report.Cluster); err != nil {
		return nil, model.Errorf(model.CodeWrongCluster, "%s refuses %s: %v", n.config.Name, report.Name, err)
	}
	return queryCore(n, func(core *replica.Core) (*wire.MemberReport, error) {
		return new(core.HandleProbe(*report)), nil
	})
}

// handleOpenCheckpoint serves backups, and the snapshots of other members, which name no operator.
func (n *Node) handleOpenCheckpoint(
	ctx context.Context, operator string, request *wire.OpenCheckpointRequest,
) (*wire.Checkpoint, error) {
	if operator == "" && n.GetStatus().DiffersFromMajority {
		return nil, model.Errorf(model.CodeUnavailable,
			"the index of metadata node %s differs from the majority's", n.config.Name)
	}
	opened, err := n.openCheckpoint(ctx, request, operator != "" && !request.MustBeCurrent)
	if operator != "" || request.MustBeCurrent {
		n.LogAdminAction("Backup", fmt.Sprint("allow_stale=", !request.MustBeCurrent), operator, err)
	}
	return opened, err
}

func (n *Node) handleReadCheckpoint(
	request *wire.ReadCheckpointRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty],
) {
	go func() {
		var chunk *buffer.Buffer
		err := n.runAsWorker(responder.Context(), func(context.Context) (err error) {
			chunk, err = n.checkpoints.Read(request)
			return err
		})
		responder.Respond(nil, &rpc.Payload{Buffer: chunk}, err)
		chunk.Release()
	}()
}

func (n *Node) handleReadLog(ctx context.Context, after *model.Witness) (page *wire.LogPage, err error) {
	// A member that is cut off must not report that its log has ended.
	if err := n.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	err = n.runAsWorker(ctx, func(context.Context) (err error) {
		page, err = n.storage.ReadLog(*after, n.GetStatus().Witness)
		return err
	})
	if err != nil {
		return nil, err
	}
	lastIndex := model.LogIndex(0)
	if len(page.Entries) > 0 {
		lastIndex = after.Index + model.LogIndex(len(page.Entries))
	}
	return page, n.waitUntilStored(ctx, lastIndex)
}

func (n *Node) waitUntilStored(ctx context.Context, index model.LogIndex) error {
	if n.config.WaitUntilStored == nil {
		return nil
	}
	return n.config.WaitUntilStored(ctx, index)
}

func (n *Node) requestChecksum(ctx context.Context, _ rpc.Empty) (model.LogIndex, error) {
	_, logIndex, err := n.awaitProposal(ctx, (*replica.Core).RequestChecksum)
	return logIndex, err
}

func (n *Node) openCheckpoint(
	ctx context.Context, request *wire.OpenCheckpointRequest, isStaleBackup bool,
) (opened *wire.Checkpoint, err error) {
	if !n.GetStatus().IsInitialized {
		return nil, model.Errorf(model.CodeUnavailable, "metadata node %s is empty", n.config.Name)
	}
	if n.GetStatus().IsCorrupt {
		return nil, model.Errorf(model.CodeUnavailable, "the index of metadata node %s is corrupt", n.config.Name)
	}
	if request.MustBeCurrent {
		if err := n.ReadBarrier(ctx); err != nil {
			return nil, err
		}
	}
	err = n.runAsWorker(ctx, func(ctx context.Context) (err error) {
		if isStaleBackup {
			opened, err = n.checkpoints.Create(n.storage.CheckpointWithTail)
		} else {
			opened, err = n.checkpoints.Open(request)
		}
		// The creation reads the index's header. No receiver gets that block, so none would ask for a verification.
		if pebble.IsCorruptionError(err) {
			return cmp.Or(n.verifyFiles(ctx), err)
		}
		return err
	})
	if err == nil && request.MustBeCurrent {
		if err = n.waitUntilStored(ctx, opened.Position.Index); err != nil {
			return nil, errors.Join(err, n.checkpoints.Close(opened.ID))
		}
	}
	return opened, err
}

func (n *Node) listConfirmedMembers(ctx context.Context, _ rpc.Empty) ([]wire.MemberStatus, error) {
	// A leader that was replaced without noticing must not answer.
	if err := n.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	members, err := n.listMembers()
	if err != nil {
		return nil, err
	}
	// The commands that change the membership succeed when they get this list, so it must survive a crash.
	status, err := n.waitForStatus(ctx, func(status Status) bool { return !status.IsSyncingMembership })
	if err != nil || status.Leader != n.config.Address {
		return nil, model.Errorf(model.CodeUnavailable, "a majority of the voters has not synced the member list yet")
	}
	return members, nil
}

func (n *Node) addMember(ctx context.Context, address string) (model.Member, error) {
	report, err := n.requestReport(ctx, address)
	if err != nil {
		return model.Member{}, err
	}
	_, _, err = n.awaitProposal(ctx,
		func(core *replica.Core, done replica.ProposalCallback) { core.AddMember(*report, done) })
	return replica.NewLearner(*report), err
}

func (n *Node) removeMember(ctx context.Context, name string) (rpc.Empty, error) {
	members, err := queryCore(n, (*replica.Core).ListMembers)
	if err != nil {
		return rpc.Empty{}, err
	}
	silentIDs := n.listSilentMembers(ctx,
		slices.DeleteFunc(members, func(member wire.MemberStatus) bool { return member.Name == name }))
	_, _, err = n.awaitProposal(ctx,
		func(core *replica.Core, done replica.ProposalCallback) { core.RemoveMember(name, done, silentIDs...) })
	return rpc.Empty{}, err
}

// listSilentMembers returns the IDs of the members that do not answer a probe now. A member counts as
// reachable for a while after its last message.
func (n *Node) listSilentMembers(ctx context.Context, members []wire.MemberStatus) []uint64 {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	ids := make([]uint64, len(members))
	for index, member := range members {
		ids[index] = member.ID
		if member.IsLeader {
			ids[index] = 0
		} else {
			probes.Go(func() {
				report, err := wire.MethodRaftProbe.Call(ctx, n.client, member.Address, &wire.MemberReport{})
				if err == nil && report.ID == member.ID {
					ids[index] = 0
				}
			})
		}
	}
	probes.Wait()
	return slices.DeleteFunc(ids, func(id uint64) bool { return id == 0 })
}

func (n *Node) transferLeadership(ctx context.Context, name string) (rpc.Empty, error) {
	if name == n.config.Name && n.GetStatus().IsLeader {
		return rpc.Empty{}, nil
	}
	startTransfer := func(core *replica.Core) (rpc.Empty, error) { return rpc.Empty{}, core.TransferLeadership(name) }
	if _, err := queryCore(n, startTransfer); err != nil {
		return rpc.Empty{}, err
	}
	if _, err := n.waitForStatus(ctx, func(status Status) bool { return status.LeaderName == name }); err != nil {
		return rpc.Empty{}, model.Errorf(model.CodeUnavailable,
			"member %q has not taken over leadership: %w", name, err)
	}
	return rpc.Empty{}, nil
}
