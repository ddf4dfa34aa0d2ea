package upgrade

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

// The refusal must stay while a mirror of format 3 takes the removal for a client's delete.
func TestKnownBugDropLostIsRefusedAtFormat3WithAMirror(t *testing.T) {
	oldBinary := os.Getenv("PHOTOSTORE_TEST_BINARY_0_3_0")
	if oldBinary == "" {
		t.Skip("set PHOTOSTORE_TEST_BINARY_0_3_0 to the binary of release 0.3.0")
	}
	t.Parallel()
	cluster := startOldCluster(t, oldBinary)
	cluster.Run("object", "drop-lost")
	client, err := cluster.Dev.ConnectMetadata()
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Commit(t.Context(),
		indexcmd.Command{UpdateMirror: &indexcmd.UpdateMirror{Report: model.MirrorReport{Name: "second"}}})
	require.NoError(t, err)

	cluster.Run("object", "drop-lost", "--dry-run")
	var violation error
	if result := cluster.TryRun("object", "drop-lost"); result.ExitCode != 0 {
		require.Contains(t, result.Stderr, "the mirror second would delete its copies")
		violation = errors.New(result.Stderr)
	}
	knownbug.ExpectFailure(t, violation)
}
