package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
