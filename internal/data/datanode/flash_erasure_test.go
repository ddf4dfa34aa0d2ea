package datanode

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedFlashListIsReportedUntilItsCopyIsRemoved(t *testing.T) {
	for _, content := range []string{"", `["/fla`, "\x00\x00\x00", "{}", "[5]"} {
		config := Config{Directory: t.TempDir()}
		config.Flash.Directory = t.TempDir()
		flash := newFormerFlash(&config)
		require.NoError(t, os.WriteFile(flash.listPath, []byte(content), 0o600))
		require.ErrorContains(t, flash.waitUntilErased(t.Context()), flash.listPath, "%q", content)
		require.ErrorContains(t, flash.waitUntilErased(t.Context()), flash.listPath+damagedListSuffix, "%q", content)
		require.NoError(t, os.Remove(flash.listPath+damagedListSuffix))
		require.NoError(t, flash.waitUntilErased(t.Context()), "%q", content)
	}
}

func TestFlashIsUnusedIfItsDirectoryCannotBeRecorded(t *testing.T) {
	config := Config{Directory: filepath.Join(t.TempDir(), "missing")}
	config.Flash.Directory = t.TempDir()
	n := &node{logger: slog.New(slog.DiscardHandler)}
	defer n.startFlash(&config)()
	require.Nil(t, n.flash)
	require.Contains(t, n.describeFlash().Error, "cannot record --flash-dir")
	require.NoError(t, os.Mkdir(config.Directory, 0o700))
	require.ErrorContains(t, n.formerFlash.waitUntilErased(t.Context()), "restart the node")
}

func TestNoFlippedBitHidesAListedFlashDirectory(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	flash := newFormerFlash(&config)
	require.NoError(t, os.WriteFile(flash.listPath, []byte(`["/flash"]`), 0o600))
	listed, err := flash.recordCurrentDirectory()
	require.NoError(t, err)
	require.Equal(t, []string{"/flash"}, listed, "a list without a checksum is valid")
	content, err := os.ReadFile(flash.listPath)
	require.NoError(t, err)
	for index := range content {
		flash = newFormerFlash(&Config{Directory: t.TempDir()})
		content[index] ^= 1
		require.NoError(t, os.WriteFile(flash.listPath, content, 0o600))
		listed, err = flash.recordCurrentDirectory()
		require.NoError(t, err)
		if json.Valid(content) || flash.checkDamagedList() == nil {
			require.Contains(t, listed, "/flash", "%s", content)
		}
		content[index] ^= 1
	}
}
