package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replicatest"
)

// The survivor has stored an entry that it does not know to be committed, as it has after a crash.
func TestRestoreOfStaleBackupAppliesEndOfLog(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	g.commit("applied")
	survivor := g.waitForLeader()
	for _, m := range g.members {
		if m != survivor {
			g.stop(m)
		}
	}
	_, _, err := survivor.Propose(t.Context(), []byte("stored"))
	require.ErrorContains(t, err, "lost leadership")

	target := startEmptyGroup(t, 1)
	receiver := checkpoint.Receiver{
		FS: target.members[0].config.FS, Client: g.client, Verifier: replicatest.Verifier{}, Operator: "operator",
	}
	_, err = receiver.WriteBackup(t.Context(), []string{survivor.config.Address}, "backup", false)
	require.NoError(t, err)
	require.NoError(t, target.restoreBackup(t.Context(), "backup"))
	require.Equal(t, []string{"first", "applied", "stored"}, target.readValues(target.members[0]))
}
