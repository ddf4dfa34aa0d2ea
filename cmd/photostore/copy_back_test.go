package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/ops/salvage"
)

func FuzzObjectNameRoundTrip(f *testing.F) {
	for _, key := range []string{"a.jpg", "kesä/ö ", "line\r\nbreak", `"quoted"\`, "\xff"} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		names, err := parseObjectNames(formatObjectName("photos", key) + "\n")
		if key == "" {
			require.ErrorContains(t, err, "line 1")
			return
		}
		require.NoError(t, err)
		require.Equal(t, map[salvage.ObjectName]bool{{Bucket: "photos", Key: key}: true}, names)
	})
}
