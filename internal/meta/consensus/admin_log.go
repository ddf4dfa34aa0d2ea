package consensus

import (
	"context"
	"fmt"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// LogAdminAction logs an operator's request with its outcome. A request that only reached the
// wrong member is not logged.
func (n *Node) LogAdminAction(action, details, operator string, err error) {
	outcome := "done"
	if err != nil {
		outcome = "failed: " + err.Error()
	}
	if model.CodeOf(err) != model.CodeNotLeader {
		n.config.Logger.Info("admin action",
			"action", action, "details", details, "operator", operator, "outcome", outcome)
	}
}

// handleAdminAction serves method, and logs each call as action.
func handleAdminAction[Request, Response any](
	n *Node, method rpc.Method[Request, Response], action string,
	serve func(context.Context, *Request) (*Response, error),
) {
	method.HandleWithOperator(n.config.Server,
		func(ctx context.Context, operator string, request *Request) (*Response, error) {
			response, err := serve(ctx, request)
			n.LogAdminAction(action, fmt.Sprintf("%+v", *request), operator, err)
			return response, err
		})
}
