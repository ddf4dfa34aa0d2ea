package disks_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestArchiveOnAFullDiskRemovesItsExpiredFiles(t *testing.T) {
	t.Parallel()
	buildCommand := func(script string, arguments ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), "unshare",
			append([]string{"--map-root-user", "--mount", "sh", "-ec", script, "sh"}, arguments...)...)
	}
	if output, err := buildCommand("mount -t tmpfs tmpfs /tmp").CombinedOutput(); err != nil {
		t.Skipf("cannot mount in a user namespace: %v: %s", err, output)
	}
	cluster := harness.StartCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	archive := t.TempDir()
	follower := cluster.StartBackupFollower(archive, "--checkpoint-interval=1s")
	var checkpoints []string
	harness.WaitUntil(t, func() (err error) {
		if checkpoints, err = filepath.Glob(archive + "/chain-*/checkpoint-*"); len(checkpoints) < 4 {
			return fmt.Errorf("the archive has %d checkpoints, expected 4", len(checkpoints))
		}
		return err
	})
	require.NoError(t, follower.Process.Kill())
	_ = follower.Wait()

	// The working directory keeps the original files reachable below the mount. Another file takes all free space.
	restart := cluster.NewCommand(harness.GetBinary(t),
		"backup", "--follow", "--checkpoint-interval=1s", "--retention=1s", archive)
	restarted := buildCommand(`cd "$1"; mount -t tmpfs -o size=16m tmpfs "$1"; cp -R . "$1"; cd /
		cat /dev/zero >"$1/filler" 2>/dev/null || true; shift; exec "$@"`,
		append([]string{archive}, restart.Args...)...)
	restarted.Env, restarted.Stderr = restart.Env, t.Output()
	require.NoError(t, restarted.Start())
	t.Cleanup(func() { _ = restarted.Wait() }) // The end of the test kills it.
	root := fmt.Sprintf("/proc/%d/root", restarted.Process.Pid)
	harness.WaitUntil(t, func() error {
		current, err := filepath.Glob(root + archive + "/chain-*/checkpoint-*")
		if len(current) == 0 || slices.Min(current) <= root+slices.Max(checkpoints) {
			return fmt.Errorf("the checkpoints are %q, expected only new ones", current)
		}
		return err
	})
}
