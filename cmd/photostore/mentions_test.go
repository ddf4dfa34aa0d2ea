package main

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// mentionPattern matches the arguments of a command line that starts a string, a code span or a line of an example.
var mentionPattern = regexp.MustCompile("(?m)(?:[\"`]|^ *(?:\\$ )?)photostore ([a-z][^\"`\n#|;&<>)]*)")

// nonCommandPattern matches the labels of derived keys, and the greeting of `photostore dev`.
var nonCommandPattern = regexp.MustCompile(`^\w+ key (ID )?\d$|^serves S3`)

// listMentions returns the arguments of each command line in text.
func listMentions(text string) (mentions []string) {
	for index, part := range strings.Split(text, "```") {
		for _, match := range mentionPattern.FindAllStringSubmatch(part, -1) {
			isCode := index%2 == 1 || strings.ContainsAny(match[0], "\"`")
			if isCode && !nonCommandPattern.MatchString(match[1]) {
				mentions = append(mentions, match[1])
			}
		}
	}
	return mentions
}

// findUnknownWord returns the first command or flag in words that node does not have, or "".
func findUnknownWord(node *kong.Node, words []string) string {
	for _, word := range words {
		flagName, isFlag := strings.CutPrefix(strings.Split(word, "=")[0], "--")
		childIndex := slices.IndexFunc(node.Children, func(child *kong.Node) bool { return child.Name == word })
		if isFlag && node.DefaultCmd != nil {
			node = node.DefaultCmd
		}
		hasName := func(flag *kong.Flag) bool { return flag.Name == flagName }
		switch {
		case childIndex >= 0:
			node = node.Children[childIndex]
		case isFlag && !slices.ContainsFunc(slices.Concat(node.AllFlags(false)...), hasName),
			!isFlag && len(node.Children) > 0:
			return word
		}
	}
	return ""
}

// The status and many errors name the next command in a string, which the compiler cannot check.
func TestMessagesAndTheManualNameOnlyExistingCommandsAndFlags(t *testing.T) {
	parser, err := kong.New(&commandLine{}, listParserOptions(t.Context())...)
	require.NoError(t, err)
	require.Equal(t, "--absent", findUnknownWord(parser.Model.Node, []string{"node", "retire", "--absent"}))
	repository, mentionCount := os.DirFS("../.."), 0
	for _, directory := range []string{"cmd", "deploy", "docs", "internal"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || strings.HasSuffix(path, "_test.go") {
				return err
			}
			content, err := fs.ReadFile(repository, path)
			for _, mention := range listMentions(string(content)) {
				mentionCount++
				assert.Empty(t, findUnknownWord(parser.Model.Node, strings.Fields(mention)), "%s: %s", path, mention)
			}
			return err
		}))
	}
	require.Greater(t, mentionCount, 100)
}
