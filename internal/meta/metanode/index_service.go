package metanode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/commit"
)

const (
	// initializeTimeout bounds the wait for all first members to vote.
	initializeTimeout = time.Minute
	// maxBlobsPerResponse keeps a batch of lookups of very large objects below rpc.MaxMessageSize.
	maxBlobsPerResponse = 16 * model.MaxBlobsPerObject
)

func (n *node) registerIndexHandlers(server *rpc.Server) {
	wire.MethodRead.Handle(server, n.handleRead)
	wire.MethodLocateBlobs.Handle(server, n.handleLocateBlobs)
	wire.MethodCommit.Handle(server, limitConfirmations(n.handleCommit))
	wire.MethodListErasurePasses.Handle(server, n.handleListErasurePasses)
	wire.MethodInitialize.HandleWithOperator(server, n.handleInitialize)
}

func (n *node) handleRead(ctx context.Context, request *wire.ReadRequest) (*wire.ReadResponse, error) {
	n.group.ObserveWitness(request.Witness)
	if err := n.group.ReadBarrier(ctx); err != nil {
		return nil, err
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
	response := &wire.ReadResponse{State: state, Results: results}
	if err := n.awaitCore(ctx, func(done func(error)) { n.commits.FinishRead(request, response, done) }); err != nil {
		return nil, err
	}
	return response, nil
}

func isListing(query indexquery.Query) bool { return query.EstimateRowCount() > 1 }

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
	ctx, cancel := context.WithTimeout(ctx, commit.WaitTimeout)
	defer cancel()
	placementMap := n.index.GetMap()
	var response *wire.CommitResponse
	err := n.awaitCore(ctx, func(done func(error)) {
		n.commits.Commit(request, func(committed *wire.CommitResponse, err error) {
			response = committed
			done(err)
		})
	})
	if err != nil {
		if request.Operator != "" && model.CodeOf(err) == model.CodeOutcomeUnknown {
			n.logAdminBatch(request, placementMap, nil, err)
		}
		return nil, err
	}
	if request.Operator != "" {
		n.logAdminBatch(request, placementMap, response.Result, nil)
	}
	return response, nil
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
