package consensus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replicatest"
)

// stalledMachine reports the proposal "stored" on isStalled, and applies it only once ctx has ended.
type stalledMachine struct {
	*replicatest.Machine
	ctx       context.Context
	isStalled chan struct{}
}

func (m stalledMachine) Apply(proposals []model.Proposal, position model.AppliedPosition) ([][]byte, error) {
	if len(proposals) > 0 && string(proposals[0].Data) == "stored" {
		close(m.isStalled)
		<-m.ctx.Done()
	}
	return m.Machine.Apply(proposals, position)
}

// The survivor has stored an entry and not applied it, as after a crash.
func TestRestoreOfStaleBackupAppliesEndOfLog(t *testing.T) {
	t.Parallel()
	g, disk := startEmptyGroup(t, 0), newTestDisk(50<<30)
	machine, err := replicatest.Open(disk, ".")
	require.NoError(t, err)
	stalled := stalledMachine{machine, t.Context(), make(chan struct{})}
	survivor := g.addNode(Config{FS: disk, Directory: "raft", StateMachine: stalled})
	g.bootstrap()
	g.commit("applied")
	node := survivor.Node
	go func() { _, _, _ = node.Propose(t.Context(), []byte("stored")) }()
	<-stalled.isStalled

	target := startEmptyGroup(t, 1)
	receiver := checkpoint.Receiver{
		FS: target.members[0].config.FS, Client: g.client, Verifier: replicatest.Verifier{}, Operator: "operator",
	}
	_, err = receiver.WriteBackup(t.Context(), []string{survivor.config.Address}, "backup", false)
	require.NoError(t, err)
	require.NoError(t, target.restoreBackup(t.Context(), "backup"))
	require.Equal(t, []string{"first", "applied", "stored"}, target.readValues(target.members[0]))
}
