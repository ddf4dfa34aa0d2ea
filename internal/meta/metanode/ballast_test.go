package metanode

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSparseBallastIsAllocatedAgain(t *testing.T) {
	directory := t.TempDir()
	b := &ballast{nodeDirectory: directory, path: filepath.Join(directory, ballastName)}
	require.NoError(t, os.WriteFile(b.path, nil, 0o600))
	require.NoError(t, os.Truncate(b.path, 2*ballastUnitBytes))
	require.NoError(t, b.allocateSpace())
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(b.path, &status))
	require.GreaterOrEqual(t, status.Blocks*512, int64(ballastUnitBytes))
}
