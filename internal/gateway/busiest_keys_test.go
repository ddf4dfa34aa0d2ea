package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/internal/gateway/httpserver"
)

func TestBusiestKeysCoverAllBucketsAndOnlyRecentRequests(t *testing.T) {
	usage, window, now := newUsageMetrics(prometheus.NewRegistry()), usageWindow{}, time.Unix(0, 0)
	advanceTime := func() []statusapi.KeyTraffic {
		now = now.Add(2 * time.Second)
		return window.addSample(usage.takeSample(now))
	}
	require.Empty(t, advanceTime())
	for index := range 20 {
		for request := range index + 1 {
			usage.getCounters(usageLabels{fmt.Sprint("key-", index), fmt.Sprint("bucket-", request%2)}, nil).
				recordExchange(httpserver.Summary{ReceivedSize: 10, SentSize: 100})
		}
	}
	keys := advanceTime()
	require.Len(t, keys, maxBusiestKeyCount)
	require.Equal(t, statusapi.KeyTraffic{
		AccessKeyID: "key-19", RequestsPerSecond: 10, ReceivedBytesPerSecond: 100, SentBytesPerSecond: 1000,
	}, keys[0])
	require.Equal(t, "key-10", keys[maxBusiestKeyCount-1].AccessKeyID)
	for range trafficSampleCount {
		keys = advanceTime()
	}
	require.Empty(t, keys)
}
