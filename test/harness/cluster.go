// Package harness runs clusters of real photostore processes for black-box tests.
//
//	cluster := harness.StartCluster(t, harness.Options{})
//	load := cluster.StartLoad(harness.LoadOptions{})
//	load.WaitForRequests(200)
//	cluster.Kill("data-1", cluster.GetStatus().Leader)
//	load.WaitForRequests(200)
//	load.StopAndVerify()
//
// Every method fails the test on an error, so call them from the test's goroutine. The processes
// end with the test, also if the test process is killed. A failed test prints the end of each log,
// and a panic or a data race in any node fails the test.
package harness

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/devcluster"
)

// Options describe a cluster. Zero values mean 3 metadata nodes, 6 data nodes, 2 gateways,
// 3 replicas, 256 partitions, and the default repair delay and grace period.
type Options = devcluster.Options

// The roles, for ListNames and AddNodes.
const (
	RoleMeta    = devcluster.RoleMeta
	RoleData    = devcluster.RoleData
	RoleGateway = devcluster.RoleGateway
)

const failureLogLineCount = 25

// Cluster is a running cluster. Its nodes are named meta-1, data-1, gateway-1 and so on.
type Cluster struct {
	// Dev gives the paths of the cluster's files, and the operations that return errors.
	Dev *devcluster.Cluster
	t   testing.TB
}

// StartCluster starts a cluster and returns once it serves and is settled. It waits while too
// many other tests run clusters, so tests may call t.Parallel. A test or its subtests must not call
// it while one of its clusters is running: that can deadlock. Use StartAnotherCluster.
func StartCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	GetBinary(t)
	ReserveProcessors(t)
	return StartAnotherCluster(t, options)
}

// StartPriorityCluster is StartCluster ahead of the other waiting tests. It is for a test that takes minutes, and
// would prolong the whole run if it began last.
func StartPriorityCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	GetBinary(t)
	reserveProcessors(t, true)
	return StartAnotherCluster(t, options)
}

// StartAnotherCluster starts a further cluster for a test that has called StartCluster.
func StartAnotherCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := CreateCluster(t, options)
	c.StartAll()
	return c
}

// CreateCluster allocates a cluster's directory and ports, and starts nothing.
func CreateCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.MetaNodeCount = cmp.Or(options.MetaNodeCount, 3)
	options.DataNodeCount = cmp.Or(options.DataNodeCount, 6)
	options.GatewayCount = cmp.Or(options.GatewayCount, 2)
	options.ReplicaCount = cmp.Or(options.ReplicaCount, 3)
	options.PartitionCount = cmp.Or(options.PartitionCount, 256)
	options.RepairDelay = cmp.Or(options.RepairDelay, 10*time.Minute)
	options.GCGrace = cmp.Or(options.GCGrace, 15*time.Minute)
	options.BasePort = ReservePorts(t)
	c := &Cluster{
		t: t, Dev: &devcluster.Cluster{Directory: t.TempDir(), Executable: GetBinary(t), KillWithParent: true},
	}
	_, err := c.Dev.Create(options)
	require.NoError(t, err)
	t.Cleanup(c.cleanUp)
	return c
}

