package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// allowedImports lists, for each directory of internal/, the other directories that it may import.
// The three roles and the tools never import each other.
var allowedImports = map[string][]string{
	"base":    {},
	"cluster": {"base"},
	"gateway": {"base", "cluster"},
	"meta":    {"base", "cluster"},
	"data":    {"base", "cluster"},
	"ops":     {"base", "cluster"},
}

// getLayer returns the directory of internal/ that contains the package.
func getLayer(importPath string) (layer string, isInternal bool) {
	path, isInternal := strings.CutPrefix(importPath, "photostore/internal/")
	layer, _, _ = strings.Cut(path, "/")
	return layer, isInternal
}

func TestRolesDoNotImportEachOther(t *testing.T) {
	command := harness.NewCommand(t, nil, "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./internal/...")
	command.Dir = harness.GetRepositoryRoot()
	for line := range strings.Lines(harness.RequireSuccess(t, command)) {
		paths := strings.Fields(line)
		importer, _ := getLayer(paths[0])
		require.Contains(t, allowedImports, importer)
		for _, path := range paths[1:] {
			imported, isInternal := getLayer(path)
			if isInternal && imported != importer {
				assert.True(t, slices.Contains(allowedImports[importer], imported), "%s imports %s", paths[0], path)
			}
		}
	}
}
