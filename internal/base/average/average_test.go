package average

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyFollowsSamplesAndDropsAnOutage(t *testing.T) {
	var latency Latency
	latency.AddSample(time.Millisecond)
	require.Equal(t, time.Millisecond, latency.Get())
	latency.AddSample(17 * time.Millisecond)
	require.Equal(t, 2*time.Millisecond, latency.Get())
	latency.AddSample(time.Minute)
	latency.AddSample(time.Millisecond)
	require.Equal(t, time.Millisecond, latency.Get())
}

func TestTimeWeightedAverageFollowsRareDiskReadsAndIgnoresOnePause(t *testing.T) {
	const hitLatency, diskLatency = 300 * time.Microsecond, 15 * time.Millisecond
	var latency Latency
	for range 100 {
		for range 9 {
			latency.AddTimeWeightedSample(hitLatency)
		}
		latency.AddTimeWeightedSample(diskLatency)
	}
	require.Greater(t, latency.Get(), diskLatency/2)
	latency.AddTimeWeightedSample(time.Minute)
	require.Less(t, latency.Get(), diskLatency)
}
