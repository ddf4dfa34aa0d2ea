package clustertime

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

func TestWritesOfASlowGatewayAfterASuspensionAreDisputedUntilReported(t *testing.T) {
	for _, hasPoll := range []bool{false, true} {
		l := newLeader(t)
		stampSlowWrite := func() time.Time {
			l.passTime(time.Second)
			readings := l.takeReadings()
			if readings.Client = l.now.Add(-year); !hasPoll {
				readings.Members = Bounds{}
			}
			_, err := l.StampBatch(readings)
			require.NoError(t, err)
			return readings.Client
		}
		_, err := l.stamp(l.now)
		require.NoError(t, err)
		require.Zero(t, l.GetDispute())

		l.now = l.now.Add(year)
		first, second := stampSlowWrite(), stampSlowWrite()
		reported := l.GetDispute()
		require.Equal(t, Dispute{first, second}, reported)
		third := stampSlowWrite()
		l.EndDispute(reported)
		require.Equal(t, Dispute{second, third}, l.GetDispute())
		l.EndDispute(l.GetDispute())
		require.Zero(t, l.GetDispute())
	}
}

func TestKnownBugElectionLosesTheDisputeOfASuspension(t *testing.T) {
	l := newLeader(t)
	slowTime := l.now
	l.now = l.now.Add(year)
	_, err := l.stamp(slowTime)
	require.NoError(t, err)
	require.NotZero(t, l.GetDispute())
	l.restartAfter(0)
	if _, err = l.stampMaintenance(); err == nil && l.GetDispute().First.IsZero() {
		err = errors.New("the next leader does not report the write that is dated a year early")
	}
	knownbug.ExpectFailure(t, err)
}
