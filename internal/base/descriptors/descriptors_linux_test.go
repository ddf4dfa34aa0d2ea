package descriptors

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReserveTableGrowsTheTableToTheLimit(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	ReserveTable()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	match := regexp.MustCompile(`FDSize:\s+(\d+)`).FindSubmatch(status)
	require.NotNil(t, match)
	tableSize, err := strconv.ParseUint(string(match[1]), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, tableSize, min(limit.Cur, maxReservedCount))
}
