// Package metaclient is the client of the metadata group. It batches lookups and commits, follows
// the leader and the membership, and caches the placement map, buckets and access keys.
package metaclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/hedge"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// requestTimeout bounds every call, so that a gateway without a metadata majority answers
	// within 5 s (promise P4). It spans several elections.
	requestTimeout = 4 * time.Second
	// operatorTimeout replaces it for an admin command, which often follows the start of the members. A restarted
	// group opens its index, collects witnesses for 3 s and then searches the recovery log.
	operatorTimeout = 15 * time.Second

	maxLookupsPerBatch = 512
	maxBatchesInFlight = 16
	// lookupOverlapDelay and commitOverlapDelay are how long a batch is awaited before the next
	// one is sent beside it. They bound the rate of messages that one client sends to a slow group.
	lookupOverlapDelay = 2 * time.Millisecond
	commitOverlapDelay = 4 * time.Millisecond
	// The commands for a hot key yield to other gateways for keyHoldFactor round trips, within these
	// bounds. The batch of a gateway that keeps losing grows, and so takes longer than one round trip.
	keyHoldFactor   = 3
	minKeyHoldDelay = 5 * time.Millisecond
	maxKeyHoldDelay = 50 * time.Millisecond
)

// Config configures a Client.
type Config struct {
	// Addresses are some of the metadata nodes. The client learns the others.
	Addresses   []string
	Credentials *rpc.Credentials
	// FollowMap keeps GetMap and GetState current in the background, and makes lookups quorum reads.
	// It suits a gateway, since it keeps connections to all members.
	FollowMap bool
	// IsBackground marks a client for which no user waits. It asks a further member only after
	// backgroundHedgeDelay, so that a thousand such clients do not overload a late or new leader.
	IsBackground bool
	// Operator is set by admin commands, and selects operatorTimeout. See wire.CommitRequest.
	Operator string
	// IsInternal is set by the metadata leader. See wire.CommitRequest.
	IsInternal bool
	// MaxCachedDocumentBytes, unless zero, bounds the documents of the buckets that Resolve caches.
	MaxCachedDocumentBytes int64
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Client is safe for concurrent use.
type Client struct {
	*Core
	transport *rpc.Client
	router    *router
	stop      context.CancelFunc
	workers   sync.WaitGroup
	// minHedgeInterval is a lower bound on every hedge delay and on the interval between leader checks.
	minHedgeInterval time.Duration
	// routeCheckDelay is the time.Duration of SetRouteCheckDelay.
	routeCheckDelay atomic.Int64
	operator        string
	isInternal      bool

	// lastReadError is the failure of the last read that a member ended, or nil if that succeeded.
	lastReadError atomic.Pointer[error]
	// lastRejection is set from a failure of checkFirstState until a read succeeds, or the same member fails one.
	lastRejection atomic.Pointer[readOutcome]
	// acceptsPending is set by AcceptPendingCommits, and hasPendingCommit by a response.
	acceptsPending, hasPendingCommit atomic.Bool
	// lastCommitError is that of the last attempt to commit a batch, or nil if it succeeded.
	lastCommitError atomic.Pointer[error]

	currentMap atomic.Pointer[CachedMap]
	// mapOutdated holds a token when a state has shown a newer epoch than the cached map's.
	mapOutdated chan struct{}

	lookups        batcher[indexquery.ResolveQuery, *wire.ReadResponse]
	mapRefreshes   batcher[struct{}, *CachedMap]
	commitPipeline pipeline
	readRunner     hedge.Runner[readOutcome]

	stripeLookups, staleStripeLookups stripeBatcher
	staleLookupRunner                 hedge.Runner[staleLookupOutcome]
}

// New returns a client that connects on first use. The caller closes it.
func New(config Config) *Client {
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{
		operator:    config.Operator,
		isInternal:  config.IsInternal,
		transport:   rpc.NewClient(config.Credentials),
		router:      newRouter(config.Addresses),
		stop:        stop,
		mapOutdated: make(chan struct{}, 1),
	}
	c.Core = NewCore(CoreConfig{
		Environment: networkEnvironment{c}, Session: model.DrawID(),
		HasQuorumReads: config.FollowMap, Metrics: config.Metrics,
	})
	c.maxCachedDocumentBytes, c.checkCluster = config.MaxCachedDocumentBytes, config.Credentials.CheckCluster
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "photostore_relayed_peers", Help: "Nodes that this process reaches only through another node.",
	}, func() float64 { return float64(c.transport.CountRelayedPeers()) })
	if config.IsBackground {
		c.minHedgeInterval, c.router.sparesLeader = backgroundHedgeDelay, true
	}
	c.transport.UseRelays(c.listRelays)
	c.transport.UseFallbackRelays(c.listFallbackRelays)
	c.currentMap.Store(&CachedMap{})
	c.commitPipeline = newPipeline(commitOverlapDelay, maxBatchesInFlight)
	c.commitPipeline.getMinInterval = c.GetCommitInterval
	c.lookups.pipeline = newPipeline(lookupOverlapDelay, maxBatchesInFlight)
	c.lookups.timeout, c.mapRefreshes.timeout = c.getTimeout(), c.getTimeout()
	c.lookups.maxItemCount, c.lookups.send = maxLookupsPerBatch, c.sendLookups
	c.mapRefreshes.pipeline = newPipeline(0, 1)
	c.mapRefreshes.maxItemCount = maxLookupsPerBatch
	c.mapRefreshes.send = func(context.Context, []struct{}) (*CachedMap, error) { return c.fetchMap(ctx) }

	c.workers.Go(func() { c.lookups.run(ctx) })
	c.workers.Go(func() { c.mapRefreshes.run(ctx) })
	c.workers.Go(func() { c.runCommits(ctx) })
	c.startStripeLookups(ctx)
	if config.FollowMap {
		c.workers.Go(func() { c.followMap(ctx) })
		c.workers.Go(func() { c.probeMembers(ctx) })
		c.workers.Go(func() { c.watchSeeds(ctx) })
	}
	return c
}

// getTimeout returns the bound on each call.
func (c *Client) getTimeout() time.Duration {
	if c.operator != "" {
		return operatorTimeout
	}
	return requestTimeout
}

// Close stops the client. No call is in progress or follows.
func (c *Client) Close() {
	c.stop()
	c.transport.Close()
	c.workers.Wait()
}

// GetTransport returns the client's connection pool, for calls to particular nodes.
func (c *Client) GetTransport() *rpc.Client { return c.transport }

// ListAddresses returns the metadata nodes that the client knows. The caller must not modify them.
func (c *Client) ListAddresses() []string { return c.router.getAddresses() }
