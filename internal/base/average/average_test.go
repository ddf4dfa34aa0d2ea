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
