package main

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestEveryCommandHasHelpAndAJSONFlag(t *testing.T) {
	parser, err := kong.New(&commandLine{}, listParserOptions(t.Context())...)
	require.NoError(t, err)
	commands := parser.Model.Leaves(false)
	require.NotEmpty(t, commands)
	for _, command := range commands {
		require.NotEmpty(t, command.Help, command.Path())
		for _, argument := range command.Positional {
			require.NotEmpty(t, argument.Help, "%s %s", command.Path(), argument.Name)
		}
		var flagNames []string
		for _, group := range command.AllFlags(false) {
			for _, flag := range group {
				require.NotEmpty(t, flag.Help, "%s --%s", command.Path(), flag.Name)
				flagNames = append(flagNames, flag.Name)
			}
		}
		require.Contains(t, flagNames, "json", command.Path())
	}
}
