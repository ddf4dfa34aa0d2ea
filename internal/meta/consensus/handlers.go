package consensus

import (
	"context"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

// adminTimeout bounds one attempt at a membership change or a transfer. The caller repeats it.
const adminTimeout = 2 * time.Second

func (n *Node) registerHandlers(server *rpc.Server) {
	wire.MethodRaftStep.HandleInline(server, func(request *wire.RaftMessage, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
		responder.Respond(nil, nil,
			n.updateCore(func(core *replica.Core) { core.Step(request.SenderAddress, request.Message) }))
	})
	wire.MethodRaftProbe.Handle(server, func(_ context.Context, report *wire.MemberReport) (*wire.MemberReport, error) {
		return queryCore(n,
			func(core *replica.Core) (*wire.MemberReport, error) { return new(core.HandleProbe(*report)), nil })
	})
	wire.MethodRaftWatch.Handle(server, n.handleWatch)

	wire.MethodOpenCheckpoint.Handle(server, func(ctx context.Context, request *wire.OpenCheckpointRequest) (*wire.Checkpoint, error) {
		opened, err := n.openCheckpoint(ctx, request)
		return opened, n.logAdminAction("OpenCheckpoint", "for a backup or a member's snapshot", err)
	})
	wire.MethodReadCheckpoint.HandleInline(server, func(request *wire.ReadCheckpointRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
		go func() {
			chunk, err := n.checkpoints.Read(request)
			responder.Respond(nil, chunk, err)
			chunk.Release()
		}()
	})
	wire.MethodCloseCheckpoint.Handle(server, func(_ context.Context, id *wire.CheckpointID) (*rpc.Empty, error) {
		return nil, n.checkpoints.Close(*id)
	})
	wire.MethodVerifyIndex.Handle(server, func(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
		return nil, n.runAsWorker(ctx, func(ctx context.Context) error {
			n.verifyFiles(ctx)
			return nil
		})
	})
	wire.MethodRestore.Handle(server, func(ctx context.Context, request *wire.RestoreRequest) (*rpc.Empty, error) {
		return nil, n.logAdminAction("Restore", *request, n.Restore(ctx, request.Addresses, request.Directory))
	})
	wire.MethodResolveFork.Handle(server, func(ctx context.Context, addresses *[]string) (*rpc.Empty, error) {
		return nil, n.logAdminAction("ResolveFork", *addresses, n.resolveFork(ctx, *addresses))
	})

	handleAdminMethod(server, wire.MethodDiscardState, withAdminLog(n, "DiscardState", n.discardState))
	handleAdminMethod(server, wire.MethodListMembers, n.listConfirmedMembers)
	handleAdminMethod(server, wire.MethodAddMember, withAdminLog(n, "AddMember", n.addMember))
	handleAdminMethod(server, wire.MethodRemoveMember, withAdminLog(n, "RemoveMember", n.removeMember))
	handleAdminMethod(server, wire.MethodTransferLeadership, withAdminLog(n, "TransferLeadership", n.transferLeadership))
	handleAdminMethod(server, wire.MethodRequestChecksum, func(ctx context.Context, _ rpc.Empty) (model.LogIndex, error) {
		_, index, err := n.awaitProposal(ctx, (*replica.Core).RequestChecksum)
		return index, err
	})
}

func handleAdminMethod[Request, Response any](
	server *rpc.Server, method rpc.Method[Request, Response], serve func(context.Context, Request) (Response, error),
) {
	method.Handle(server, func(ctx context.Context, request *Request) (*Response, error) {
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		response, err := serve(ctx, *request)
		return &response, err
	})
}

func (n *Node) openCheckpoint(
	ctx context.Context, request *wire.OpenCheckpointRequest,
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
	err = n.runAsWorker(ctx, func(context.Context) (err error) {
		opened, err = n.checkpoints.Open(request.ResumedID)
		return err
	})
	return opened, err
}

func (n *Node) listConfirmedMembers(ctx context.Context, _ rpc.Empty) ([]wire.MemberStatus, error) {
	// A leader that was replaced without noticing must not answer.
	if err := n.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	return queryCore(n, (*replica.Core).ListMembers)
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
	_, _, err := n.awaitProposal(ctx,
		func(core *replica.Core, done replica.ProposalCallback) { core.RemoveMember(name, done) })
	return rpc.Empty{}, err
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
		return rpc.Empty{}, model.Errorf(model.CodeUnavailable, "member %q has not taken over leadership: %v", name, err)
	}
	return rpc.Empty{}, nil
}
