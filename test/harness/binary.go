package harness

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var buildBinaryOnce = sync.OnceValues(buildBinary)

// GetBinary returns the path of the photostore binary, which it builds once in each test process.
// Under go test -race the binary has the race detector too.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinaryOnce()
	require.NoError(t, err)
	return path
}

// GetRepositoryRoot returns the directory of go.mod.
func GetRepositoryRoot() string { return findRepositoryRootOnce() }

// The working directory locates the module, because -trimpath leaves no source path in the binary.
var findRepositoryRootOnce = sync.OnceValue(func() string {
	path, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		panic(fmt.Errorf("go env GOMOD: %w", err))
	}
	return filepath.Dir(strings.TrimSpace(string(path)))
})

func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func buildBinary() (string, error) {
	root := GetRepositoryRoot()
	// go test caches a result until a file that the test looked at changes, so look at the sources.
	for _, directory := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, directory),
			func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	directory := filepath.Join(root, "bin", "test")
	if hasRaceDetector() {
		directory += "-race"
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	// Test processes share the binary: the first links it, and the others find it up to date.
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(directory, "photostore")
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprintf("-race=%t", hasRaceDetector()),
		"-o", path, "./cmd/photostore")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}
