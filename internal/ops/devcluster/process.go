package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"photostore/internal/base/wait"
)

const (
	pollInterval = 20 * time.Millisecond
	// exitTimeout is how long a process may take to exit after SIGKILL.
	exitTimeout = 5 * time.Second
	// stopTimeout is how long the nodes of one role may drain after SIGTERM.
	stopTimeout = 10 * time.Second
)

// IsRunning reports whether the named node has a process, paused or not. Each process inherits an
// exclusive lock on a file, which the kernel releases when it exits. Unlike a check of the PID,
// this is right for a zombie, after a reboot, and after the PID has been reused.
func (c *Cluster) IsRunning(name string) bool {
	lock, err := os.Open(c.getPath(lockDirectory, name))
	if err != nil {
		return false
	}
	defer lock.Close()
	return errors.Is(syscall.Flock(int(lock.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// SignalNode sends signal to the node's process, if it has one.
func (c *Cluster) SignalNode(node Node, signal syscall.Signal) error {
	if node.PID == 0 || !c.IsRunning(node.Name) {
		return nil
	}
	if err := syscall.Kill(node.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal %s (PID %d): %w", node.Name, node.PID, err)
	}
	return nil
}

// WaitForExit returns once none of the named nodes has a process.
func (c *Cluster) WaitForExit(ctx context.Context, timeout time.Duration, names ...string) error {
	return waitUntil(ctx, timeout, func() (bool, error) {
		for len(names) > 0 && !c.IsRunning(names[0]) {
			names = names[1:]
		}
		if len(names) > 0 {
			return false, fmt.Errorf("%s is running", names[0])
		}
		return true, nil
	})
}

// waitUntil calls check until it is done, and returns its last error. The error of a call that is
// not done says why.
func waitUntil(ctx context.Context, timeout time.Duration, check func() (isDone bool, err error)) error {
	for deadline := time.Now().Add(timeout); ; {
		isDone, err := check()
		if isDone {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", timeout, err)
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// GetFlashDirectory returns the directory of a data node's flash cache.
func (c *Cluster) GetFlashDirectory(name string) string { return c.getPath("flash/" + name) }

// GetSSDDirectory returns the --log-dir of a data node.
func (c *Cluster) GetSSDDirectory(name string) string { return c.getPath("ssd/" + name) }

// clearSSDDirectory empties the --log-dir of a node whose disk is new, which would refuse the files of the former one.
func (c *Cluster) clearSSDDirectory(name string) error {
	if _, err := os.Stat(filepath.Join(c.GetNodeDirectory(name), "identity")); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	entries, err := os.ReadDir(c.GetSSDDirectory(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(c.GetSSDDirectory(name), entry.Name())))
	}
	return err
}

func (c *Cluster) listArguments(layout *Layout, node *Node) []string {
	arguments := []string{
		string(node.Role), "--name", node.Name, "--listen", node.Address,
		"--monitor-listen", node.MonitorAddress, "--secret-file", c.GetSecretPath(),
	}
	if node.Role != RoleGateway {
		arguments = append(arguments, "--dir", c.GetNodeDirectory(node.Name))
	}
	if node.Role != RoleMeta {
		arguments = append(arguments, "--meta", strings.Join(layout.ListAddresses(RoleMeta, ""), ","))
	}
	if node.Role == RoleData {
		arguments = append(arguments, "--host", node.Name, "--rack="+node.Rack)
	}
	if node.Zone != "" {
		arguments = append(arguments, "--zone", node.Zone)
	}
	if node.Role == RoleData && layout.Options.FlashBytes > 0 {
		arguments = append(arguments,
			"--flash-dir", c.GetFlashDirectory(node.Name), "--flash-size", fmt.Sprint(layout.Options.FlashBytes))
	}
	if node.Role == RoleData && layout.Options.LogBytes > 0 {
		arguments = append(arguments,
			"--log-dir", c.GetSSDDirectory(node.Name), "--log-size", fmt.Sprint(layout.Options.LogBytes))
	}
	if node.Role == RoleGateway {
		// No load balancer needs time to notice the drain.
		arguments = append(arguments, "--drain-delay", "0s", "--domain", "localhost")
	}
	if node.TLSAddress != "" {
		arguments = append(arguments, "--tls-listen", node.TLSAddress,
			"--tls-certificate", c.GetCertificatePath(), "--tls-key", c.GetTLSKeyPath())
	}
	return slices.Concat(arguments, layout.Options.Arguments[string(node.Role)], layout.Options.Arguments[node.Name])
}

// startProcess starts a node that is not running. The caller holds the layout's lock.
func (c *Cluster) startProcess(layout *Layout, node *Node) error {
	directories := []string{c.GetNodeDirectory(node.Name), c.getPath(logDirectory), c.getPath(lockDirectory)}
	for _, directory := range directories {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	if err := c.clearSSDDirectory(node.Name); err != nil {
		return err
	}
	log, err := os.OpenFile(c.GetLogPath(node.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	lock, err := os.Create(c.getPath(lockDirectory, node.Name))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}

	command := exec.Command(c.Executable, c.listArguments(layout, node)...)
	// The last value of a name counts, so the caller's environment overrides this one.
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(layout.getProcessorLimit(node.Role))}, os.Environ()...)
	command.Env = append(command.Env, layout.formatClusterVariable())
	if node.Role == RoleMeta { // The previous release ignores these variables, and would refuse the flags.
		command.Env = append(command.Env, "PHOTOSTORE_HOST="+node.Name, "PHOTOSTORE_RACK="+node.Rack)
	}
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, []*os.File{lock}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.KillWithParent {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	node.PID, layout.IsStopped = command.Process.Pid, false
	go func() { _ = command.Wait() }() // This reaps the process; its log says why it ended.
	return nil
}

// stopProcesses drains the nodes, and kills those that exceed stopTimeout.
func (c *Cluster) stopProcesses(ctx context.Context, nodes []Node) error {
	var names []string
	var err error
	for _, node := range nodes {
		names = append(names, node.Name)
		err = errors.Join(err, c.SignalNode(node, syscall.SIGTERM), c.SignalNode(node, syscall.SIGCONT))
	}
	if c.WaitForExit(ctx, stopTimeout, names...) == nil {
		return err
	}
	for _, node := range nodes {
		err = errors.Join(err, c.SignalNode(node, syscall.SIGKILL))
	}
	return errors.Join(err, c.WaitForExit(context.WithoutCancel(ctx), exitTimeout, names...))
}

// ReadLogTail returns the last lineCount lines of the named node's log.
func (c *Cluster) ReadLogTail(name string, lineCount int) string {
	content, err := os.ReadFile(c.GetLogPath(name))
	if err != nil {
		return err.Error()
	}
	lines := slices.Collect(strings.Lines(string(content)))
	// A gateway's request log, in JSON, would displace its messages.
	lines = slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(line, `"duration_ms":`) })
	return strings.Join(lines[max(len(lines)-lineCount, 0):], "")
}
