package gateway

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/gateway/proxy"
)

const (
	// healthPath is in no bucket, because "-" is not a valid bucket name.
	healthPath = "/-/ready"
	// healthCacheTime bounds the load that health checks, which skip admission, put on the cluster.
	healthCacheTime = 100 * time.Millisecond
	// readinessInterval separates the gateway's own checks, which stand in for those that nginx lacks.
	readinessInterval = time.Second
)

// healthEndpoint answers a load balancer on the S3 port as /readyz does on the monitoring port.
type healthEndpoint struct {
	checkReadiness func() error
	// isVirtualHost reports whether a host names a bucket, in which healthPath is an object's key.
	isVirtualHost func(host string) bool

	mutex     sync.Mutex
	checkedAt time.Time
	// isUnready is the result of the last check. It is read without the mutex, which a check holds for seconds.
	isUnready atomic.Bool
}

func (h *healthEndpoint) matchesRequest(request *http.Request) bool {
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	return request.URL.Path == healthPath && isRead && !h.isVirtualHost(request.Host)
}

func (h *healthEndpoint) refreshReadiness() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.checkedAt) >= healthCacheTime {
		h.isUnready.Store(h.checkReadiness() != nil)
		h.checkedAt = time.Now()
	}
	return !h.isUnready.Load()
}

// writeResponse does not give the cause, which names internal addresses.
func (h *healthEndpoint) writeResponse(writer http.ResponseWriter, request *http.Request, isDraining bool) {
	writer.Header().Set("Cache-Control", "no-store")
	// A selection precedes each write behind nginx, so it asks no other node and keeps its connection.
	if request.Header[proxy.SelectionHeader] != nil && !isDraining {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	status, text := http.StatusServiceUnavailable, "not ready\n"
	if !isDraining && h.refreshReadiness() {
		status, text = http.StatusOK, "ready\n"
	}
	writer.Header().Set("Connection", "close")
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, text) // A failed write means that the client has left.
}
