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
		sentAt, receivedAt := localTime{wall: now}, localTime{wall: now.Add(roundTrip), uptime: roundTrip}
		clock.recordReading(members, address, now.Add(offset+roundTrip/4), sentAt, receivedAt)
		return clock.convertTime(sentAt).Sub(now)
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

// The local clock is stepped between two uploads, and no reading lies between them.
func TestTimeIgnoresALocalClockJump(t *testing.T) {
	const elapsed = measurementInterval / 2
	var clock Clock
	first := localTime{wall: time.Unix(1000, 0), uptime: time.Minute}
	clock.recordReading([]string{"a"}, "a", first.wall, first, first)
	for _, step := range []time.Duration{-3 * time.Second, 3 * time.Second} {
		second := localTime{wall: first.wall.Add(elapsed + step), uptime: first.uptime + elapsed}
		require.Equal(t, elapsed, clock.convertTime(second).Sub(clock.convertTime(first)))
	}
}
