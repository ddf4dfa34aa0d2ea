package main

import (
	"strings"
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

func TestSizeWithACommaIsRefused(t *testing.T) {
	for _, text := range []string{"1,5GiB", "1,500GiB"} {
		require.ErrorContains(t, new(byteSize).UnmarshalText([]byte(text)), "is not a size")
	}
}

func TestAddressesAreTrimmedAndChecked(t *testing.T) {
	parsed, err := parseArguments(t, "status", "--meta", "a:1, [::1]:2,\r", "--meta", "10.0.0.1:3")
	require.NoError(t, err)
	require.EqualValues(t, []string{"a:1", "[::1]:2", "10.0.0.1:3"}, parsed.Status.Meta)
	for _, text := range []string{"a:1 b:2", "a:1;b:2", "a:1,b", "a:1,http://b:2", `a:1,"b:2"`, "a:1,b:70000"} {
		_, err := parseArguments(t, "status", "--meta", text)
		require.ErrorContains(t, err, "expected HOST:PORT", text)
	}
}

func FuzzParseAddresses(f *testing.F) {
	f.Add("a:1, [::1]:2")
	f.Fuzz(func(t *testing.T, text string) {
		if addresses, err := parseAddresses(text); err == nil {
			again, err := parseAddresses(strings.Join(addresses, ","))
			require.NoError(t, err)
			require.Equal(t, addresses, again)
		}
	})
}
