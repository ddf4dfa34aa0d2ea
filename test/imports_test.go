package test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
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

// Every member must compute the same rows from the same log.
func TestReplicatedRulesHaveNoStorageEngineClockOrGoroutine(t *testing.T) {
	allowedImport := regexp.MustCompile(`^"(bytes|cmp|encoding/binary|errors|fmt|iter|maps|math|slices|strings|time|` +
		`photostore/internal/(base/codec|cluster/(change|indexcmd|indexquery|model|recoverylog|ring)|` +
		`meta/index/(rows|query)))"$`)
	clockOrRandomness := regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After.*|Tick|New.*)|model\.Draw.*)$`)
	for _, name := range []string{"apply", "rows", "query", "maintenance"} {
		paths, err := filepath.Glob(filepath.Join(harness.GetRepositoryRoot(), "internal/meta/index", name, "*.go"))
		require.NoError(t, err)
		paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
		require.NotEmpty(t, paths)
		for _, path := range paths {
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			for node := range ast.Preorder(file) {
				switch node := node.(type) {
				case *ast.ImportSpec:
					assert.Regexp(t, allowedImport, node.Path.Value, path)
				case *ast.SelectorExpr:
					assert.NotRegexp(t, clockOrRandomness, types.ExprString(node), path)
				case *ast.GoStmt:
					t.Errorf("%s starts a goroutine", path)
				}
			}
		}
	}
}
