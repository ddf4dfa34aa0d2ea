package test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"

	"photostore/test/harness"
)

// pagePathPattern matches a page of the manual that a comment, a message or an alert names.
var pagePathPattern = regexp.MustCompile(`\bdocs/[a-z0-9-]+\.md(#[a-z0-9-]+)?`)

func readFile(t *testing.T, files fs.FS, name string) []byte {
	content, err := fs.ReadFile(files, name)
	require.NoError(t, err)
	return content
}

// listFiles returns the files below roots whose names end in suffix.
func listFiles(t *testing.T, files fs.FS, suffix string, roots ...string) (names []string) {
	for _, root := range roots {
		require.NoError(t, fs.WalkDir(files, root, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && strings.HasSuffix(name, suffix) {
				names = append(names, name)
			}
			return err
		}))
	}
	return names
}

// parsePage returns the link destinations and the heading anchors of a Markdown page.
func parsePage(source []byte) (destinations []string, anchors map[string]bool) {
	markdown := goldmark.New(
		goldmark.WithExtensions(extension.Table), goldmark.WithParserOptions(parser.WithAutoHeadingID()))
	anchors = map[string]bool{}
	document := markdown.Parser().Parse(text.NewReader(source))
	_ = ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			destinations = append(destinations, string(node.Destination))
		case *ast.Image:
			destinations = append(destinations, string(node.Destination))
		case *ast.Heading:
			id, _ := node.AttributeString("id")
			anchors[fmt.Sprintf("%s", id)] = true
		}
		return ast.WalkContinue, nil
	})
	return destinations, anchors
}

// checkLink returns an error if destination, relative to the file name, has no such file or heading.
func checkLink(files fs.FS, name, destination string) error {
	if strings.Contains(destination, "://") {
		return nil
	}
	target, anchor, _ := strings.Cut(destination, "#")
	if target != "" {
		name = path.Join(path.Dir(name), target)
	}
	if _, err := fs.Stat(files, name); err != nil || anchor == "" {
		return err
	}
	source, err := fs.ReadFile(files, name)
	if _, anchors := parsePage(source); err == nil && !anchors[anchor] {
		return fmt.Errorf("%s has no heading with the anchor %q", name, anchor)
	}
	return err
}

func TestCheckLinkFindsMissingFilesAndAnchors(t *testing.T) {
	files := fstest.MapFS{"docs/page.md": {Data: []byte("## The disk's `queue`\n```\n# comment\n```\n")}}
	assert.NoError(t, checkLink(files, "README.md", "docs/page.md#the-disks-queue"))
	assert.Error(t, checkLink(files, "docs/page.md", "#comment"))
	assert.Error(t, checkLink(files, "docs/page.md", "absent.md"))
}

func TestEveryLinkOfTheManualHasATarget(t *testing.T) {
	repository, linkCount := os.DirFS(harness.GetRepositoryRoot()), 0
	for _, name := range listFiles(t, repository, ".md", "README.md", "CHANGELOG.md", "docs", "examples") {
		destinations, _ := parsePage(readFile(t, repository, name))
		for _, destination := range destinations {
			if err := checkLink(repository, name, destination); err != nil {
				t.Errorf("%s links to %s: %v", name, destination, err)
			}
			linkCount++
		}
	}
	require.Greater(t, linkCount, 100)
}

func TestEveryPageThatTheCodeNamesExists(t *testing.T) {
	repository := os.DirFS(harness.GetRepositoryRoot())
	for _, name := range listFiles(t, repository, "", "cmd", "deploy", "internal", "scripts") {
		for _, destination := range pagePathPattern.FindAll(readFile(t, repository, name), -1) {
			if err := checkLink(repository, ".", string(destination)); err != nil {
				t.Errorf("%s names %s: %v", name, destination, err)
			}
		}
	}
}
