package memberclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOffsetIsTheMedianOfWhatTheReadingsProve(t *testing.T) {
	var clock Clock
	members, now := []string{"a", "b", "c"}, time.Unix(1000, 0)
	measureMember := func(address string, offset, roundTrip time.Duration) time.Duration {
		clock.recordReading(members, address, now.Add(offset+roundTrip/4), now, now.Add(roundTrip))
		return clock.GetOffset()
	}
	require.Zero(t, measureMember("a", 0, time.Second), "a slow reply")
	require.Zero(t, measureMember("b", time.Hour, 0), "one wrong member of two")
	require.Zero(t, measureMember("c", 0, 0), "one wrong member of three")

	require.Zero(t, measureMember("a", -time.Millisecond/2, 0)+measureMember("c", -time.Millisecond/2, 0), "truncation")

	const expected = -3*time.Second + time.Millisecond
	measureMember("a", -3*time.Second, 0)
	require.Equal(t, expected, measureMember("c", -3*time.Second, 0), "a fast local clock")
	require.Equal(t, expected, measureMember("c", -3*time.Second, time.Second), "a slow reply")
	members = []string{"b"}
	require.Equal(t, time.Hour, measureMember("b", time.Hour, 0), "removed members")
}
