package consensus

import (
	"context"
	"fmt"

	"photostore/internal/cluster/model"
)

// logAdminAction logs an operator's request with its outcome, and returns err. A request that only
// reached the wrong member is not logged.
func (n *Node) logAdminAction(action string, details any, err error) error {
	outcome := "done"
	if err != nil {
		outcome = "failed: " + err.Error()
	}
	if model.CodeOf(err) != model.CodeNotLeader {
		n.config.Logger.Info("admin action", "action", action, "details", fmt.Sprintf("%+v", details), "outcome", outcome)
	}
	return err
}

// withAdminLog returns serve with a call of logAdminAction after it.
func withAdminLog[Request, Response any](
	n *Node, action string, serve func(context.Context, Request) (Response, error),
) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (Response, error) {
		response, err := serve(ctx, request)
		return response, n.logAdminAction(action, request, err)
	}
}
