package reconcile

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/data/blobstore"
)

const (
	// maintenanceInterval is how often an idle maintainer looks for work.
	maintenanceInterval = 2 * time.Second
	// erasureInterval is the longest delay that a pause, a cap or a compaction adds to an erasure.
	erasureInterval = 10 * time.Second
)

// MaintainerConfig holds the dependencies of a Maintainer.
type MaintainerConfig struct {
	Store  *blobstore.Store
	Budget *Budget
	// ScrubInterval is the duration of one pass over all blobs.
	ScrubInterval time.Duration
	Clock         func() time.Time
	Logger        *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Maintainer runs the store's compaction and scrub within the budget. It needs no index.
type Maintainer struct {
	MaintainerConfig
	isScrubRequested atomic.Bool

	pacer     pacer
	compactAt time.Time
	eraseAt   time.Time
	// scrubCredit is the number of bytes that the scrub owes as of creditedAt.
	scrubCredit float64
	creditedAt  time.Time
	// isScrubUrgent is set during the pass that follows the discovery of a corrupt blob.
	isScrubUrgent bool
	hasFailed     bool

	scrubbedBytes, scrubPasses, compactedBytes prometheus.Counter
}

// NewMaintainer returns a maintainer that does nothing until Step or Run is called.
func NewMaintainer(config MaintainerConfig) *Maintainer {
	factory := promauto.With(config.Metrics)
	return &Maintainer{
		MaintainerConfig: config,
		creditedAt:       config.Clock(),
		scrubbedBytes:    newCounter(factory, "photostore_scrub_bytes_total", "Bytes that the scrub has read and verified."),
		scrubPasses:      newCounter(factory, "photostore_scrub_passes_total", "Completed passes of the scrub."),
		compactedBytes:   newCounter(factory, "photostore_compaction_bytes_total", "Bytes that compaction has processed."),
	}
}

// RequestScrub starts a pass at the full speed of the budget, unless one is running: damage is
// rarely confined to one blob. It may be called from any goroutine.
func (m *Maintainer) RequestScrub() { m.isScrubRequested.Store(true) }

// Run calls Step until ctx ends.
func (m *Maintainer) Run(ctx context.Context) { runSteps(ctx, nil, m.Step) }

// Step does one step of compaction and one of the scrub, where due, and returns the delay until the next.
func (m *Maintainer) Step() time.Duration {
	start, usage := m.Clock(), m.Store.Usage()
	m.creditScrub(start, float64(usage.FileBytes-usage.GarbageBytes))
	if usage.Failure == nil && m.eraseDeletedBlobs(start) {
		return 0
	}
	isPaused := m.Budget.isPausedNow()
	// A pause must not keep a full disk from reclaiming space.
	if usage.Failure != nil || isPaused && !usage.Full {
		return maintenanceInterval
	}
	if readyAt := m.Budget.getReadyTime(&m.pacer); start.Before(readyAt) {
		return min(readyAt.Sub(start), maintenanceInterval)
	}
	bytes, err := m.compact(start)
	if err == nil && m.scrubCredit > 0 && !isPaused {
		var scrubbedBytes int64
		scrubbedBytes, err = m.scrub()
		bytes += scrubbedBytes
	}
	if err != nil && !m.hasFailed {
		m.Logger.Warn("disk maintenance failed and will be retried", "error", err)
	}
	if m.hasFailed = err != nil; m.hasFailed {
		return maintenanceInterval
	}
	end := m.Clock()
	if bytes > 0 {
		m.Budget.charge(&m.pacer, start, end, bytes)
	}
	if m.scrubCredit > 0 && !isPaused {
		return 0
	}
	return max(0, m.compactAt.Sub(end))
}

// eraseDeletedBlobs does one step of erasure if it is due, and reports whether more steps follow.
func (m *Maintainer) eraseDeletedBlobs(now time.Time) bool {
	if now.Before(m.eraseAt) {
		return false
	}
	progress, err := m.Store.EraseStep()
	if err != nil {
		m.Logger.Warn("the erasure of deleted blobs failed and will be retried", "error", err)
	} else if !progress.Done {
		return true
	}
	m.eraseAt = now.Add(erasureInterval)
	return false
}

func (m *Maintainer) creditScrub(now time.Time, storedBytes float64) {
	m.scrubCredit += storedBytes * float64(now.Sub(m.creditedAt)) / float64(m.ScrubInterval)
	m.creditedAt = now
	m.isScrubUrgent = m.isScrubUrgent && m.scrubCredit > 0
	if m.isScrubRequested.Swap(false) && !m.isScrubUrgent {
		m.scrubCredit, m.isScrubUrgent = storedBytes, true
	}
	m.scrubCredit = min(m.scrubCredit, storedBytes)
}

func (m *Maintainer) compact(now time.Time) (int64, error) {
	if now.Before(m.compactAt) {
		return 0, nil
	}
	progress, err := m.Store.CompactStep()
	if progress.Done {
		m.compactAt = now.Add(maintenanceInterval)
	}
	m.compactedBytes.Add(float64(progress.Bytes))
	return progress.Bytes, err
}

func (m *Maintainer) scrub() (int64, error) {
	progress, err := m.Store.ScrubStep()
	m.scrubCredit -= float64(progress.Bytes)
	m.scrubbedBytes.Add(float64(progress.Bytes))
	if progress.Done {
		m.scrubPasses.Inc()
		if m.Store.Usage().Blobs == 0 {
			m.scrubCredit = 0
		}
	}
	return progress.Bytes, err
}
