package s3

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseAttemptNumber(f *testing.F) {
	for value, expected := range map[string]uint16{
		"attempt=1": 1, "attempt=3; max=5": 3, "ttl=20270101T000000Z; attempt=2; max=5": 2,
		"": 0, "max=5": 0, "attempt=": 0, "attempt=-1": 0, "attempt=65536": 0,
	} {
		require.Equal(f, expected, parseAttemptNumber(value), value)
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if number := parseAttemptNumber(value); number != 0 {
			require.Contains(t, value, fmt.Sprint(number))
		}
	})
}
