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
