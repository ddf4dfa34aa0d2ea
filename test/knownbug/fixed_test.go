package knownbug_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The directory fixed has the scenarios of fixed bugs whose fault no Go test injects into real processes.
func TestFixedScenarios(t *testing.T) {
	if os.Getenv(scenariosVariable) == "" {
		t.Skip("set " + scenariosVariable + "=1 to run the scenarios, whose needs test/README.md lists")
	}
	paths, err := filepath.Glob(filepath.Join("fixed", "*.py"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runScenario(t, path))
		})
	}
}
