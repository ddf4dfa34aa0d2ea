// Package textfile reads the files that operators write or paste, so that all of them have the same rules for a byte
// order mark, line endings, whitespace and comments.
package textfile

import (
	"io"
	"os"
	"strings"
	"unicode"

	textencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var lineEndingReplacer = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// NewReader returns the text of reader in UTF-8, without a byte order mark.
func NewReader(reader io.Reader) io.Reader {
	return transform.NewReader(reader, textencoding.BOMOverride(transform.Nop))
}

// Read returns the text of NewReader, with a line feed for each line ending.
func Read(reader io.Reader) (string, error) {
	content, err := io.ReadAll(NewReader(reader))
	return lineEndingReplacer.Replace(string(content)), err
}

// ReadFile is Read for the file at path.
func ReadFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return Read(file)
}

// TrimValue removes the whitespace and the invisible characters around a pasted value.
func TrimValue(value string) string {
	return strings.TrimFunc(value, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

// Value is one line of a file, after TrimValue.
type Value struct {
	LineNumber int
	Text       string
}

// ListValues returns the lines of text that are neither empty nor a comment, which starts with #.
// It does not suit object keys, which may begin with # or a space.
func ListValues(text string) (values []Value) {
	for index, line := range strings.Split(text, "\n") {
		if line = TrimValue(line); line != "" && line[0] != '#' {
			values = append(values, Value{LineNumber: index + 1, Text: line})
		}
	}
	return values
}
