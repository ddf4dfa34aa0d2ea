package operations

import (
	"bufio"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestRetireCommandFailsIfItsNodeStartsOnAnotherDisk(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 4, GatewayCount: 1})
	cluster.CreateBucket("photos").PutRandomObjects("photo-", 50, 1000)
	cluster.Run("background", "pause")
	command := cluster.NewCommand(cluster.Dev.Executable, "node", "retire", "data-4", "--wait")
	pipe, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stderr := bufio.NewReader(pipe)
	progress, err := stderr.ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, progress, "left to hand over")

	cluster.Kill("data-4")
	cluster.Wipe("data-4")
	cluster.Start("data-4")
	cluster.WaitForState("data-4", "replaced")
	cluster.Run("background", "resume")
	output, err := io.ReadAll(stderr)
	require.NoError(t, err)
	require.Error(t, command.Wait())
	require.Contains(t, string(output), "do not switch off data-4")
}
