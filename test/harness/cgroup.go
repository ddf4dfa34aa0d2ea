package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/assert"
)

// LimitMemory moves a node into a child of the test's own cgroup, where the kernel kills it if it
// needs more than limitBytes. It only logs if the test may not create such a cgroup, and does nothing
// under the race detector, which multiplies the memory.
func (c *Cluster) LimitMemory(name string, limitBytes int64) {
	if hasRaceDetector() {
		return
	}
	err := c.moveToCgroup(name, limitBytes)
	if err != nil {
		c.t.Logf("%s runs without a cgroup: %v", name, err)
	}
}

func (c *Cluster) moveToCgroup(name string, limitBytes int64) error {
	membership, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return err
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
		return errors.New("the test is in no memory cgroup")
	}
	pid := []byte(strconv.Itoa(c.GetNode(name).PID))
	directory := filepath.Join(parent, fmt.Sprintf("photostore-test-%s", pid))
	err = os.Mkdir(directory, 0o755)
	if err != nil {
		return err
	}
	c.t.Cleanup(func() {
		_ = os.WriteFile(filepath.Join(parent, "cgroup.procs"), pid, 0) // The node may have exited.
		assert.NoError(c.t, os.Remove(directory))
	})
	err = os.WriteFile(filepath.Join(directory, limitFile), []byte(strconv.FormatInt(limitBytes, 10)), 0)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "cgroup.procs"), pid, 0)
}
