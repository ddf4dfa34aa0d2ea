package telemetry

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNamesNeedATokenBeyondLoopback(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		server, err := Start(address, false, func() []string { return []string{"new", "old"} })
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, server.Close()) })
		counters := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "requests"}, []string{"access_key", "bucket"})
		server.Registry.MustRegister(counters)
		counters.WithLabelValues("KEY", "photos").Inc()
		for _, token := range []string{"", "wrong", "new", "old"} {
			expected := `requests{access_key="hidden-[0-9a-f]{16}",bucket="hidden-[0-9a-f]{16}"} 1`
			if address != ":0" || token == "new" || token == "old" {
				expected = `requests{access_key="KEY",bucket="photos"} 1`
			}
			handler, query := server.server.Handler.ServeHTTP, url.Values{TokenParameter: {token}}
			require.Regexp(t, expected, assert.HTTPBody(handler, http.MethodGet, "/metrics", query))
		}
	}
}
