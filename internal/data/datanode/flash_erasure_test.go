package datanode

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedFlashListIsReportedOnceAndRewritten(t *testing.T) {
	for _, content := range []string{"", `["/fla`, "\x00\x00\x00", "{}", "[5]"} {
		config := Config{Directory: t.TempDir()}
		config.Flash.Directory = t.TempDir()
		flash := newFormerFlash(&config)
		require.NoError(t, os.WriteFile(flash.listPath, []byte(content), 0o600))
		require.ErrorContains(t, flash.waitUntilErased(t.Context()), flash.listPath, "%q", content)
		require.NoError(t, flash.waitUntilErased(t.Context()), "%q", content)
	}
}
