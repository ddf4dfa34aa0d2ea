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
		require.Equal(f, expected, parseAttemptNumber(value, "attempt="), value)
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if number := parseAttemptNumber(value, "attempt="); number != 0 {
			require.Contains(t, value, fmt.Sprint(number))
		}
	})
}

func TestOnlyAnSDKThatNumbersItsRetriesHasACorrectedDate(t *testing.T) {
	require.True(t, hasCorrectedDate("aws-sdk-js/3.900.0 ua/2.1", "attempt=1; max=3"))
	require.True(t, hasCorrectedDate("aws-sdk-go-v2/1.39.0 ua/2.1", "attempt=1; max=10"))
	require.False(t, hasCorrectedDate("aws-sdk-go-v2/1.39.0 ua/2.1", "attempt=1; max=1; ttl=20270101T000000Z"))
	require.False(t, hasCorrectedDate("rclone/v1.71.0", "attempt=1; max=10"))
	require.False(t, hasCorrectedDate("Boto3/1.40.0", "attempt=1"))
}

func TestOnlyTheIDOfAMirrorCountsAsReused(t *testing.T) {
	require.True(t, isReusedID("0123456789abcdef0123456789abcdef"))
	require.False(t, isReusedID("01234567-89ab-cdef-0123-456789abcdef"))
}
