package harness

import (
	"os"
	"path/filepath"
	"testing"
)

// programsVariable selects the tests that need the programs of .ci/install-clients on PATH.
const programsVariable = "PHOTOSTORE_TEST_CLIENTS"

// SkipWithoutPrograms skips a test that needs the programs of .ci/install-clients, unless they were asked for.
func SkipWithoutPrograms(t testing.TB) {
	if os.Getenv(programsVariable) == "" {
		t.Skip("set " + programsVariable + "=1 to test with the programs that .ci/install-clients installs")
	}
}

// ListChromiumArguments returns the flags of a headless Chromium that resolves no name and keeps
// its profile under directory.
func ListChromiumArguments(directory string) []string {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir=" + filepath.Join(directory, "profile"),
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	return arguments
}
