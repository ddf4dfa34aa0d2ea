package operations

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

// startConsole runs the console until the test ends, and returns its URL.
func startConsole(t *testing.T, cluster *harness.Cluster) string {
	command := cluster.NewCommand(cluster.Dev.Executable, "console", "--json")
	// The end of the test's context asks the console to stop.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // It reports the canceled context.
		require.Zero(t, command.ProcessState.ExitCode())
	})
	var printed struct{ URL string }
	require.NoError(t, json.NewDecoder(output).Decode(&printed))
	return printed.URL
}

func fetchPage(t *testing.T, url string) (statusCode int, body string) {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func TestConsoleShowsTheCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 4, GatewayCount: 1, RackCount: 3, Arguments: map[string][]string{"data-4": {"--rack=<b>rack</b>"}},
	})
	load := cluster.StartLoad(harness.LoadOptions{Rate: 50})
	defer load.Stop()
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		if status.Traffic.Reads.P99Milliseconds == 0 || status.Traffic.Writes.PerSecond == 0 {
			return errors.New("the status shows no traffic")
		}
		return nil
	})
	cluster.Kill("data-2")
	cluster.WaitForState("data-2", "down")

	url := startConsole(t, cluster)
	require.Regexp(t, `^http://127\.0\.0\.1:\d+/[A-Z2-7]{26}/$`, url)
	statusCode, body := fetchPage(t, url+"status")
	require.Equal(t, http.StatusOK, statusCode)
	require.Contains(t, body, `"leader":"meta-1"`)
	statusCode, _ = fetchPage(t, url[:len(url)-27]+"status")
	require.Equal(t, http.StatusForbidden, statusCode)

	t.Run("in Chromium", func(t *testing.T) {
		harness.SkipWithoutPrograms(t)
		renderPage := func() string {
			// Virtual time stands still during a fetch, so the page has finished its first poll.
			arguments := append(harness.ListChromiumArguments(t.TempDir()), "--virtual-time-budget=500", "--dump-dom", url)
			return harness.RequireSuccess(t, harness.NewCommand(t, nil, "chromium", arguments...))
		}
		page := renderPage()
		require.Contains(t, page, `<p id="error" role="alert" hidden="">`)
		require.Equal(t, 4, strings.Count(page, `<div class="node"`))
		require.Regexp(t, `aria-label="data-2 on [^"]*" data-state="down"`, page)
		require.Contains(t, page, `>DEGRADED</p>`)
		require.Contains(t, page, `<td>meta-1</td><td>leader</td>`)
		require.Contains(t, page, `<td>gateway-1</td>`)
		require.Contains(t, page, `photostore node retire data-2 --wait`)
		require.Contains(t, page, `<div class="rack-name">&lt;b&gt;rack&lt;/b&gt;</div>`)

		load.Stop()
		require.NoError(t, cluster.Dev.Stop(t.Context()))
		require.Contains(t, renderPage(), `role="alert">No current status: no majority of the metadata nodes`)
	})
}
