// Package dataclient writes blobs to the owners of a partition, and reads them from the best replica or from their
// stripe. It routes around failed and late data nodes before the placement map reports them.
package dataclient

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/hedge"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// retryDelay separates attempts that can only succeed after a change to the map or to a node.
	retryDelay = 25 * time.Millisecond
	// transferTimeout bounds the read or write of one blob.
	transferTimeout = wire.PutBlobTimeout
)

// MapSource provides the placement map and the write generation. *metaclient.Client implements it.
type MapSource interface {
	// GetMap returns the cached map, or nil.
	GetMap() *ring.Map
	// RefreshMap returns a map that is at least as new as the call, and also refreshes the state.
	RefreshMap(ctx context.Context) (*ring.Map, error)
	GetState() indexquery.State
}

// Config configures a Client.
type Config struct {
	Maps      MapSource
	Transport *rpc.Client
	Keys      KeySource
	// Stripes may be nil while the map has no stripe group.
	Stripes StripeSource
	// Link may be nil, for no bound.
	Link *Link
	// CacheBytes bounds the blob cache. Zero turns it off.
	CacheBytes int64
	// ReconstructionBytes bounds the fragments that reads hold for decoding. Zero selects a default.
	ReconstructionBytes int64
	// Zone, unless empty, is the gateway's zone, whose replicas its reads prefer.
	Zone string
	// ReadsFromAnyNode asks the other nodes after a blob's holders. No rebalance moves a blob that has left the index.
	ReadsFromAnyNode bool
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Client is safe for concurrent use.
type Client struct {
	maps             MapSource
	transport        *rpc.Client
	keys             KeySource
	link             *Link
	readsFromAnyNode bool
	// cache is nil if it is turned off.
	cache *blobCache
	// origin is the zero of getTime.
	origin time.Time
	*NodeSelector
	stripes      *stripeReader
	heldWrites   heldWrites
	domainProbes prometheus.Counter
	// crossZoneReads and crossZoneWrites count bytes.
	crossZoneReads, crossZoneWrites prometheus.Counter

	readRunner  hedge.Runner[*readCall]
	writeRunner hedge.Runner[*StoredBlob]
}

// New returns a client. It starts no goroutine, and the caller keeps ownership of the transport.
func New(config Config) *Client {
	client := &Client{maps: config.Maps, transport: config.Transport, keys: config.Keys, origin: time.Now()}
	client.NodeSelector = NewNodeSelector(newSystemRandomness(), config.Transport.CheckRoute, config.Metrics)
	client.readsFromAnyNode = config.ReadsFromAnyNode
	client.zone = ring.NewLocalZone(config.Zone)
	crossZoneBytes := promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "photostore_gateway_cross_zone_bytes_total",
		Help: "Bytes of blobs that were read from or sent to data nodes in other zones.",
	}, []string{"operation"})
	client.crossZoneReads = crossZoneBytes.WithLabelValues("read")
	client.crossZoneWrites = crossZoneBytes.WithLabelValues("write")
	client.domainProbes = promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "photostore_gateway_domain_probes_total",
		Help: "Times that a zone, rack or host was avoided and pinged because none of its data nodes answered.",
	})
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "photostore_gateway_held_writes", Help: "Blob writes that wait for a partition whose owners all answer.",
	}, func() float64 { return float64(client.heldWrites.count.Load()) })
	client.stripes = newStripeReader(config)
	client.link = cmp.Or(config.Link, newUnboundedLink())
	if config.CacheBytes > 0 {
		client.cache = newBlobCache(config.CacheBytes, promauto.With(config.Metrics))
	}
	return client
}

func (c *Client) getTime() time.Duration { return time.Since(c.origin) }

func (c *Client) getMap(ctx context.Context) (*ring.Map, error) {
	if placementMap := c.maps.GetMap(); placementMap != nil {
		return placementMap, nil
	}
	return c.maps.RefreshMap(ctx)
}

// refreshMapAfterDelay waits for retryDelay and returns a current map.
func (c *Client) refreshMapAfterDelay(ctx context.Context) (*ring.Map, error) {
	if wait.Sleep(ctx, retryDelay) != nil {
		return nil, describeCancellation(ctx)
	}
	return c.maps.RefreshMap(ctx)
}

func describeCancellation(ctx context.Context) error {
	return model.Errorf(model.CodeUnavailable,
		"the request ended while it waited for a data node: %w", context.Cause(ctx))
}

// describeRunError gives a class to an error of hedge.Runner.Run.
func describeRunError(ctx context.Context, err error) error {
	if errors.Is(err, hedge.ErrContextEnded) {
		return describeCancellation(ctx)
	}
	return err
}

// adaptMethod moves a large blob to the bulk lane, and lets the calls for small ones share a write.
func adaptMethod[Request, Response any](
	method rpc.Method[Request, Response], payloadSize int,
) rpc.Method[Request, Response] {
	if payloadSize >= wire.BulkPayloadSize {
		return method.WithLane(rpc.LaneBulk)
	}
	return method.WithPacing()
}
