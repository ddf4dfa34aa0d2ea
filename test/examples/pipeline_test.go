// Package examples runs the programs in examples/ with the commands that their README files give.
package examples

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// The example checks each of its own steps.
func TestPipelineRunsWithOneCommand(t *testing.T) {
	harness.SkipWithoutPrograms(t)
	binary := harness.GetBinary(t)
	harness.ReserveProcessors(t)
	variables := []string{"PHOTOSTORE=" + binary, fmt.Sprintf("BASE_PORT=%d", harness.ReservePorts(t))}
	command := harness.NewCommand(t, variables, filepath.Join(harness.GetRepositoryRoot(), "examples/pipeline/run.sh"))
	// SIGTERM lets the script stop its cluster.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr.Pdeathsig = syscall.SIGTERM
	require.Contains(t, harness.RequireSuccess(t, command), "Every step had the expected result")
}
