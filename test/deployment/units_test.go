package deployment

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// Without that section, `systemctl enable --now` starts a unit once, and not after a reboot.
func TestEveryUnitCanBeEnabled(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(harness.GetRepositoryRoot(), "deploy", "systemd", "*.service"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		target, timerPath := "multi-user.target", strings.TrimSuffix(path, ".service")+".timer"
		if _, err := os.Stat(timerPath); err == nil {
			target, path = "timers.target", timerPath
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(content), "\n[Install]\nWantedBy="+target+"\n", path)
	}
}
