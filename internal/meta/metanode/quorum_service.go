package metanode

import (
	"errors"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
)

// registerQuorumReadHandler answers a probe, and lookups of cached rows, on the connection's goroutine.
// Any other request starts again on a worker. It also answers the leader's poll of the clocks.
func (n *node) registerQuorumReadHandler(server *rpc.Server) {
	wire.RegisterClockHandler(server)
	var clients quorumread.ClientCounter
	answer := func(request *quorumread.Request, lookUp replica.LookupFunc) (*quorumread.Response, error) {
		response, err := n.commits.AnswerQuorumRead(request, func() (*quorumread.Response, error) {
			return n.group.AnswerQuorumRead(request, lookUp)
		})
		if err != nil {
			return nil, err
		}
		var budget responseBudget
		for i := range response.Results {
			budget.admitObject(&response.Results[i].Object, &response.Results[i].Error)
		}
		response.ClientCount = clients.RecordClient(time.Now(), request.Client)
		return response, nil
	}
	wire.MethodQuorumRead.HandleInline(server,
		func(request *quorumread.Request, payload *buffer.Buffer, responder rpc.Responder[quorumread.Response]) {
			payload.Release()
			response, err := answer(request, n.index.LookUpCached)
			if !errors.Is(err, index.ErrNotCached) {
				responder.Respond(response, nil, err)
				return
			}
			server.Go(func() {
				response, err := answer(request, n.index.LookUp)
				responder.Respond(response, nil, err)
			})
		})
}
