package knownbug_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/knownbug"
)

const scenariosVariable = "PHOTOSTORE_TEST_KNOWN_BUGS"

// scenarios lists the scripts in the directory of that name.
var scenarios = []struct {
	name string
	// runsAlone is set for a script that measures latency.
	runsAlone bool
}{
	{name: "admin_commands_fill_tail_files"},
	{name: "data_node_secret_controls_cluster"},
	{name: "deletes_exhaust_metadata_reserve"},
	{name: "fast_client_clock_revives_object"},
	{name: "index_has_readable_secrets"},
	{name: "lost_fin_behind_proxy"},
	{name: "lost_ssds_lose_recent_changes"},
	{name: "reconnect_storm_starves_members", runsAlone: true},
	{name: "restart_after_loss_of_zone"},
	{name: "slow_zone_delays_uploads", runsAlone: true},
	{name: "sync_omits_file"},
	{name: "uploads_fill_unequal_racks"},
	{name: "zone_return_exceeds_latency_limits", runsAlone: true},
}

func TestKnownBugScenarios(t *testing.T) {
	if os.Getenv(scenariosVariable) == "" {
		t.Skip("set " + scenariosVariable + "=1 to run the scenarios, whose needs test/README.md lists")
	}
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			if !scenario.runsAlone {
				t.Parallel()
			}
			knownbug.ExpectFailure(t, runScenario(t, getScriptPath(scenario.name)))
		})
	}
}

func TestEveryScriptIsAScenario(t *testing.T) {
	var listedPaths []string
	for _, scenario := range scenarios {
		listedPaths = append(listedPaths, getScriptPath(scenario.name))
	}
	paths, err := filepath.Glob(getScriptPath("*"))
	require.NoError(t, err)
	require.ElementsMatch(t, paths, listedPaths)
}

func getScriptPath(name string) string { return filepath.Join("scenarios", name+".py") }

// runScenario returns the violation that the script reports, or nil. It fails the test if the script reaches no result.
func runScenario(t *testing.T, path string) error {
	harness.ReserveProcessors(t)
	python, err := exec.LookPath("python3")
	require.NoError(t, err)
	command := harness.NewCommand(t, []string{
		"PHOTOSTORE=" + harness.GetBinary(t),
		fmt.Sprint("BASE_PORT=", harness.ReservePorts(t)),
		"PYTHONPATH=support",
		"PYTHONDONTWRITEBYTECODE=1",
		"NODE_PATH=" + filepath.Join(python, "../../lib/node_modules"), // .ci/install-clients puts both in one tree.
	}, python, path)
	// After SIGTERM, the script stops its nodes and removes its mounts.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr.Pdeathsig = syscall.SIGTERM
	command.WaitDelay = harness.Timeout

	result := harness.RunCommand(t, command)
	t.Log(result.Stdout, result.Stderr)
	output := strings.TrimSpace(result.Stdout)
	lastLine := output[strings.LastIndex(output, "\n")+1:]
	if message, bugShows := strings.CutPrefix(lastLine, "BUG: "); bugShows && result.ExitCode == 1 {
		return errors.New(message)
	}
	if !strings.HasPrefix(lastLine, "OK: ") || result.ExitCode != 0 {
		t.Fatalf("the scenario could not run: it exited with %d after the line %q", result.ExitCode, lastLine)
	}
	return nil
}
