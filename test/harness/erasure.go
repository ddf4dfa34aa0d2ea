package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/deletionproof"
)

// CheckErased returns KIND:NAME for each holder that check-erased reports, or why it could not be completed.
func (c *Cluster) CheckErased(before time.Time, arguments ...string) (holders []string, err error) {
	arguments = append([]string{"check-erased", "--json", "--before", before.Format(time.RFC3339Nano)}, arguments...)
	result, report := c.TryRun(arguments...), deletionproof.Report{}
	if result.ExitCode == 2 {
		return nil, fmt.Errorf("check-erased was incomplete: %s", result.Stderr)
	}
	require.NoError(c.t, json.Unmarshal([]byte(result.Stdout), &report), "%+v", result)
	require.Equal(c.t, report.IsErased, result.ExitCode == 0)
	for _, holder := range report.Holders {
		holders = append(holders, fmt.Sprint(holder.Kind, ":", holder.Name))
	}
	return holders, nil
}

// ListErasureHolders is CheckErased for a cluster whose index answers.
func (c *Cluster) ListErasureHolders(before time.Time, arguments ...string) []string {
	holders, err := c.CheckErased(before, arguments...)
	require.NoError(c.t, err)
	return holders
}

// ListFilesContaining skips the files that a process removes during the search.
func ListFilesContaining(t testing.TB, text string, directories ...string) (paths []string) {
	for _, directory := range directories {
		require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
			return nil
		}))
	}
	return paths
}
