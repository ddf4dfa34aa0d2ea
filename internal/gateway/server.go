package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/base/suspend"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/rpc"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/gateway/httpserver"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/spool"
)

const (
	headerTimeout = 10 * time.Second
	// idleTimeout exceeds that of common clients and load balancers, so that they close first.
	idleTimeout = 2 * time.Minute
	// maxHeaderSize allows for a percent-encoded key, copy source, user metadata and tags.
	maxHeaderSize = 32 << 10

	// The longest waits for a slot during an overload leave room for a p99 of 50 ms and of 250 ms.
	readTargetDelay  = 15 * time.Millisecond
	writeTargetDelay = 75 * time.Millisecond

	scanInterval = 50 * time.Millisecond
	// certificateInterval separates checks of the certificate files.
	certificateInterval = time.Second

	// idleDrainDelay is how long open connections may still send a request after the listeners have
	// closed. The requests that are still in progress after drainTimeout are canceled, and have
	// canceledAnswerTimeout to send their error.
	idleDrainDelay        = 500 * time.Millisecond
	drainTimeout          = 35 * time.Second
	canceledAnswerTimeout = 5 * time.Second
)

// server accepts HTTP and HTTPS connections and protects an S3 handler from its clients.
type server struct {
	config  Config
	handler requestHandler

	clock               clock
	sockets             *socketTable
	readGate, writeGate *admission.Gate
	memory              *objects.Memory
	link                *dataclient.Link
	pacer               *transferPacer
	congestion          congestionControl
	saturation          saturationDetector
	pauses              pauseDetector
	// reportSchedulingDelay does not block.
	reportSchedulingDelay func(time.Duration)
	metrics               *serverMetrics
	health                healthEndpoint
	isDraining            atomic.Bool
	drainTimeout          time.Duration
	// pendingUploads maps a token to its *pendingUpload.
	pendingUploads      sync.Map
	confirmationTimeout time.Duration
	// confirmationMutex guards areConfirmationsStopped. A drain locks it while the listeners are closed.
	confirmationMutex       sync.RWMutex
	areConfirmationsStopped bool
	// proxiedUploadCount requests in progress have a confirmedBody. blockedUploadCount wait for confirmationMutex.
	proxiedUploadCount, blockedUploadCount atomic.Int64

	listeners []net.Listener
	// certificates is nil without HTTPS.
	certificates *certificateSource
}

// newServer returns a server whose handler the caller sets. spoolFile may be nil.
func newServer(config Config, spoolFile *spool.File) *server {
	s := &server{config: config, clock: clock{origin: time.Now()}, reportSchedulingDelay: func(time.Duration) {}}
	s.drainTimeout, s.confirmationTimeout = drainTimeout, confirmationTimeout
	s.sockets = &socketTable{
		clock: s.clock, maxCount: config.Memory.MaxConnections, stallTimeout: stallTimeout, spool: spoolFile,
		sockets: map[*clientSocket]socketMemory{},
	}
	if spoolFile != nil {
		spoolFile.Logger = config.Logger
	}
	s.pauses.measureSuspendedTime, s.pauses.suspendedTime = suspend.MeasureTotal, suspend.MeasureTotal()
	s.metrics = newServerMetrics(config.Metrics, s)
	newRequestGate := func(kind string, targetDelay time.Duration) *admission.Gate {
		return admission.NewGate(admission.Config{
			Resource: kind, Capacity: int64(config.MaxRequests), TargetDelay: targetDelay,
			IsCPUSaturated: s.saturation.isSaturated.Load, RecordRefusals: s.metrics.newRefusalRecorder(kind),
		})
	}
	s.readGate, s.writeGate = newRequestGate("reads", readTargetDelay), newRequestGate("writes", writeTargetDelay)
	s.memory = objects.NewMemory(config.Memory.TransferBytes, spoolFile, s.metrics.newRefusalRecorder("memory"))
	s.memory.SetTransferCheck(s.admitTransfer)
	s.pacer = newTransferPacer(
		runtime.GOMAXPROCS(0), s.saturation.isSaturated.Load, s.metrics.newRefusalRecorder("cpu"))
	s.link = dataclient.NewLink(config.Memory.TransferBytes, s.metrics.newRefusalRecorder("link"))
	s.congestion.link, s.congestion.measureLoss = s.link, func() rpc.Loss { return rpc.Loss{} }
	return s
}

