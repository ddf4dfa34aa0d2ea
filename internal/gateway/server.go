package gateway

import (
	"context"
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
	"photostore/internal/gateway/proxy"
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
	shares              *admission.Shares
	memory              *objects.Memory
	link                *dataclient.Link
	pacer               *transferPacer
	congestion          congestionControl
	saturation          saturationDetector
	suspensions         suspensionDetector
	// reportSchedulingDelay does not block.
	reportSchedulingDelay func(time.Duration)
	usage                 *usageMetrics
	slowLog               *slowRequestLog
	metrics               *serverMetrics
	health                healthEndpoint
	isDraining            atomic.Bool
	drainTimeout          time.Duration
	confirmations         proxy.Confirmations
	// nginxWriteCount counts the writes in progress that nginx confirms.
	nginxWriteCount atomic.Int64
	// servesOnlyNginxWrites means that only those writes keep the listeners and the idle connections open.
	servesOnlyNginxWrites atomic.Bool

	listeners []net.Listener
	// certificates is nil without HTTPS.
	certificates *certificateSource
}

// newServer returns a server whose handler the caller sets. spoolFile may be nil.
func newServer(config Config, spoolFile *spool.File) *server {
	s := &server{config: config, clock: clock{origin: time.Now()}, reportSchedulingDelay: func(time.Duration) {}}
	s.drainTimeout = drainTimeout
	s.sockets = &socketTable{
		clock: s.clock, maxCount: config.Memory.MaxConnections, stallTimeout: stallTimeout, spool: spoolFile,
		sockets: map[*clientSocket]socketMemory{},
	}
	if spoolFile != nil {
		spoolFile.Logger = config.Logger
	}
	s.suspensions.measureSuspendedTime, s.suspensions.suspendedTime = suspend.MeasureTotal, suspend.MeasureTotal()
	s.metrics = newServerMetrics(config.Metrics, s)
	s.confirmations.Timeout, s.confirmations.CountDropped = proxy.ConfirmationTimeout, s.metrics.droppedMutations.Inc
	newRequestGate := func(kind string, targetDelay time.Duration) *admission.Gate {
		return admission.NewGate(admission.Config{
			Resource: kind, Capacity: int64(config.MaxRequests), TargetDelay: targetDelay,
			IsCPUSaturated: s.saturation.isSaturated.Load, RecordRefusals: s.metrics.newRefusalRecorder(kind),
		})
	}
	s.readGate, s.writeGate = newRequestGate("reads", readTargetDelay), newRequestGate("writes", writeTargetDelay)
	s.shares = admission.NewShares(runtime.GOMAXPROCS(0), s.metrics.newRefusalRecorder("share"))
	s.usage, s.slowLog = newUsageMetrics(config.Metrics), newSlowRequestLog(config.Logger)
	s.memory = objects.NewMemory(config.Memory.TransferBytes, spoolFile, s.metrics.newRefusalRecorder("memory"))
	s.memory.SetTransferCheck(s.admitTransfer)
	s.pacer = newTransferPacer(
		runtime.GOMAXPROCS(0), s.saturation.isSaturated.Load, s.metrics.newRefusalRecorder("cpu"))
	s.link = dataclient.NewLink(config.Memory.TransferBytes, s.metrics.newRefusalRecorder("link"))
	s.congestion.link, s.congestion.measureLoss = s.link, func() rpc.Loss { return rpc.Loss{} }
	s.congestion.sampleSockets = s.sockets.sampleSockets
	return s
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
	workers.Go(func() {
		wait.Repeat(workerCtx, admission.AdjustInterval, func() { s.shares.AdjustWindows(time.Now()) })
	})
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
	defer time.AfterFunc(s.drainTimeout, s.sockets.cancelRequests).Stop()
	timeout := s.drainTimeout + canceledAnswerTimeout
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	// After a reload, nginx confirms a write on a new connection.
	for startedAt := time.Now(); s.nginxWriteCount.Load() > 0 && ctx.Err() == nil; time.Sleep(scanInterval) {
		s.servesOnlyNginxWrites.Store(time.Since(startedAt) >= idleDrainDelay)
	}
	s.closeListeners()
	idleDeadline := time.Now().Add(idleDrainDelay)
	for s.sockets.countSockets() > 0 && time.Now().Before(idleDeadline) {
		time.Sleep(scanInterval)
	}
	if abortedCount := httpServer.Shutdown(ctx); abortedCount > 0 {
		s.config.Logger.Warn("closed the connections that did not finish",
			"count", abortedCount, "timeout", timeout)
	}
}

// runConnectionScan detects suspensions of the host, and spools or evicts slow clients, until ctx ends.
func (s *server) runConnectionScan(ctx context.Context) {
	wait.Repeat(ctx, scanInterval, func() {
		s.suspensions.detectSuspension(s.clock.getUptime())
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
