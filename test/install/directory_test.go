package install_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// listRoleArguments returns the command line of each role that has a directory, without --dir.
func listRoleArguments(port int) [][]string {
	return [][]string{
		strings.Fields(fmt.Sprintf("meta --secret-file secret --listen 127.0.0.1:%d", port)),
		strings.Fields(fmt.Sprintf("data --secret-file secret --meta 127.0.0.1:%d", port+1)),
	}
}

func TestNodesRefuseAForeignDirectoryAndChangeNothingInIt(t *testing.T) {
	t.Parallel()
	binary, directory := harness.GetBinary(t), t.TempDir()
	runShell(t, directory, binary, "photostore secret secret")
	for _, arguments := range listRoleArguments(harness.ReservePorts(t)) {
		for _, name := range []string{
			"photo.jpg", "lock", "reserve", "identity", "0000000001.index", "raft/checkpoints/1", "index/a",
		} {
			foreign := t.TempDir()
			path := filepath.Join(foreign, name)
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))

			command := harness.NewCommand(t, nil,
				"timeout", append([]string{"20", binary}, append(arguments, "--dir", foreign)...)...)
			command.Dir = directory
			result := harness.RunCommand(t, command)
			require.Equal(t, 1, result.ExitCode, "%s with %s", arguments[0], name)
			require.Contains(t, result.Stderr, "empty directory")
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, "content", string(content))
			entries, err := os.ReadDir(foreign)
			require.NoError(t, err)
			require.Len(t, entries, 1)
		}
	}
}

func TestNodesSurviveAClosedLogPipeAndAHangup(t *testing.T) {
	t.Parallel()
	binary, directory, port := harness.GetBinary(t), t.TempDir(), harness.ReservePorts(t)
	runShell(t, directory, binary, "photostore secret secret")
	monitorAddress := "127.0.0.1:" + strconv.Itoa(port+2)
	for _, arguments := range listRoleArguments(port) {
		logReader, logWriter, err := os.Pipe()
		require.NoError(t, err)
		require.NoError(t, logReader.Close())
		command := harness.NewCommand(t, nil, binary,
			append(arguments, "--dir", t.TempDir(), "--monitor-listen", monitorAddress)...)
		command.Dir, command.Stderr = directory, logWriter
		require.NoError(t, command.Start())
		require.NoError(t, logWriter.Close())
		harness.WaitUntil(t, func() error {
			response, err := http.Get("http://" + monitorAddress + "/livez")
			if err == nil {
				err = response.Body.Close()
			}
			return err
		})
		require.NoError(t, command.Process.Signal(syscall.SIGHUP))
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait(), "%s did not live until its orderly stop", arguments[0])
	}
}
