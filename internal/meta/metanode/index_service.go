package metanode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// commitTimeout bounds a handler whose client has given up.
	commitTimeout = 5 * time.Second
	// initializeTimeout bounds the wait for all first members to vote.
	initializeTimeout = time.Minute
	// maxBlobsPerResponse keeps a batch of lookups of very large objects below rpc.MaxMessageSize.
	maxBlobsPerResponse = 16 * model.MaxBlobsPerObject
)

func (n *node) registerIndexHandlers(server *rpc.Server) {
	wire.MethodRead.Handle(server, n.handleRead)
	wire.MethodCommit.Handle(server, n.handleCommit)
	wire.MethodListErasurePasses.Handle(server, n.handleListErasurePasses)
	wire.MethodInitialize.HandleWithOperator(server, n.handleInitialize)
}

func (n *node) handleRead(ctx context.Context, request *wire.ReadRequest) (*wire.ReadResponse, error) {
	n.group.ObserveWitness(request.Witness)
	if err := n.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	if err := n.group.CheckWitness(request.Witness); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(request.Queries, readsRows) {
		if err := n.rollbacks.confirmAppliedTerm(ctx); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(request.Queries, isListing) {
		if err := n.listings.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer n.listings.Release(1)
	}
	results, state, err := n.index.Read(request.Queries)
	if err != nil {
		return nil, err
	}
	var budget responseBudget
	for i := range results {
		budget.admitObject(&results[i].Object, &results[i].Error)
	}
	return &wire.ReadResponse{State: n.addGroupStatus(state), Results: results}, nil
}

func isListing(query indexquery.Query) bool {
	return query.ListObjects != nil || query.ListUploads != nil || query.ListParts != nil
}

// responseBudget counts the blobs and parts of the manifests in one response.
type responseBudget struct{ blobCount int }

// admitObject takes two fields of a result, and replaces an object that does not fit by an error.
func (b *responseBudget) admitObject(object **model.Object, resultErr **model.Error) {
	if *object == nil {
		return
	}
	if blobCount := b.blobCount + len((*object).Blobs) + len((*object).Parts); blobCount <= maxBlobsPerResponse {
		b.blobCount = blobCount
		return
	}
	*object, *resultErr = nil, model.Errorf(model.CodeOverloaded, "too many very large objects were requested at once")
}

func (n *node) handleCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	n.group.ObserveWitness(request.Witness)
	if err := n.rollbacks.confirmTerm(ctx, n.group.GetStatus().Term); err != nil {
		return nil, err
	}
	stamped, err := n.stampBatch(n.group.GetStatus().Term, request.Batch, request.ClientTime)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	placementMap := n.index.GetMap()
	var clock arrivals.Clock
	result, _, err := n.group.ProposeInOrder(ctx, func(term uint64, logGrewAt time.Time) (batch []byte) {
		n.arrivals.BeginTerm(term, logGrewAt)
		batch, clock = n.arrivals.AdmitBatch(term, time.Now(), stamped, request.Timing)
		return batch
	})
	if request.Operator != "" {
		n.logAdminBatch(request, placementMap, result, err)
	}
	if err != nil {
		return nil, err
	}
	// A new leader takes proposals before it can tell whether its log holds the witness.
	err = n.group.CheckWitness(request.Witness)
	if err == nil {
		err = n.rollbacks.confirmAppliedTerm(ctx)
	}
	if err == nil {
		err = n.witnesses.awaitRound(ctx, request)
	}
	if err != nil {
		return nil, model.Errorf(model.CodeOutcomeUnknown, "%v", err)
	}
	return &wire.CommitResponse{
		State: n.addGroupStatus(n.index.GetState()), Result: result, LeaderTime: clock.Read(time.Now()),
	}, nil
}

func (n *node) handleInitialize(
	ctx context.Context, operator string, request *wire.InitializeRequest,
) (_ *rpc.Empty, err error) {
	defer func() { n.group.LogAdminAction("Initialize", fmt.Sprint(request.Addresses), operator, err) }()
	// A Raft group cannot be created twice, so the command is checked before the group exists.
	if err := request.Command.Validate(); err != nil {
		return nil, err
	}
	request.Command.Format = model.NewestFormat
	cluster := model.ClusterID(model.DrawID())
	commands := []indexcmd.Command{{Initialize: &request.Command}}
	if adoption := request.Command.Adoption; adoption != nil {
		cluster = adoption.Cluster // The data nodes import its data keys.
	} else {
		commands[0].FirstDataKey = new(model.GenerateDataKey())
	}
	ctx, cancel := context.WithTimeout(ctx, initializeTimeout)
	defer cancel()
	encoded, err := n.group.Bootstrap(ctx, request.Addresses, codec.Marshal(indexcmd.Batch{
		Version: indexcmd.SelectBatchVersion(commands), Cluster: cluster, Time: time.Now().UnixMilli(),
		Commands: commands,
	}))
	if err != nil {
		return nil, err
	}
	var result indexcmd.BatchResult
	switch err := codec.Unmarshal(encoded, &result); {
	case err != nil:
		return nil, err
	case result.Error != nil:
		return nil, result.Error
	case result.Results[0].Error != nil:
		return nil, result.Results[0].Error
	}
	return nil, nil
}

// addGroupStatus adds the routing hints and the witness to a state of the index.
func (n *node) addGroupStatus(state indexquery.State) indexquery.State {
	status := n.group.GetStatus()
	state.Leader, state.Members, state.Witness = status.Leader, status.Members, status.Witness
	return state
}
