package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// readPackageRows returns the row of each package in the table of docs/architecture.md.
func readPackageRows(t *testing.T) map[string]int {
	document, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(), "docs", "architecture.md"))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(document), "## Packages")
	rows := map[string]int{}
	for index, cell := range regexp.MustCompile("(?m)^\\| `([^|]*)` \\|").FindAllStringSubmatch(section, -1) {
		for name := range strings.SplitSeq(cell[1], "`, `") {
			rows[name] = index
		}
	}
	return rows
}

// getTableName returns the name under which the table lists a package or its parent.
func getTableName(importPath string) string {
	if path, isInternal := strings.CutPrefix(importPath, "photostore/internal/"); isInternal {
		name, _, _ := strings.Cut(path, "/")
		return name
	}
	return strings.TrimPrefix(importPath, "photostore/")
}

func TestImportsPointDownward(t *testing.T) {
	rows := readPackageRows(t)
	command := harness.NewCommand(t, nil, "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./cmd/...", "./internal/...")
	command.Dir = harness.GetRepositoryRoot()
	for line := range strings.Lines(harness.RequireSuccess(t, command)) {
		paths := strings.Fields(line)
		importer := getTableName(paths[0])
		require.Contains(t, rows, importer, "docs/architecture.md lacks a package")
		for _, path := range paths[1:] {
			if imported := getTableName(path); strings.HasPrefix(path, "photostore/") && imported != importer {
				assert.Greater(t, rows[imported], rows[importer], "%s imports %s", paths[0], path)
			}
		}
	}
}
