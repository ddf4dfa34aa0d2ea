package metanode

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

func claimStripes(
	_ context.Context, runner *controller.Runner, request *wire.ClaimStripesRequest,
) (*wire.StripeClaim, error) {
	return runner.ClaimStripes(request)
}

func (n *node) flushCoding(
	ctx context.Context, runner *controller.Runner, _ *rpc.Empty,
) (*wire.FlushCodingResponse, error) {
	// A leader that was replaced without noticing would call an outdated queue drained.
	if err := n.group.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	return runner.FlushCoding()
}

func (n *node) readCodingQueue(query *indexquery.CodingQuery) (*indexquery.CodingPage, error) {
	results, _, err := n.index.Read([]indexquery.Query{{Coding: query}})
	if err != nil {
		return nil, err
	}
	if results[0].Error != nil {
		return nil, results[0].Error
	}
	return results[0].Coding, nil
}

// ProposeCommand implements controller.Cluster.
func (n *leaderTerm) ProposeCommand(ctx context.Context, command *indexcmd.Command) error {
	_, err := n.client.Commit(ctx, *command)
	return err
}
