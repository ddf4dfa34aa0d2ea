package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

const dropInPath = "etc/systemd/system/photostore-data@.service.d/disks.conf"

// diskHost is a directory that stands for a host's root. In it, a file named size makes a directory a mount point,
// and the calls of chown and systemctl go to the file calls.
type diskHost struct {
	t    *testing.T
	root string
}

// newDiskHost returns a host with disks of 20 TB and an SSD of 15.36 TB.
func newDiskHost(t *testing.T, diskCount int) diskHost {
	h := diskHost{t, t.TempDir()}
	h.writeFile("etc/photostore/cluster.env", "HOST_ADDRESS=127.0.0.1\n")
	h.writeFile("srv/photostore/flash/size", "15360000000000")
	for index := range diskCount {
		h.writeFile(fmt.Sprintf("srv/photostore/%02d/size", index+1), "20000000000000")
	}
	return h
}

func (h diskHost) writeFile(name, content string) {
	path := filepath.Join(h.root, name)
	require.NoError(h.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(h.t, os.WriteFile(path, []byte(content), 0o600))
}

func readText(t *testing.T, elements ...string) string {
	content, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(t, err)
	return string(content)
}

func (h diskHost) runScript(memory string, arguments ...string) harness.CommandResult {
	variables := []string{
		"ROOT=" + h.root, "MEMORY=" + memory,
		`BASH_FUNC_findmnt%%=() { cat "${!#}/size"; }`,
		`BASH_FUNC_chown%%=() { echo chown "$@" >>"$ROOT/calls"; }`,
		`BASH_FUNC_systemctl%%=() { echo systemctl "$@" >>"$ROOT/calls"; }`,
	}
	script := filepath.Join(harness.GetRepositoryRoot(), "deploy", "set-up-disks.sh")
	return harness.RunCommand(h.t, harness.NewCommand(h.t, variables, script, arguments...))
}

// expandUnit returns the variables and the arguments that the shipped unit and the drop-in give the node of a disk.
func (h diskHost) expandUnit(number string) (variables, arguments []string) {
	unit := readText(h.t, harness.GetRepositoryRoot(), "deploy/systemd/photostore-data@.service") +
		readText(h.t, h.root, dropInPath)
	unit = strings.NewReplacer(
		"%i", number, "%l", "host", "${HOST_ADDRESS}", "127.0.0.1", "$FLAGS", "", "/srv/", h.root+"/srv/").Replace(unit)
	for line := range strings.SplitSeq(unit, "\n") {
		if variable, isVariable := strings.CutPrefix(line, "Environment="); isVariable {
			variables = append(variables, variable)
		} else if strings.HasPrefix(line, "ExecStart=") {
			arguments = strings.Fields(line)[1:]
		}
	}
	return variables, arguments
}

func TestOneStepSetsUpAHostWith36Disks(t *testing.T) {
	t.Parallel()
	host := newDiskHost(t, 36)
	require.Zero(t, host.runScript("96Gi").ExitCode)
	// 36 × (1,891 MiB + a catalog of 839 MiB) is 96 GiB, and 36 × (365,186 MiB + a log of 1 GiB) is 90% of the SSD.
	for _, setting := range []string{"MEMORY=1891MiB", "FLASH_SIZE=365186MiB", "FLASH_WRITE_LIMIT=406901MiB"} {
		require.Contains(t, readText(t, host.root, dropInPath), setting)
	}
	calls := readText(t, host.root, "calls")
	require.Regexp(t,
		`^chown photostore( \S+){37}\nsystemctl daemon-reload\nsystemctl enable --now( \S+){36}\n$`, calls)

	// No two nodes share a name, a port or a directory.
	ownValuePattern, isUsed := regexp.MustCompile(`host-\d+|127\.0\.0\.1:\d+|/srv/\S+`), map[string]bool{}
	for _, match := range regexp.MustCompile(`photostore-data@(\d+)`).FindAllStringSubmatch(calls, -1) {
		variables, arguments := host.expandUnit(match[1])
		for _, value := range ownValuePattern.FindAllString(fmt.Sprint(variables, " ", arguments), -1) {
			isUsed[value] = true
		}
	}
	require.Len(t, isUsed, 36*6)

	cluster := harness.StartCluster(t, harness.Options{
		MetaNodeCount: 1, DataNodeCount: 1, ReplicaCount: 1, GatewayCount: 1,
	})
	for _, number := range []string{"01", "36"} {
		variables, arguments := host.expandUnit(number)
		// The units' fixed ports may be in use on this machine.
		arguments = append(arguments, "--listen=127.0.0.1:0", "--monitor-listen=127.0.0.1:0")
		command := cluster.NewCommand(cluster.Dev.Executable, arguments...)
		command.Env, command.Stderr = append(command.Env, variables...), t.Output()
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	}
	cluster.WaitForStatus(func(status *statusapi.Status) error {
		var names []string
		for _, node := range status.DataNodes {
			if node.Flash != nil && node.Flash.SizeBytes == 365186<<20 && node.UploadLog != nil {
				names = append(names, node.Name)
			}
		}
		if len(names) != 2 {
			return fmt.Errorf("the nodes with their share of the SSD are %v, expected host-01 and host-36", names)
		}
		return nil
	})
}

func TestDiskSetupChangesNothingAfterBadInput(t *testing.T) {
	for expected, testCase := range map[string]struct{ memory, file, content string }{
		"need at least 3286 MiB":            {memory: "3Gi"},
		"expected a size":                   {memory: "much"},
		"/srv/photostore/04 is not a mount": {"96Gi", "srv/photostore/04/unmounted", ""},
		"must have two digits":              {"96Gi", "srv/photostore/4/size", "1000"},
		"too few for 3 logs":                {"96Gi", "srv/photostore/flash/size", "1000000000"},
		"does not set HOST_ADDRESS":         {"96Gi", "etc/photostore/cluster.env", ""},
	} {
		host := newDiskHost(t, 3)
		if testCase.file != "" {
			host.writeFile(testCase.file, testCase.content)
		}
		result := host.runScript(testCase.memory)
		require.Equal(t, 1, result.ExitCode, expected)
		require.Contains(t, result.Stderr, expected)
		require.NoFileExists(t, filepath.Join(host.root, "calls"))
	}
}

func TestDiskSetupPreviewsAndReportsChanges(t *testing.T) {
	host := newDiskHost(t, 3)
	require.NoError(t, os.RemoveAll(filepath.Join(host.root, "srv/photostore/flash")))
	preview := host.runScript("96GiB", "--dry-run").Stdout
	require.Regexp(t, `\[Service\]\nEnvironment=PHOTOSTORE_DATA_MEMORY=2048MiB\n$`, preview)
	require.NoFileExists(t, filepath.Join(host.root, "calls"))
	for range 2 {
		require.Empty(t, host.runScript("96Gi").Stderr)
	}
	require.Contains(t, host.runScript("6Gi").Stderr, "until you restart them")
}
