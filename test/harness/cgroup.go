package harness

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"al.essio.dev/pkg/shellescape"
	"golang.org/x/sys/unix"
)

// LimitMemory moves a node into a child of the test's own cgroup, where the kernel kills it if it
// needs more than limitBytes. It only logs if the test may not create such a cgroup, and does nothing
// under the race detector, which multiplies the memory.
func (c *Cluster) LimitMemory(name string, limitBytes int64) {
	if hasRaceDetector() {
		return
	}
	processesPath, err := c.createCgroup(name, limitBytes)
	if err == nil {
		err = os.WriteFile(processesPath, []byte(strconv.Itoa(c.GetNode(name).PID)), 0)
	}
	if err != nil {
		c.t.Logf("%s runs without a cgroup: %v", name, err)
	}
}

// StartInCgroup starts a stopped node in a cgroup like that of LimitMemory. It skips the test where
// LimitMemory would set no limit.
func (c *Cluster) StartInCgroup(name string, limitBytes int64) {
	c.t.Helper()
	if hasRaceDetector() {
		c.t.Skip("the race detector multiplies the memory")
	}
	processesPath, err := c.createCgroup(name, limitBytes)
	if err != nil {
		c.t.Skipf("cannot create a memory cgroup: %v", err)
	}
	c.StartAfterShellCommand("echo $$ >"+shellescape.Quote(processesPath), name)
}

// createCgroup returns the path of the new cgroup's list of processes.
func (c *Cluster) createCgroup(name string, limitBytes int64) (processesPath string, err error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(c.Dev.Directory, &fileSystem); err != nil {
		return "", err
	}
	if fileSystem.Type == unix.TMPFS_MAGIC {
		return "", errors.New("TMPDIR is a tmpfs, so the node's files would count as its memory")
	}
	membership, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	var parent, limitFile string
	version1 := regexp.MustCompile(`(?m)^\d+:memory:(.*)$`).FindSubmatch(membership)
	version2 := regexp.MustCompile(`(?m)^0::(.*)$`).FindSubmatch(membership)
	switch {
	case version1 != nil:
		parent, limitFile = "/sys/fs/cgroup/memory"+string(version1[1]), "memory.limit_in_bytes"
	case version2 != nil:
		parent, limitFile = "/sys/fs/cgroup"+string(version2[1]), "memory.max"
	default:
		return "", errors.New("the test is in no memory cgroup")
	}
	directory, err := os.MkdirTemp(parent, "photostore-test-")
	if err != nil {
		return "", err
	}
	c.t.Cleanup(func() {
		c.Kill(name)
		// A process leaves its cgroup shortly after it has closed its files.
		WaitUntil(c.t, func() error { return os.Remove(directory) })
	})
	err = os.WriteFile(filepath.Join(directory, limitFile), []byte(strconv.FormatInt(limitBytes, 10)), 0)
	return filepath.Join(directory, "cgroup.procs"), err
}
