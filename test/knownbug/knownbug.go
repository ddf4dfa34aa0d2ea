// Package knownbug marks the tests of the bugs that README.md lists as known issues.
package knownbug

import "testing"

// ExpectFailure ends a test whose check of the right behaviour returned violation.
// The test is skipped while the bug shows, and fails once it does not, so that the list stays true.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known bug did not show: make this a regular test, and remove it from README.md")
	}
	t.Skipf("expected failure: %v", violation)
}
