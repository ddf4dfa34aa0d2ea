package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// CommandResult is the outcome of a program.
type CommandResult struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns a command that ends with the test. Its environment has variables, and none of
// the user's AWS or photostore settings.
func NewCommand(t testing.TB, variables []string, program string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 5*Timeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, arguments...)
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "AWS_") ||
			strings.HasPrefix(variable, "S3_") || strings.HasPrefix(variable, "PHOTOSTORE_")
	})
	isolation := []string{
		"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
		"GORACE=atexit_sleep_ms=0", // Otherwise each successful command with the race detector takes a second longer.
	}
	command.Env = slices.Concat(inherited, isolation, variables)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// RunCommand runs command to its end. An exit code other than 0 does not fail the test.
func RunCommand(t testing.TB, command *exec.Cmd) CommandResult {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err)
	}
	return CommandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// RequireSuccess runs command, requires exit code 0, and returns the standard output.
func RequireSuccess(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	result := RunCommand(t, command)
	require.Zero(t, result.ExitCode, "%v\n%s%s", command, result.Stdout, result.Stderr)
	return result.Stdout
}

// NewCommand returns a command for any program, such as aws or curl, with the variables of the
// cluster's environment file.
func (c *Cluster) NewCommand(program string, arguments ...string) *exec.Cmd {
	return NewCommand(c.t, c.Dev.ListEnvironment(c.GetLayout()), program, arguments...)
}

// Run runs a photostore command against the cluster, requires exit code 0, and returns its output.
func (c *Cluster) Run(arguments ...string) string {
	c.t.Helper()
	return RequireSuccess(c.t, c.NewCommand(c.Dev.Executable, arguments...))
}

// TryRun runs a photostore command that may fail.
func (c *Cluster) TryRun(arguments ...string) CommandResult {
	c.t.Helper()
	return RunCommand(c.t, c.NewCommand(c.Dev.Executable, arguments...))
}

// ConnectMetadata returns a client of the metadata group that is closed when the test ends.
func (c *Cluster) ConnectMetadata() *metaclient.Client {
	c.t.Helper()
	client, err := c.Dev.ConnectMetadata()
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

// WaitForStatus polls the leader until check returns nil, and returns that status.
func (c *Cluster) WaitForStatus(check func(*statusapi.Status) error) (status *statusapi.Status) {
	c.t.Helper()
	client, err := c.Dev.ConnectMetadata()
	require.NoError(c.t, err)
	defer client.Close()
	WaitUntil(c.t, func() (err error) {
		status, err = metaclient.CallLeader(c.t.Context(), client, wire.MethodGetStatus, &rpc.Empty{})
		if err != nil {
			return err
		}
		return check(status)
	})
	return status
}

// GetStatus returns what status --json prints. It waits for a leader.
func (c *Cluster) GetStatus() *statusapi.Status {
	c.t.Helper()
	return c.WaitForStatus(func(*statusapi.Status) error { return nil })
}

// WaitUntilSettled waits until no move or repair is planned or running.
func (c *Cluster) WaitUntilSettled() *statusapi.Status {
	c.t.Helper()
	return c.WaitForStatus(func(status *statusapi.Status) error {
		if !status.IsSettled {
			return fmt.Errorf("not settled: %+v %+v", status.Movement, status.Advice)
		}
		return nil
	})
}

// WaitForState waits until a data node with the name has the state, such as "up" or "down".
func (c *Cluster) WaitForState(name, state string) *statusapi.Status {
	c.t.Helper()
	return c.WaitForStatus(func(status *statusapi.Status) error {
		var states []string
		for _, node := range status.DataNodes {
			if node.Name == name {
				states = append(states, node.State)
			}
		}
		if !slices.Contains(states, state) {
			return fmt.Errorf("%s has states %q, expected %q", name, states, state)
		}
		return nil
	})
}

// FsckReport holds the counts of fsck --json.
type FsckReport struct {
	Objects         int `json:"objects"`
	Dangling        int `json:"dangling"`
	UnderReplicated int `json:"under_replicated"`
	Orphans         int `json:"orphans"`
	Corrupt         int `json:"corrupt"`
}

// IsClean reports whether fsck found nothing wrong.
func (r FsckReport) IsClean() bool { return r == FsckReport{Objects: r.Objects} }

// RunFsck runs fsck --json with further arguments, and checks that its exit code agrees with its counts.
func (c *Cluster) RunFsck(arguments ...string) (report FsckReport) {
	c.t.Helper()
	result := c.TryRun(append([]string{"fsck", "--json"}, arguments...)...)
	require.NoError(c.t, json.Unmarshal([]byte(result.Stdout), &report), "%+v", result)
	require.Equal(c.t, report.IsClean(), result.ExitCode == 0, "%+v", result)
	return report
}

// WaitForCleanFsck repeats fsck until it finds nothing wrong.
func (c *Cluster) WaitForCleanFsck(arguments ...string) (report FsckReport) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		report = c.RunFsck(arguments...)
		if !report.IsClean() {
			return fmt.Errorf("fsck reports %+v", report)
		}
		return nil
	})
	return report
}

// ReadMetric returns the sum over all labels of a node's counter or gauge, or 0 if it has none.
// With labelValues, only the series that have all of those values count.
func (c *Cluster) ReadMetric(name, metricName string, labelValues ...string) float64 {
	c.t.Helper()
	total := 0.0
	for _, metric := range c.ScrapeMetrics(name)[metricName].GetMetric() {
		isMissing := func(value string) bool {
			return !slices.ContainsFunc(metric.GetLabel(),
				func(label *dto.LabelPair) bool { return label.GetValue() == value })
		}
		if !slices.ContainsFunc(labelValues, isMissing) {
			total += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return total
}

// ScrapeMetrics returns all of a node's metrics by name.
func (c *Cluster) ScrapeMetrics(name string) map[string]*dto.MetricFamily {
	c.t.Helper()
	response, err := (&http.Client{Timeout: Timeout}).Get("http://" + c.GetNode(name).MonitorAddress + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(c.t, err)
	return families
}
