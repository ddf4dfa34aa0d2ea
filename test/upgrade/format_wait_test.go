package upgrade

import (
	"bufio"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
	"photostore/test/knownbug"
)

// Only data-4 still runs release 0.3.0.
func TestKnownBugFinishRestoreWaitsWithoutNamingTheOldProcess(t *testing.T) {
	cluster, _ := startClusterOfFormat(t, model.Format3)
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", backup)
	members, upgradedNodes := cluster.ListNames(harness.RoleMeta), []string{"data-1", "data-2", "data-3"}
	cluster.Kill(cluster.ListNames(harness.RoleMeta, harness.RoleGateway)...)
	cluster.Kill(upgradedNodes...)
	for _, name := range members {
		cluster.Wipe(name)
	}
	cluster.Start(append(members, upgradedNodes...)...)
	cluster.Run("restore", backup)

	command := cluster.NewCommand(cluster.Dev.Executable, "finish-restore")
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	progress := bufio.NewScanner(stderr)
	for !strings.Contains(progress.Text(), "the index has format 3") {
		require.True(t, progress.Scan(), "finish-restore ended without waiting for the format")
	}

	var violation error
	output := progress.Text() + "\n" + cluster.TryRun("status").Stdout
	require.Contains(t, output, "Data nodes")
	if !regexp.MustCompile(`data-4.*(release|upgrade)|(release|upgrade).*data-4`).MatchString(output) {
		violation = fmt.Errorf("neither finish-restore nor status names data-4 as the old process:\n%s", output)
	}
	knownbug.ExpectFailure(t, violation)
}
