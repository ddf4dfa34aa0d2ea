package datanode

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestWriteThatTheTransportRefusesIsCounted(t *testing.T) {
	// The transport serves 8,192 requests of one connection at a time.
	const putCount = 1<<13 + 1
	c, registry, data := newTestCluster(t), prometheus.NewRegistry(), []byte("content")
	c.config.Metrics = registry
	stall, _ := c.stallSegments(errorfs.OpFileSyncData)
	c.startNode("")
	resume, results := stall(), make(chan error, putCount)
	for range putCount {
		go func() {
			_, err := c.putBlob(c.newPutRequest(data), data)
			results <- err
		}()
	}
	err := <-results
	resume()
	require.ErrorContains(t, err, "unanswered requests")
	families, err := registry.Gather()
	require.NoError(t, err)
	var errorCount float64
	for _, family := range families {
		if family.GetName() == "photostore_data_request_errors_total" {
			errorCount = family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.Positive(t, errorCount)
}
