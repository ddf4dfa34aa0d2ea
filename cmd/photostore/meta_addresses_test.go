package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDataNodeSkipsMetaAddressThatDoesNotResolve(t *testing.T) {
	var command dataCommand
	// A name with an empty label fails without a DNS query.
	command.Meta = []string{"absent..invalid:7000", "127.0.0.1:7000"}
	require.NoError(t, command.completeAddresses())
	require.Equal(t, "127.0.0.1:0", command.Listen)
}

func TestResolutionRefusesNodesOfAnotherGroup(t *testing.T) {
	rows := []memberHistory{
		{Name: "meta-1", Address: "a:1", State: "fenced", group: 1},
		{Name: "meta-2", Address: "a:2", State: "empty"},
		{Name: "other", Address: "b:1", State: "up", group: 2},
	}
	_, _, err := planResolution(rows[:2], "meta-1")
	require.NoError(t, err)
	_, _, err = planResolution(rows, "meta-1")
	require.ErrorContains(t, err, "two metadata groups")
}
