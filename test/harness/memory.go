package harness

import (
	"fmt"
	"os"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/require"
)

// ReadPeakMemory returns the highest resident size that a running node has had, in bytes.
func (c *Cluster) ReadPeakMemory(name string) int {
	c.t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetNode(name).PID))
	require.NoError(c.t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)[1]))
	require.NoError(c.t, err)
	return kibibytes << 10
}

// RequirePeakMemory checks ReadPeakMemory, except under the race detector, which multiplies it.
func (c *Cluster) RequirePeakMemory(name string, limitBytes int) {
	c.t.Helper()
	peakBytes := c.ReadPeakMemory(name)
	c.t.Logf("%s had at most %d MiB resident", name, peakBytes>>20)
	if !hasRaceDetector() {
		require.LessOrEqual(c.t, peakBytes, limitBytes, "peak memory of %s", name)
	}
}
