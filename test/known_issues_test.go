package test

import (
	"os"
	"path"
	"regexp"
	"slices"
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
	// The list names the subtests of TestKnownBugScenarios.
	testNames = slices.DeleteFunc(testNames, func(name string) bool { return name == "Scenarios" })
	for _, name := range listFiles(t, repository, ".py", "test/knownbug/scenarios") {
		testNames = append(testNames, strings.TrimSuffix(path.Base(name), ".py"))
	}

	_, section, _ := strings.Cut(string(readFile(t, repository, "README.md")), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for line := range strings.Lines(section) {
		if cells := strings.Split(line, "|"); len(cells) > 2 {
			for _, match := range codeSpanPattern.FindAllStringSubmatch(cells[len(cells)-2], -1) {
				listedNames = append(listedNames, match[1])
			}
		}
	}
	require.ElementsMatch(t, testNames, listedNames, "A has the expected failures, and B the known issues of README.md")
}