func (c *Cluster) cleanUp() {
	c.KillAll()
	crashPattern := regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){0,80}`)
	for _, node := range c.GetLayout().Nodes {
		if crash := crashPattern.FindString(c.ReadLog(node.Name)); crash != "" {
			c.t.Errorf("%s crashed:\n%s", node.Name, crash)
		}
	}
	if c.t.Failed() {
		for _, path := range []string{"/proc/loadavg", "/proc/pressure/cpu", "/proc/pressure/io"} {
			content, _ := os.ReadFile(path) // A kernel may lack the last two.
			c.t.Logf("%s: %q", path, content)
		}
		for _, node := range c.GetLayout().Nodes {
			c.t.Logf("end of the log of %s:\n%s", node.Name, c.Dev.ReadLogTail(node.Name, failureLogLineCount))
		}
	}
}

// ReadLog returns everything that the node's processes have logged.
func (c *Cluster) ReadLog(name string) string {
	content, _ := os.ReadFile(c.Dev.GetLogPath(name)) // A node that never started has no log.
	return string(content)
}

// GetLayout returns the nodes, their addresses and the access key.
func (c *Cluster) GetLayout() *devcluster.Layout {
	c.t.Helper()
	layout, err := c.Dev.ReadLayout()
	require.NoError(c.t, err)
	return layout
}

// GetNode returns the named node's addresses and PID.
func (c *Cluster) GetNode(name string) devcluster.Node {
	c.t.Helper()
	node, err := c.GetLayout().FindNode(name)
	require.NoError(c.t, err)
	return *node
}

// ListNames returns the names of the nodes that have any of the roles, running or not.
func (c *Cluster) ListNames(roles ...devcluster.Role) []string {
	var names []string
	for _, role := range roles {
		for _, node := range c.GetLayout().ListNodes(role) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *Cluster) signalNodes(signal syscall.Signal, names []string) {
	c.t.Helper()
	var nodes []devcluster.Node
	for _, name := range names {
		nodes = append(nodes, c.GetNode(name))
	}
	for _, node := range nodes {
		require.NoError(c.t, c.Dev.SignalNode(node, signal))
	}
}

// WaitForExit returns once the nodes' processes have exited.
func (c *Cluster) WaitForExit(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Dev.WaitForExit(context.Background(), Timeout, names...))
}

// Kill sends SIGKILL to all the nodes, and then waits for them to exit.
func (c *Cluster) Kill(names ...string) {
	c.t.Helper()
	c.signalNodes(syscall.SIGKILL, names)
	c.WaitForExit(names...)
}

// KillAll kills every node at once.
func (c *Cluster) KillAll() {
	c.t.Helper()
	c.Kill(c.ListNames(RoleMeta, RoleData, RoleGateway)...)
}

// Terminate sends SIGTERM, and waits for the nodes to drain and exit.
func (c *Cluster) Terminate(names ...string) {
	c.t.Helper()
	c.signalNodes(syscall.SIGTERM, names)
	c.WaitForExit(names...)
}

// Pause sends SIGSTOP, and returns once no thread of the nodes can run. Delivery takes milliseconds under load.
func (c *Cluster) Pause(names ...string) {
	c.t.Helper()
	c.signalNodes(syscall.SIGSTOP, names)
	for _, name := range names {
		pid := c.GetNode(name).PID
		require.Eventually(c.t, func() bool { return !hasRunnableThread(pid) }, time.Minute, time.Millisecond)
	}
}

// hasRunnableThread reports whether a thread of the process is running, or sleeping in a system call.
func hasRunnableThread(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		status, _ := os.ReadFile(path) // A thread that has ended has no status.
		return regexp.MustCompile(`State:\t[RSD]`).Match(status)
	})
}

// Resume sends SIGCONT.
func (c *Cluster) Resume(names ...string) {
	c.t.Helper()
	c.signalNodes(syscall.SIGCONT, names)
}

// Start starts stopped nodes on whatever their directories hold. It does not wait for readiness.
func (c *Cluster) Start(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Dev.StartNodes(c.t.Context(), names...))
}

// StartAfterShellCommand is Start, but each process first runs command in a shell, which can change
// its limits or its standard streams.
func (c *Cluster) StartAfterShellCommand(command string, names ...string) {
	c.t.Helper()
	wrapped := *c.Dev
	wrapped.Executable = filepath.Join(c.t.TempDir(), "start.sh")
	script := fmt.Sprintf("#!/bin/sh -e\n%s\nexec %s \"$@\"\n", command, shellescape.Quote(c.Dev.Executable))
	// A process that another test forked now would hold the script open, and its execution would get ETXTBSY.
	syscall.ForkLock.RLock()
	err := os.WriteFile(wrapped.Executable, []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(c.t, err)
	require.NoError(c.t, wrapped.StartNodes(c.t.Context(), names...))
}

// StartAll starts every stopped node, and waits until the gateways are ready.
func (c *Cluster) StartAll() {
	c.t.Helper()
	require.NoError(c.t, c.Dev.Start(c.t.Context()))
}

// WaitForReadiness returns once each node's /readyz answers 200.
func (c *Cluster) WaitForReadiness(names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, c.Dev.WaitForReadiness(c.t.Context(), c.GetNode(name)))
	}
}

// AddNodes starts count new nodes and returns their names. Data nodes have joined on return.
func (c *Cluster) AddNodes(role devcluster.Role, count int) []string {
	c.t.Helper()
	names, err := c.Dev.AddNodes(c.t.Context(), role, count)
	require.NoError(c.t, err)
	return names
}

// SetArguments sets the extra flags for the next start of a node, or of every node of a role.
func (c *Cluster) SetArguments(nameOrRole string, arguments ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
		if layout.Options.Arguments == nil {
			layout.Options.Arguments = map[string][]string{}
		}
		layout.Options.Arguments[nameOrRole] = arguments
		return nil
	}))
}
