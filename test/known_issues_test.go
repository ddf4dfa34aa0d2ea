package test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

var (
	knownBugTestPattern = regexp.MustCompile(`(?m)^func TestKnownBug(\w+)\(`)
	codeSpanPattern     = regexp.MustCompile("`(\\w+)`")
)

func TestKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	repository := os.DirFS(harness.GetRepositoryRoot())
	var testNames, listedNames []string
	for _, name := range listFiles(t, repository, "_test.go", "cmd", "internal", "test") {
		for _, match := range knownBugTestPattern.FindAllSubmatch(readFile(t, repository, name), -1) {
			testNames = append(testNames, string(match[1]))
		}
	}
	for line := range strings.Lines(string(readFile(t, repository, "docs/known-issues.md"))) {
		if cells := strings.Split(line, "|"); len(cells) > 2 {
			for _, match := range codeSpanPattern.FindAllStringSubmatch(cells[len(cells)-2], -1) {
				listedNames = append(listedNames, match[1])
			}
		}
	}
	require.ElementsMatch(t, testNames, listedNames, "A has the TestKnownBug tests, and B the rows of known-issues.md")
}