// openListeners opens the listeners, which serveUntilDrained closes.
func (s *server) openListeners() error {
	if err := s.pacer.openPipe(); err != nil {
		return err
	}
	config := &s.config
	if config.TLSListenAddress != "" {
		s.certificates = &certificateSource{certificateFile: config.TLSCertificateFile, keyFile: config.TLSKeyFile}
		if _, err := s.certificates.reloadCertificate(); err != nil {
			return err
		}
		listener, err := s.openListener(config.TLSListenAddress)
		if err != nil {
			return err
		}
		s.listeners = append(s.listeners, s.newTLSListener(listener))
	}
	if config.ListenAddress != "" {
		listener, err := s.openListener(config.ListenAddress)
		if err != nil {
			s.closeListeners()
			return err
		}
		s.listeners = append(s.listeners, listener)
	}
	return nil
}

func (s *server) openListener(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for S3 requests: %w", err)
	}
	return trackingListener{listener.(*net.TCPListener), s.sockets}, nil
}

func (s *server) newTLSListener(listener net.Listener) net.Listener {
	// HTTP/2 is not offered: a client could then abandon a request without closing its socket.
	return tls.NewListener(listener, &tls.Config{
		GetCertificate: s.certificates.getCertificate, NextProtos: []string{"http/1.1"},
	})
}

// closeListeners closes the listeners concurrently, because each takes at least handshakeTime.
func (s *server) closeListeners() {
	var closers sync.WaitGroup
	for _, listener := range s.listeners {
		closers.Go(func() {
			if err := listener.Close(); err != nil {
				s.config.Logger.Warn("closing a listener may have reset new connections", "error", err)
			}
		})
	}
	closers.Wait()
}

// serveUntilDrained serves until ctx ends and the requests in progress have finished.
func (s *server) serveUntilDrained(ctx context.Context) {
	httpServer := &httpserver.Server{
		Handler: s, NewContext: s.newConnectionContext, Logger: s.config.Logger,
		HeaderTimeout: headerTimeout, BodyTimeout: stallTimeout, IdleTimeout: idleTimeout, MaxHeaderSize: maxHeaderSize,
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	workerCtx, stopWorkers := context.WithCancel(context.Background())
	defer stopWorkers()
	for _, listener := range s.listeners {
		workers.Go(func() { httpServer.Serve(listener) })
	}
	workers.Go(func() { s.pacer.runRounds(workerCtx) })
	workers.Go(func() { wait.Repeat(workerCtx, lossInterval, s.congestion.checkLoss) })
	workers.Go(func() { s.runConnectionScan(workerCtx) })
	workers.Go(func() {
		err := s.saturation.runProbes(workerCtx, s.clock, s.reportSchedulingDelay)
		if err != nil {
			s.config.Logger.Error("refusals will not be deferred", "error", err)
		}
	})
	if s.certificates != nil {
		workers.Go(func() { wait.Repeat(workerCtx, certificateInterval, s.refreshCertificate) })
	}
	<-ctx.Done()
	s.drainConnections(httpServer)
}

// drainConnections lets busy clients close their own connections, in answer to "Connection:
// close". Shutdown alone would close a connection on which a request is about to arrive.
func (s *server) drainConnections(httpServer *httpserver.Server) {
	s.isDraining.Store(true)
	time.Sleep(s.config.DrainDelay)
	s.pauseConfirmations(pauseTimeout)
	defer time.AfterFunc(s.drainTimeout, s.sockets.cancelRequests).Stop()
	timeout := s.drainTimeout + canceledAnswerTimeout
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	s.drainUploads(httpServer)
	if abortedCount := httpServer.Shutdown(ctx); abortedCount > 0 {
		s.config.Logger.Warn("closed the connections that did not finish",
			"count", abortedCount, "timeout", timeout)
	}
}

// runConnectionScan detects pauses of the process, and spools or evicts slow clients, until ctx ends.
func (s *server) runConnectionScan(ctx context.Context) {
	wait.Repeat(ctx, scanInterval, func() {
		s.pauses.recordProgress(s.clock.getUptime())
		evictedCount := s.sockets.scanSockets(scarcity{
			shouldSpool: s.memory.ShouldSpool(), isMemoryExhausted: s.memory.IsExhausted(),
			areConnectionsScarce: s.sockets.areConnectionsScarce(),
		})
		s.congestion.endDeliveries()
		s.metrics.evictions.Add(float64(evictedCount))
	})
}

func (s *server) refreshCertificate() {
	if isReplaced, err := s.certificates.reloadCertificate(); err != nil {
		s.config.Logger.Warn("keeping the previous TLS certificate", "error", err)
	} else if isReplaced {
		s.config.Logger.Info("reloaded the TLS certificate", "file", s.certificates.certificateFile)
	}
}
