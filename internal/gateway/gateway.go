// Package gateway runs the gateway role: it serves the S3 API over HTTP and HTTPS, bounds what
// clients can consume, and ties each mutation to a client that is still waiting for it.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3"
)

// The defaults of a Config.
const (
	DefaultMemoryBytes    = 1 << 30
	DefaultMaxRequests    = 512
	DefaultMaxConnections = 16384
)

// readinessTimeout bounds the lookup with which a readiness check reaches the metadata group.
const readinessTimeout = 2 * time.Second

// Config configures a gateway.
type Config struct {
	Name string
	// ListenAddress serves HTTP, and TLSListenAddress HTTPS. One of them may be empty.
	ListenAddress    string
	TLSListenAddress string
	// TLSCertificateFile and TLSKeyFile are in PEM format. They are reloaded when they change.
	TLSCertificateFile string
	TLSKeyFile         string
	// Domain, unless empty, enables virtual-host URLs of the form BUCKET.Domain.
	Domain string

	MetaAddresses []string
	Credentials   *rpc.Credentials

	// CacheBytes bounds the blob cache. Zero turns it off.
	CacheBytes int64
	// MemoryBytes bounds the blobs in transfer. Zero means DefaultMemoryBytes.
	MemoryBytes int64
	// MaxRequests bounds the reads, and separately the writes, on which the cluster works at once.
	// Zero means DefaultMaxRequests.
	MaxRequests int
	// MaxConnections bounds the client connections. Zero means DefaultMaxConnections.
	MaxConnections int
	// DrainDelay is how long a stopping gateway reports that it is not ready and still accepts
	// connections, so that a load balancer can remove it first.
	DrainDelay time.Duration

	Logger *slog.Logger
	// Metrics and SetReadinessCheck may be nil.
	Metrics           prometheus.Registerer
	SetReadinessCheck func(func() error)
}

func (c *Config) applyDefaults() error {
	c.MemoryBytes = cmp.Or(c.MemoryBytes, DefaultMemoryBytes)
	c.MaxRequests = cmp.Or(c.MaxRequests, DefaultMaxRequests)
	c.MaxConnections = cmp.Or(c.MaxConnections, DefaultMaxConnections)
	switch {
	case c.ListenAddress == "" && c.TLSListenAddress == "":
		return errors.New("the gateway needs an HTTP or an HTTPS listen address")
	case (c.TLSListenAddress == "") != (c.TLSCertificateFile == "") || (c.TLSListenAddress == "") != (c.TLSKeyFile == ""):
		return errors.New("HTTPS needs all three of a listen address, a certificate file and a key file")
	case c.MemoryBytes < objects.MinMemoryBytes:
		return fmt.Errorf("the transfer memory of %d bytes is below the minimum of %d", c.MemoryBytes, objects.MinMemoryBytes)
	case c.MaxRequests < 0 || c.MaxConnections < 0:
		return fmt.Errorf("the limits of %d requests and %d connections must be positive", c.MaxRequests, c.MaxConnections)
	}
	return nil
}

// Run serves S3 requests until ctx ends and the requests in progress have finished.
func Run(ctx context.Context, config Config) error {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	index := metaclient.New(metaclient.Config{
		Addresses: config.MetaAddresses, Credentials: config.Credentials, FollowMap: true, Metrics: config.Metrics,
	})
	defer index.Close()
	keys := keyring.New(index)
	blobs := dataclient.New(dataclient.Config{
		Maps: index, Transport: index.GetTransport(), Keys: keys, CacheBytes: config.CacheBytes, Metrics: config.Metrics,
	})
	store := objects.NewStore(index, blobs, keys, config.MemoryBytes)
	handler := s3.NewHandler(s3.Config{Index: index, Objects: store, Domain: config.Domain, Logger: config.Logger, Metrics: config.Metrics})
	s3Server, err := openServer(config, handler.ServeRequest, store.GetMemoryUtilization)
	if err != nil {
		return err
	}
	if config.SetReadinessCheck != nil {
		config.SetReadinessCheck(func() error { return checkReadiness(ctx, index) })
	}
	config.Logger.Info("serving S3", "http", config.ListenAddress, "https", config.TLSListenAddress)

	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	heartbeatCtx, stopHeartbeats := context.WithCancel(ctx)
	defer stopHeartbeats()
	status := statusapi.GatewayStatus{Name: config.Name, Address: cmp.Or(config.ListenAddress, config.TLSListenAddress)}
	heartbeats.Go(func() {
		var window trafficWindow
		wait.Repeat(heartbeatCtx, wire.GatewayHeartbeatInterval, func() {
			status.Traffic = window.addSample(s3Server.metrics.takeSample(time.Now()))
			// The heartbeat only informs status, which shows a failure as a gateway that is down.
			_, _ = metaclient.CallLeader(heartbeatCtx, index, wire.MethodGatewayHeartbeat, &status)
		})
	})
	s3Server.serveUntilDrained(ctx)
	return nil
}

// checkReadiness does not require data nodes: every gateway would fail that test at once, and
// reads may still work.
func checkReadiness(ctx context.Context, index *metaclient.Client) error {
	if ctx.Err() != nil {
		return errors.New("the gateway is stopping")
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	_, err := index.RefreshMap(ctx)
	return err
}
