package gateway

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"photostore/internal/gateway/httpserver"
	"photostore/internal/gateway/requesttrace"
)

func TestUsageSeriesAreBoundedAndLoseNoRequest(t *testing.T) {
	usage := newUsageMetrics(nil)
	var counters *usageCounters
	for index := range 2 * (maxUsageSeries + 5) {
		counters = usage.getCounters(usageLabels{"key", fmt.Sprint("bucket-", index/2)}, counters)
		counters.recordExchange(httpserver.Summary{ReceivedSize: 1, SentSize: 10})
	}
	assert.Len(t, usage.counters, maxUsageSeries+1)
	for labels, requestCount := range map[usageLabels]float64{{"key", "bucket-0"}: 2, {otherUsage, otherUsage}: 10} {
		found := usage.getCounters(labels, nil)
		assert.Equal(t, requestCount, float64(found.values.Sum(usageRequests)))
		assert.Equal(t, requestCount, float64(found.values.Sum(usageReceivedBytes)))
		assert.Equal(t, 10*requestCount, float64(found.values.Sum(usageSentBytes)))
	}
}

func TestSlowRequestLogIsBoundedAndCountsWhatItOmits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		slowLog := newSlowRequestLog(slog.New(slog.NewTextHandler(&output, nil)))
		trace := &requesttrace.Trace{Subject: requesttrace.Subject{Key: "a\nb"}}
		trace.RecordDuration(requesttrace.Data, 700*time.Millisecond)
		trace.RecordDataNode("data-2", 600*time.Millisecond)
		trace.RecordDataNode("data-3", time.Millisecond)
		for range maxSlowLineBurst + 3 {
			slowLog.logRequest(trace, "key", httpserver.Summary{}, time.Second)
		}
		time.Sleep(time.Second)
		slowLog.logRequest(trace, "key", httpserver.Summary{}, time.Second)
		lines := strings.Split(strings.TrimSpace(output.String()), "\n")
		assert.Len(t, lines, maxSlowLineBurst+1)
		assert.Contains(t, lines[len(lines)-1], "data_ms=700 commit_ms=0 client_ms=0 data_node=data-2 "+
			"data_node_ms=600 access_key=key status=200 duration_ms=1000 omitted_lines=3")
	})
}

func TestLargeTransferMayTakeLongerBeforeItIsSlow(t *testing.T) {
	assert.True(t, isSlowRequest(slowRequestTime, httpserver.Summary{SentSize: 2 << 20}))
	assert.False(t, isSlowRequest(10*slowRequestTime, httpserver.Summary{ReceivedSize: 1 << 30}))
}
