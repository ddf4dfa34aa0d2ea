package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParsePastTime(t *testing.T) {
	now := time.Date(2027, 1, 8, 16, 0, 0, 0, time.FixedZone("EET", 2*60*60))
	for _, text := range []string{
		"90m", "-1h30m", "2027-01-08T12:30:00Z", "2027-01-08T12:30:00.000+00:00", "2027-01-08 14:30:00+0200",
		"2027-01-08 14:30",
	} {
		parsed, err := parsePastTime(text, now)
		require.NoError(t, err)
		require.Equal(t, 90*time.Minute, now.Sub(parsed), text)
	}
	for text, expected := range map[string]string{"2027-01-09": "future", "yesterday": "neither", "": "neither"} {
		_, err := parsePastTime(text, now)
		require.ErrorContains(t, err, expected)
	}
}
