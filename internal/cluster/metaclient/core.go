package metaclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
)

// Environment has the clocks, the waits and the calls of a Core. Client implements it on the
// network, and test/simulation from a seed.
type Environment interface {
	// ReadMonotonicClock measures durations, and ReadWallClock sets timestamps.
	ReadMonotonicClock() time.Time
	ReadWallClock() time.Time
	// StartTimer is time.AfterFunc.
	StartTimer(delay time.Duration, run func()) Timer
	// StartQuorumCall does not block, and calls complete exactly once.
	StartQuorumCall(address string, request *quorumread.Request, complete func(*quorumread.Response, error))
	// AwaitLookup blocks until lookup is decided.
	AwaitLookup(lookup *PendingLookup)
	// LookUpWithReadIndex blocks until it has a linearizable answer to query, or an error.
	LookUpWithReadIndex(
		ctx context.Context, query indexquery.ResolveQuery,
	) (*indexquery.ResolveResult, *indexquery.State, error)
	// HandleState receives each state that the Core adopts, in order. It does not block.
	HandleState(state *indexquery.State)
	// SignalCommitWork asks for a call of Core.TakeBatch. It does not block.
	SignalCommitWork()
}

// Timer is implemented by *time.Timer.
type Timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// CoreConfig configures a Core.
type CoreConfig struct {
	Environment Environment
	// Session is a random number other than zero (invariant I2).
	Session        uint64
	HasQuorumReads bool
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Core holds the decisions of a Client on which promise P2 and the invariants I2, I6 and I10 rest:
// which states to adopt, when a lookup is confirmed, and what a batch carries. It has no goroutine,
// socket or clock of its own, and is safe for concurrent use.
type Core struct {
	environment Environment

	// state is replaced under stateMutex.
	state         atomic.Pointer[indexquery.State]
	stateMutex    sync.Mutex
	groupConflict atomic.Pointer[groupConflict]
	config        atomic.Pointer[configCache]
	// checkCluster is rpc.Credentials.CheckCluster, or nil.
	checkCluster func(model.ClusterID) error
	// maxCachedDocumentBytes is Config.MaxCachedDocumentBytes.
	maxCachedDocumentBytes int64

	// quorumReader is nil unless CoreConfig.HasQuorumReads is set.
	quorumReader *quorumReader
	// gatewayCount is the last quorumread.Response.ClientCount.
	gatewayCount atomic.Int64
	// batchInterval is set by AdaptPacing.
	batchInterval atomic.Int64

	session   uint64
	commits   commitQueue
	history   indexHistory
	ownWrites ownWrites

	lookupBatchSizes, commitBatchSizes prometheus.Histogram
	conflicts, delayedConflicts        prometheus.Counter
	lookupHedges, unconfirmedLookups   prometheus.Counter
}

// NewCore returns a core that knows no state.
func NewCore(config CoreConfig) *Core {
	metrics := promauto.With(config.Metrics)
	newSizeHistogram := func(name, help string) prometheus.Histogram {
		return metrics.NewHistogram(prometheus.HistogramOpts{
			Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(1, 4, 6),
		})
	}
	c := &Core{
		environment: config.Environment,
		session:     config.Session,
		commits:     commitQueue{blocked: map[indexcmd.ObjectKey][]*Proposal{}},
		lookupBatchSizes: newSizeHistogram("photostore_lookup_batch_size",
			"Distinct lookups in each batch sent to a metadata node."),
		commitBatchSizes: newSizeHistogram("photostore_commit_batch_size",
			"Commands in each batch sent to the metadata leader."),
		lookupHedges: metrics.NewCounter(prometheus.CounterOpts{
			Name: "photostore_lookup_hedges_total",
			Help: "Batches of lookups that were sent to another member because the first was late.",
		}),
		unconfirmedLookups: metrics.NewCounter(prometheus.CounterOpts{
			Name: "photostore_lookups_unconfirmed_total",
			Help: "Lookups that a quorum read did not confirm, and that needed the leader.",
		}),
		conflicts: metrics.NewCounter(prometheus.CounterOpts{
			Name: "photostore_commit_conflicts_total",
			Help: "Commands that were sent again because their key had just changed.",
		}),
		delayedConflicts: metrics.NewCounter(prometheus.CounterOpts{
			Name: "photostore_delayed_commit_conflicts_total",
			Help: "Delayed commands that were refused because their key had changed.",
		}),
	}
	c.state.Store(&indexquery.State{})
	c.config.Store(&configCache{})
	if config.HasQuorumReads {
		c.quorumReader = newQuorumReader(c)
	}
	return c
}
