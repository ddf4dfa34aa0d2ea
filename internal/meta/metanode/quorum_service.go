package metanode

import (
	"context"
	"time"

	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

func (n *node) registerQuorumReadHandler(server *rpc.Server) {
	var clients quorumread.ClientCounter
	wire.MethodQuorumRead.Handle(server,
		func(_ context.Context, request *quorumread.Request) (*quorumread.Response, error) {
			response, err := n.group.AnswerQuorumRead(request, n.index.LookUp)
			if err != nil {
				return nil, err
			}
			limitResponseSize(response.Results)
			status := n.group.GetStatus()
			response.State.Leader, response.State.Members = status.Leader, status.Members
			response.ClientCount = clients.RecordClient(time.Now(), request.Client)
			return response, nil
		})
}
