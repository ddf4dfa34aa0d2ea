package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The size 0 removes a quota or a limit, so a forgotten unit must not give it.
func TestSizeBelowOneByteIsRefused(t *testing.T) {
	var size byteSize
	require.NoError(t, size.UnmarshalText([]byte("0.5KiB")))
	require.EqualValues(t, 512, size)
	require.NoError(t, size.UnmarshalText([]byte("0.0 GB")))
	require.Zero(t, size)
	require.ErrorContains(t, size.UnmarshalText([]byte("0.5")), "is not a size")
}
