// Package gateway runs the gateway role: it serves the S3 API over HTTP and HTTPS, bounds what
// clients can consume, and ties each mutation to a client that is still waiting for it.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ratelimit"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/requestlog"
	"photostore/internal/gateway/rewriter"
	"photostore/internal/gateway/s3"
	"photostore/internal/gateway/spool"
)

// readinessTimeout bounds the lookup with which a readiness check reaches the metadata group.
const readinessTimeout = 2 * time.Second

// Run serves S3 requests until ctx ends and the requests in progress have finished.
func Run(ctx context.Context, config Config) error {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	var openFiles syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	if limit := computeConnectionLimit(int(openFiles.Cur)); limit < config.Memory.MaxConnections {
		config.Logger.Info("the limit on open files lowers the connection limit",
			"open_files", openFiles.Cur, "max_connections", limit)
		config.Memory.MaxConnections = limit
	}
	spoolFile, err := openSpool(config)
	if err != nil {
		return err
	}
	defer spoolFile.Close()
	metadata := metaclient.New(metaclient.Config{
		Addresses: config.MetaAddresses, Credentials: config.Credentials, FollowMap: true, Metrics: config.Metrics,
		MaxCachedDocumentBytes: config.Memory.otherBytes / cachedDocumentDivisor,
	})
	defer metadata.Close()
	keys := keyring.New(metadata)
	s3Server := newServer(config, spoolFile)
	blobs := dataclient.New(dataclient.Config{
		Maps: metadata, Transport: metadata.GetTransport(), Keys: keys, Stripes: metadata, Link: s3Server.link,
		ReconstructionBytes: config.Memory.otherBytes / reconstructionDivisor,
		CacheBytes:          config.Memory.CacheBytes, Zone: config.Zone, Metrics: config.Metrics,
	})
	index := tracedIndex{metadata}
	store := objects.NewStore(index, tracedBlobs{blobs}, keys, s3Server.memory)
	defer store.Close()
	requestLog := requestlog.New(config.RequestLog, config.Name, config.Logger, config.Metrics)
	defer requestLog.Close()
	limiter := admission.NewLimiter(s3Server.metrics.newRefusalRecorder("limit"))
	handler := s3.NewHandler(s3.Config{
		Index: index, Objects: store, Domain: config.Domain, RequestLog: requestLog, LogsReads: config.LogsReads,
		RecordRefusals: s3Server.metrics.newRefusalRecorder("index"), Logger: config.Logger, Metrics: config.Metrics,
		TrustedProxies: config.TrustedProxies, RefusesVersion2URLs: config.RefusesVersion2URLs, Limiter: limiter,
	})
	s3Server.handler, s3Server.reportSchedulingDelay = handler, metadata.SetSchedulingDelay
	s3Server.congestion.measureLoss = metadata.GetTransport().MeasureLoss
	err = s3Server.openListeners()
	if err != nil {
		return err
	}
	s3Server.health.isVirtualHost = handler.IsVirtualHost
	s3Server.health.checkReadiness = func() error { return checkReadiness(ctx, metadata) }
	if config.SetReadinessCheck != nil {
		config.SetReadinessCheck(s3Server.health.checkReadiness)
	}
	config.Logger.Info("serving S3", "http", config.ListenAddress, "https", config.TLSListenAddress)

	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	heartbeatCtx, stopHeartbeats := context.WithCancel(ctx)
	defer stopHeartbeats()
	status := statusapi.GatewayStatus{
		Name: config.Name, Address: cmp.Or(config.ListenAddress, config.TLSListenAddress), Release: model.Release,
		Zone: config.Zone, MonitorAddress: config.MonitorAddress,
	}
	blobs.WatchDomains(heartbeatCtx, func(ctx context.Context, node model.NodeID) {
		// The report is repeated. A leader of 0.4.0 refuses it, and notices the failure by itself.
		_, _ = metaclient.CallLeader(ctx, metadata, wire.MethodReportSilentDomain, &wire.SilentDomainReport{Node: node})
	})
	heartbeats.Go(func() { blobs.KeepConnections(heartbeatCtx) })
	heartbeats.Go(func() {
		wait.Repeat(heartbeatCtx, readinessInterval, func() { s3Server.health.refreshReadiness() })
	})
	heartbeats.Go(func() { reportUsage(heartbeatCtx, limiter, metadata) })
	heartbeats.Go(func() { rewriter.Run(heartbeatCtx, metadata, store, config.Logger) })
	heartbeats.Go(func() {
		var window trafficWindow
		var keyWindow usageWindow
		errorLog := rate.Sometimes{Interval: time.Minute}
		wait.Repeat(heartbeatCtx, wire.GatewayHeartbeatInterval, func() {
			status.Traffic = window.addSample(s3Server.metrics.takeSample(time.Now()))
			status.BusiestKeys = keyWindow.addSample(s3Server.usage.takeSample(time.Now()))
			// After a failure the previous weights stay, and the status shows the gateway as down.
			reply, err := metaclient.CallLeader(heartbeatCtx, metadata, wire.MethodGatewayHeartbeat, &status)
			if err == nil {
				blobs.SetWriteWeights(reply.WriteWeights)
			} else if heartbeatCtx.Err() == nil {
				errorLog.Do(func() { config.Logger.Warn("heartbeat failed", "error", err) })
			}
		})
	})
	s3Server.serveUntilDrained(ctx)
	return nil
}

// reportUsage divides the limits of access keys among the gateways until ctx ends.
func reportUsage(ctx context.Context, limiter *admission.Limiter, metadata *metaclient.Client) {
	wait.Repeat(ctx, ratelimit.ReportInterval, func() {
		limiter.ReportUsage(time.Now, func(report *ratelimit.Report) (*ratelimit.Reply, error) {
			return metaclient.CallLeader(ctx, metadata, wire.MethodReportUsage, report)
		})
	})
}

// computeConnectionLimit leaves descriptors for the spool and for the connections to other nodes.
func computeConnectionLimit(descriptorLimit int) int {
	const maxReservedCount = 4096
	return descriptorLimit - min(descriptorLimit/2, maxReservedCount)
}

// openSpool returns nil if spooling is off. A gateway needs no disk, so only a directory that the
// operator has named must be usable.
func openSpool(config Config) (file *spool.File, err error) {
	if config.SpoolBytes == 0 {
		return nil, nil
	}
	directory := cmp.Or(config.SpoolDirectory, os.TempDir())
	if err = spool.CheckOnDisk(directory); err == nil {
		file, err = spool.Open(directory, config.SpoolBytes)
	}
	if err != nil && config.SpoolDirectory == "" {
		config.Logger.Warn("slow clients are limited by the transfer memory: set --spool-dir to a directory on a disk",
			"error", err)
		return nil, nil
	}
	return file, err
}

// checkReadiness does not require data nodes: every gateway would fail that test at once, and
// reads may still work.
func checkReadiness(ctx context.Context, metadata *metaclient.Client) error {
	if ctx.Err() != nil {
		return errors.New("the gateway is stopping")
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	_, err := metadata.RefreshMap(ctx)
	return err
}
