package main

import (
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestEmptyPathIsNeverTheWorkingDirectory(t *testing.T) {
	t.Setenv("PHOTOSTORE_META", "meta-1:7000")
	t.Setenv("PHOTOSTORE_SECRET_FILE", "secret")
	t.Setenv("PHOTOSTORE_LOG_DIR", "")
	t.Setenv("PHOTOSTORE_FLASH_DIR", "")
	parse := func(arguments ...string) (*commandLine, error) {
		parsed := &commandLine{}
		_, err := kong.Must(parsed, listParserOptions(t.Context())...).Parse(arguments)
		return parsed, err
	}
	parsed, err := parse("data", "--dir", "disk")
	require.NoError(t, err)
	require.Empty(t, parsed.Data.LogDir)
	require.Empty(t, parsed.Data.FlashDir)
	require.True(t, filepath.IsAbs(parsed.Data.Dir))
	for _, arguments := range [][]string{
		{"data", "--dir", ""}, {"status", "--secret-file", ""}, {"backup", ""},
		{"restore", ""}, {"restore", "--revert", ""},
	} {
		_, err := parse(arguments...)
		require.ErrorContains(t, err, "the path is empty", arguments)
	}
}
