package harness

import (
	"fmt"
	"os"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/require"
)

// RequirePeakMemory checks the highest resident size that a running node has had. It checks
// nothing under the race detector, which multiplies that size.
func (c *Cluster) RequirePeakMemory(name string, limitBytes int) {
	c.t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetNode(name).PID))
	require.NoError(c.t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)[1]))
	require.NoError(c.t, err)
	c.t.Logf("%s had at most %d MiB resident", name, kibibytes>>10)
	if !hasRaceDetector() {
		require.LessOrEqual(c.t, kibibytes<<10, limitBytes, "peak memory of %s", name)
	}
}
