// Package telemetry serves a node's metrics, health checks and profiles over HTTP.
package telemetry

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	// headerTimeout also covers the body, which no endpoint needs.
	headerTimeout = 10 * time.Second
	// responseTimeout frees the slot of a scraper that stops reading. A profile extends it by its duration.
	responseTimeout = time.Minute
	idleTimeout     = 2 * time.Minute
	maxScrapes      = 4
)

// Server answers /metrics, /livez and /readyz.
type Server struct {
	// Registry holds the Go runtime and process metrics, and takes the node's own.
	Registry *prometheus.Registry
	Address  net.Addr

	server         http.Server
	checkReadiness atomic.Pointer[func() error]
}

// Start listens on address. It also serves /debug/pprof/ if the address is a loopback address or
// enableProfiles is set, since profiles are expensive and unauthenticated. On any other address, /metrics names
// buckets and access keys only to a request with one of getTokens, which returns at least one.
func Start(address string, enableProfiles bool, getTokens func() []string) (*Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for monitoring requests: %w", err)
	}
	s := &Server{Registry: prometheus.NewRegistry(), Address: listener.Addr()}
	s.Registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.SetReadinessCheck(func() error { return errors.New("the node is starting") })

	mux := http.NewServeMux()
	isLoopback, metrics := listener.Addr().(*net.TCPAddr).IP.IsLoopback(), newMetricsHandler(s.Registry)
	if !isLoopback {
		metrics = requireTokenForNames(metrics, s.Registry, getTokens)
	}
	mux.Handle("GET /metrics", metrics)
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "live") })
	mux.HandleFunc("GET /readyz", s.serveReadiness)
	if enableProfiles || isLoopback {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	s.server = http.Server{
		Handler: mux, ReadTimeout: headerTimeout, WriteTimeout: responseTimeout, IdleTimeout: idleTimeout,
	}
	go func() { _ = s.server.Serve(listener) }() // Serve retries temporary errors, and ends with Close.
	return s, nil
}

func newMetricsHandler(gatherer prometheus.Gatherer) http.Handler {
	return promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

// SetReadinessCheck makes /readyz answer 200 while check returns nil, and otherwise 503 with the error.
func (s *Server) SetReadinessCheck(check func() error) { s.checkReadiness.Store(&check) }

func (s *Server) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := (*s.checkReadiness.Load())(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

// Close stops the server.
func (s *Server) Close() error { return s.server.Close() }

// EncodeFlag returns the value of a gauge that reports a condition: 1 if isSet, and otherwise 0.
func EncodeFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
