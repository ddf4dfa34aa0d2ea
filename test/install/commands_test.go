package install_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
)

type process struct {
	Name, Role, Dir string
	PID             int
}

func readProcesses(t *testing.T, clusterDirectory string) map[string]process {
	content, err := os.ReadFile(filepath.Join(clusterDirectory, "processes.json"))
	require.NoError(t, err)
	var list []process
	require.NoError(t, json.Unmarshal(content, &list))
	processes := map[string]process{}
	for _, entry := range list {
		processes[entry.Name] = entry
	}
	return processes
}

func requireAllStopped(t *testing.T, clusterDirectory string) {
	cluster := devcluster.Cluster{Directory: clusterDirectory}
	for name := range readProcesses(t, clusterDirectory) {
		require.False(t, cluster.IsRunning(name), name)
	}
}

func TestDevStartsAddsStopsAndResumes(t *testing.T) {
	t.Parallel()
	binary := harness.GetBinary(t)
	directory, instructions := startDevCluster(t, binary, "--data-nodes 3 --racks 3 --https")
	clusterDirectory := filepath.Join(directory, "my cluster")
	run := func(script string) string { return runShell(t, directory, binary, sourceEnvironment+script) }
	curlCommands := regexp.MustCompile(`(?m)^  s3curl.*$`).FindAllString(instructions, -1)
	require.Equal(t, "hello", run(strings.Join(curlCommands, "\n")))
	requireCorrectLoad(t, directory, binary, sourceEnvironment, `--seed 1 --endpoints "$S3_HTTPS_ENDPOINTS"`)

	before := readProcesses(t, clusterDirectory)
	require.Len(t, before, 3+3+2)
	require.Equal(t, "data", before["data-2"].Role)
	require.DirExists(t, before["data-2"].Dir)
	run(fmt.Sprintf("kill -9 %d; photostore dev start --dir 'my cluster' data-2", before["data-2"].PID))
	run("photostore dev add --dir 'my cluster' --data-nodes 2")
	after := readProcesses(t, clusterDirectory)
	require.NotEqual(t, before["data-2"].PID, after["data-2"].PID)
	require.Equal(t, before["data-1"], after["data-1"])
	require.NoError(t, syscall.Kill(after["data-5"].PID, 0))
	var status statusapi.Status
	require.NoError(t, json.Unmarshal([]byte(run("photostore status --json")), &status))
	require.Len(t, status.DataNodes, 5)

	run("photostore dev stop --dir 'my cluster'")
	requireAllStopped(t, clusterDirectory)
	run("photostore dev --dir 'my cluster' --detach")
	requireCorrectLoad(t, directory, binary, sourceEnvironment, "--seed 1 --skip-preload")
}

func TestInterruptStopsAForegroundCluster(t *testing.T) {
	t.Parallel()
	binary, directory := harness.GetBinary(t), t.TempDir()
	harness.ReserveProcessors(t)
	command := harness.NewCommand(t, nil, binary, "dev", "--dir", directory,
		"--base-port", strconv.Itoa(harness.ReservePorts(t)),
		"--meta-nodes", "1", "--data-nodes", "1", "--replicas", "1", "--gateways", "1")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
	require.Len(t, readProcesses(t, directory), 3)
	requireAllStopped(t, directory)
}

// This follows docs/deploy.md.
func TestNodesStartedByHandFormACluster(t *testing.T) {
	t.Parallel()
	binary, directory := harness.GetBinary(t), t.TempDir()
	harness.ReserveProcessors(t)
	port := harness.ReservePorts(t)
	setup := fmt.Sprintf("export PHOTOSTORE_SECRET_FILE=secret "+
		"PHOTOSTORE_META=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d S3_ENDPOINTS=http://127.0.0.1:%d\n",
		port+1, port+2, port+3, port)
	startNode := func(format string, arguments ...any) {
		command := harness.NewCommand(t, nil, "bash",
			"-c", setup+`exec "$0" `+fmt.Sprintf(format, arguments...), binary)
		command.Dir, command.Stderr = directory, t.Output()
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	}
	runShell(t, directory, binary, "photostore secret secret")
	for number := 1; number <= 3; number++ {
		startNode("meta --dir meta-%d --listen 127.0.0.1:%d", number, port+number)
		startNode("data --dir disk-%d", number)
	}
	startNode("gateway --listen 127.0.0.1:%d", port)
	runShell(t, directory, binary, setup+"photostore init --partitions 256 >admin.env")
	requireCorrectLoad(t, directory, binary, setup+". admin.env", "")

	runShell(t, directory, binary, setup+"if photostore init; then exit 1; fi")
	requireCorrectLoad(t, directory, binary, setup+". admin.env", "")
}

func TestBadCommandLinesNameTheCauseAndCreateNoCluster(t *testing.T) {
	t.Parallel()
	binary, directory := harness.GetBinary(t), t.TempDir()
	runShell(t, directory, binary, "photostore secret secret")
	dev := fmt.Sprintf("dev --dir cluster --base-port %d ", harness.ReservePorts(t))
	for arguments, expected := range map[string]string{
		dev + "--data-nodes 2":                             "the number of replicas is 3",
		dev + "--meta-nodes 2":                             "must be 1, 3, 5 or 7",
		dev + "--partitions 1000":                          "power of two",
		"dev start --dir cluster data-1":                   "no cluster in",
		"secret secret":                                    "file exists",
		"meta --dir meta --secret-file secret --listen :0": "other nodes cannot connect",
	} {
		command := harness.NewCommand(t, nil, binary, strings.Fields(arguments)...)
		command.Dir = directory
		result := harness.RunCommand(t, command)
		require.NotZero(t, result.ExitCode, arguments)
		require.Contains(t, result.Stderr, expected)
		require.NoFileExists(t, filepath.Join(directory, "cluster", "cluster.json"))
	}
}
