// Package plantedbugs shows that the checks of reads, commits, blob writes and the recovery log can fail.
// It compiles each bug into a test through a build overlay, and so never changes the source tree.
//
//	go test ./test/plantedbugs -timeout 0 -v -plant
package plantedbugs

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

var isPlanting = flag.Bool("plant", false, "build and run the check of each bug, which takes some minutes")

// bug replaces original, which occurs once in the file at path, by replacement.
type bug struct {
	name, path, original, replacement string
	check                             check
}

// check is a test that a bug must fail.
type check struct {
	// arguments are those of go test.
	arguments []string
	// failure matches one line of the output for each failure that is due to the bug.
	failure string
}

func applyBug(t *testing.T, planted bug) (path, source string) {
	path = filepath.Join(harness.GetRepositoryRoot(), "internal", planted.path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(content), planted.original),
		"%s has changed, so this package needs another way to plant %q", planted.path, planted.name)
	return path, strings.Replace(string(content), planted.original, planted.replacement, 1)
}

func writeOverlay(t *testing.T, path, source string) (overlayPath string) {
	directory := t.TempDir()
	sourcePath, overlayPath := filepath.Join(directory, "source.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: sourcePath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(sourcePath, []byte(source), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func TestEachBugMatchesTheSource(t *testing.T) {
	for _, planted := range slices.Concat(bugs, recoveryLogBugs, placementBugs, stripeBugs) {
		t.Run(planted.name, func(t *testing.T) { applyBug(t, planted) })
	}
}

func TestEachBugFailsItsCheck(t *testing.T) {
	if !*isPlanting {
		t.Skip("needs the flag -plant")
	}
	for _, planted := range slices.Concat(bugs, recoveryLogBugs, placementBugs, stripeBugs) {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			path, source := applyBug(t, planted)
			arguments := append([]string{"test", "-vet=off", "-count=1", "-overlay", writeOverlay(t, path, source)},
				planted.check.arguments...)
			command := exec.CommandContext(t.Context(), "go", arguments...)
			command.Dir = harness.GetRepositoryRoot()
			output, err := command.CombinedOutput()
			failures := regexp.MustCompile(planted.check.failure+".*").FindAllString(string(output), -1)
			require.NotEmpty(t, failures, "no line matches %q; go test returned %v:\n%s",
				planted.check.failure, err, output)
			require.Error(t, err)
			t.Logf("%d failures of %v, such as: %s", len(failures), planted.check.arguments, failures[0])
		})
	}
}
