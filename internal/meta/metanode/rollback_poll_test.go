package metanode

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus"
)

// This member and the first peer have confirmed an earlier term. The other peers have restarted since.
func TestLearnerCountsInNoMajorityThatConfirmsATerm(t *testing.T) {
	credentials := rpctest.NewCredentials(t)
	earlier, applied := model.Witness{Group: 1, Term: 1}, model.Witness{Group: 1, Term: 2}
	check := newRollbackCheck(nil, rpctest.NewClient(t, credentials), "self")
	check.confirmed.Store(&earlier)
	members := []string{check.address}
	for _, confirmed := range []model.Witness{earlier, {}, {}} {
		_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
			wire.MethodGetConfirmation.Handle(server, func(context.Context, *uint64) (*model.Witness, error) {
				return &confirmed, nil
			})
		})
		// The poll's timeout does not include the handshake.
		_, err := wire.MethodGetConfirmation.Call(t.Context(), check.transport, address, &applied.Term)
		require.NoError(t, err)
		members = append(members, address)
	}
	refusal := errors.New("the data nodes are silent")
	pollWithVoters := func(voters ...string) error {
		return check.pollMembers(t.Context(), consensus.Status{Members: members, Voters: voters}, applied, refusal)
	}
	require.ErrorIs(t, pollWithVoters(members[0], members[2], members[3]), refusal, "the first peer is a learner")
	require.ErrorIs(t, pollWithVoters(members[1:]...), refusal, "this member is a learner")
	require.NoError(t, pollWithVoters(members[0]))
}
