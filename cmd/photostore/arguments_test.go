package main

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func parseArguments(t *testing.T, arguments ...string) (*commandLine, error) {
	t.Setenv("PHOTOSTORE_SECRET_FILE", "secret")
	t.Setenv("PHOTOSTORE_META", "meta-1:7000")
	parsed := new(commandLine)
	parser, err := kong.New(parsed, listParserOptions(t.Context())...)
	require.NoError(t, err)
	_, err = parser.Parse(arguments)
	return parsed, err
}

func TestEmptyOrRepeatedSelectionIsRefused(t *testing.T) {
	for _, test := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"restore", "archive", "--until=1h", "--only", "/"}, "names no bucket"},
		{[]string{"restore", "archive", "--until=1h", "--only", ""}, "names no bucket"},
		{[]string{"restore", "archive", "--until=1h", "--only=s3:///albums"}, "names no bucket"},
		{[]string{"restore", "archive", "--until=1h", "--only=a", "--only=b"}, "--only is given twice"},
		{[]string{"undo", "photos", "--to=1h", "--to=2h"}, "--to is given twice"},
		{[]string{"check-erased", "/users/1234/", "--before=1h"}, "names no bucket"},
		{[]string{"open", "--key", ""}, "--key is empty"},
		{[]string{"open", "--key=a", "--key=b"}, "--key is given twice"},
		{[]string{"inventory", "run", ""}, "is empty"},
		{[]string{"object", "locate", "photos", "key", "--version-id="}, "--version-id is empty"},
	} {
		_, err := parseArguments(t, test.arguments...)
		require.ErrorContains(t, err, test.expected, "%q", test.arguments)
	}
	for _, arguments := range [][]string{
		{"restore", "archive", "--until=1h", "--only=s3://photos/albums/", "--json", "--json"},
		{"key", "create", "--read=a", "--read=b"},
		{"gateway", "--domain=a", "--domain=", "--listen="},
	} {
		_, err := parseArguments(t, arguments...)
		require.NoError(t, err, "%q", arguments)
	}
}
