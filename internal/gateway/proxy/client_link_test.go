package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzParseClientLink(f *testing.F) {
	for value, expected := range map[string]ClientLink{
		"3.200s 80000us": {3200 * time.Millisecond, 80 * time.Millisecond},
		"99999h 1h":      {maxIdleTime, maxRoundTrip},
		"3.200s us":      {},
		"-1ms 5us":       {},
		"":               {},
	} {
		require.Equal(f, expected, ParseClientLink(value), value)
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		link := ParseClientLink(value)
		require.True(t, link.IdleTime >= 0 && link.IdleTime <= maxIdleTime)
		require.True(t, link.RoundTrip >= 0 && link.RoundTrip <= maxRoundTrip)
	})
}
