// Package install_test installs and operates the program as a user does, outside the checkout.
package install_test

import (
	"debug/elf"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/bench"
	"photostore/test/harness"
)

// runShell runs script in directory with the program on the PATH, and returns its output.
func runShell(t *testing.T, directory, binary, script string) string {
	t.Helper()
	command := harness.NewCommand(t, []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")},
		"bash", "-euo", "pipefail", "-c", script)
	command.Dir = directory
	return harness.RequireSuccess(t, command)
}

// startDevCluster runs photostore dev --detach in a new directory, and returns that directory and
// the printed instructions. The cluster is in its subdirectory "my cluster".
func startDevCluster(t *testing.T, binary, flags string) (directory, instructions string) {
	t.Helper()
	harness.ReserveProcessors(t)
	directory = t.TempDir()
	basePort := strconv.Itoa(harness.ReservePorts(t))
	t.Cleanup(func() {
		output, err := exec.Command(binary, "dev", "stop",
			"--dir", filepath.Join(directory, "my cluster")).CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
	return directory, runShell(t, directory, binary,
		"photostore dev --dir 'my cluster' --detach --base-port "+basePort+" "+flags)
}

// requireCorrectLoad runs the main job after the shell commands in setup, and requires that every
// request succeeds and reads back.
func requireCorrectLoad(t *testing.T, directory, binary, setup, flags string) {
	t.Helper()
	output := runShell(t, directory, binary,
		setup+"\nphotostore bench --json --rate 200 --duration 1s --warmup 0s --photos 100 --read-back "+flags)
	var report struct{ Summary bench.Summary }
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Zero(t, report.Summary.Failed)
	require.Positive(t, report.Summary.Operations[bench.OperationGet].Succeeded)
	require.Positive(t, report.Summary.Operations[bench.OperationPut].Succeeded)
}

const sourceEnvironment = ". 'my cluster/env'\n"

func requireInstalledProgramWorks(t *testing.T, binary string) {
	t.Helper()
	directory, _ := startDevCluster(t, binary, "")
	require.Regexp(t, `^photostore \d+\.\d+\.\d+`, runShell(t, directory, binary, "photostore --version"))
	requireCorrectLoad(t, directory, binary, sourceEnvironment, "")
}

// skipUnlessInstallTests skips a test that compiles every dependency again, with release flags.
func skipUnlessInstallTests(t *testing.T) {
	if os.Getenv("PHOTOSTORE_TEST_INSTALL") == "" {
		t.Skip("set PHOTOSTORE_TEST_INSTALL=1 to build and install a release; .ci/run does")
	}
}

func TestReleaseArchiveRunsTheMainJob(t *testing.T) {
	skipUnlessInstallTests(t)
	t.Parallel()
	directory := t.TempDir()
	script := filepath.Join(harness.GetRepositoryRoot(), "scripts", "build-release.sh")
	archive := strings.TrimSpace(harness.RequireSuccess(t, harness.NewCommand(t, nil, script, directory)))
	binary := filepath.Join(directory, "photostore")
	runShell(t, directory, binary, fmt.Sprintf("sha256sum -c *.sha256; tar --strip-components=1 -xf %q", archive))
	require.FileExists(t, filepath.Join(directory, "deploy", "systemd", "photostore-data@.service"))

	executable, err := elf.Open(binary)
	require.NoError(t, err)
	defer executable.Close()
	libraries, err := executable.ImportedLibraries()
	require.NoError(t, err)
	require.Empty(t, libraries, "the binary must be static")
	requireInstalledProgramWorks(t, binary)
}

func TestInstallFromACloneRunsTheMainJob(t *testing.T) {
	skipUnlessInstallTests(t)
	t.Parallel()
	directory := t.TempDir()
	binary := filepath.Join(directory, "bin", "photostore")
	runShell(t, directory, binary, fmt.Sprintf("git clone -q file://%q source; GOBIN=$PWD/bin go install -C source "+
		"./cmd/photostore; rm -rf source", harness.GetRepositoryRoot()))
	requireInstalledProgramWorks(t, binary)
}
