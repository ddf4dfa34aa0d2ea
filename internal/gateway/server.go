package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/httpserver"
)

const (
	headerTimeout = 10 * time.Second
	// idleTimeout exceeds that of common clients and load balancers, so that they close first.
	idleTimeout = 2 * time.Minute
	// maxHeaderSize allows for a percent-encoded key, copy source, user metadata and tags.
	maxHeaderSize = 32 << 10

	// The targets are mean latencies that leave room for a p99 of 50 ms and of 250 ms.
	readTargetDelay  = 15 * time.Millisecond
	writeTargetDelay = 75 * time.Millisecond

	monitorInterval = minStall / 2
	// slowScanInterval separates scans for stalled clients while no resource is scarce, and checks
	// of the certificate files.
	slowScanInterval = time.Second

	// idleDrainDelay is how long open connections may still send a request after the listeners have
	// closed. drainTimeout bounds the wait for the requests in progress.
	idleDrainDelay = 500 * time.Millisecond
	drainTimeout   = 30 * time.Second
)

// server accepts HTTP and HTTPS connections and protects an S3 handler from its clients.
type server struct {
	config               Config
	handler              requestHandler
	getMemoryUtilization func() float64

	clock               clock
	connections         *connectionTable
	readGate, writeGate *admission.Gate
	pauses              pauseDetector
	metrics             *serverMetrics
	isDraining          atomic.Bool

	listeners []net.Listener
	// certificates is nil without HTTPS.
	certificates *certificateSource
}

// openServer opens the listeners, which serveUntilDrained closes.
func openServer(config Config, handler requestHandler, getMemoryUtilization func() float64) (*server, error) {
	s := &server{
		config: config, handler: handler, getMemoryUtilization: getMemoryUtilization,
		clock:     clock{origin: time.Now()},
		readGate:  admission.NewGate("concurrent reads", int64(config.MaxRequests), readTargetDelay),
		writeGate: admission.NewGate("concurrent writes", int64(config.MaxRequests), writeTargetDelay),
	}
	s.connections = &connectionTable{clock: s.clock, maxCount: config.MaxConnections, connections: map[*connection]struct{}{}}
	s.metrics = newServerMetrics(config.Metrics, s.connections)

	if config.TLSListenAddress != "" {
		s.certificates = &certificateSource{certificateFile: config.TLSCertificateFile, keyFile: config.TLSKeyFile}
		if _, err := s.certificates.reloadCertificate(); err != nil {
			return nil, err
		}
		listener, err := s.openListener(config.TLSListenAddress)
		if err != nil {
			return nil, err
		}
		// HTTP/2 is not offered: a client could then abandon a request without closing its socket.
		s.listeners = append(s.listeners, tls.NewListener(listener, &tls.Config{
			GetCertificate: s.certificates.getCertificate, NextProtos: []string{"http/1.1"},
		}))
	}
	if config.ListenAddress != "" {
		listener, err := s.openListener(config.ListenAddress)
		if err != nil {
			s.closeListeners()
			return nil, err
		}
		s.listeners = append(s.listeners, listener)
	}
	return s, nil
}

func (s *server) openListener(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for S3 requests: %w", err)
	}
	return trackingListener{listener.(*net.TCPListener), s.connections}, nil
}

func (s *server) closeListeners() {
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
}

// serveUntilDrained serves until ctx ends and the requests in progress have finished.
func (s *server) serveUntilDrained(ctx context.Context) {
	httpServer := &httpserver.Server{
		Handler: s, NewContext: newConnectionContext, Logger: s.config.Logger,
		HeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderSize: maxHeaderSize,
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	workerCtx, stopWorkers := context.WithCancel(context.Background())
	defer stopWorkers()
	for _, listener := range s.listeners {
		workers.Go(func() { httpServer.Serve(listener) })
	}
	workers.Go(func() { s.runMonitor(workerCtx) })
	if s.certificates != nil {
		workers.Go(func() { wait.Repeat(workerCtx, slowScanInterval, s.refreshCertificate) })
	}
	<-ctx.Done()
	s.drainConnections(httpServer)
}

// drainConnections lets busy clients close their own connections, in answer to "Connection:
// close". Shutdown alone would close a connection on which a request is about to arrive.
func (s *server) drainConnections(httpServer *httpserver.Server) {
	s.isDraining.Store(true)
	time.Sleep(s.config.DrainDelay)
	s.closeListeners()
	for deadline := time.Now().Add(idleDrainDelay); s.connections.countConnections() > 0 && time.Now().Before(deadline); {
		time.Sleep(monitorInterval)
	}
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if abortedCount := httpServer.Shutdown(ctx); abortedCount > 0 {
		s.config.Logger.Warn("closed the connections that did not finish", "count", abortedCount, "timeout", drainTimeout)
	}
}

// runMonitor detects pauses of the process and evicts slow clients until ctx ends.
func (s *server) runMonitor(ctx context.Context) {
	var scannedAt uptime
	wait.Repeat(ctx, monitorInterval, func() {
		now := s.clock.getUptime()
		s.pauses.recordProgress(now)
		isMemoryScarce := s.getMemoryUtilization() >= evictionThreshold
		if isMemoryScarce || s.connections.isNearlyFull() || now-scannedAt >= slowScanInterval {
			scannedAt = now
			s.metrics.evictions.Add(float64(s.connections.evictSlowClients(isMemoryScarce)))
		}
	})
}

func (s *server) refreshCertificate() {
	if isReplaced, err := s.certificates.reloadCertificate(); err != nil {
		s.config.Logger.Warn("keeping the previous TLS certificate", "error", err)
	} else if isReplaced {
		s.config.Logger.Info("reloaded the TLS certificate", "file", s.certificates.certificateFile)
	}
}
