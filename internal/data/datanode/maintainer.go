package datanode

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/diskqueue"
)

const (
	// maintenanceInterval is how often an idle maintainer looks for work.
	maintenanceInterval = 2 * time.Second
	// erasureInterval replaces it for the erasure on a busy disk, and during a pause or a compaction.
	erasureInterval = 10 * time.Second
)

// MaintainerConfig holds the dependencies of a Maintainer.
type MaintainerConfig struct {
	Store *blobstore.Store
	// GetSettings returns the operator's cap and pause.
	GetSettings func() model.Settings
	// ScrubInterval is the duration of one pass over all blobs.
	ScrubInterval time.Duration
	Clock         func() time.Time
	Logger        *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Maintainer runs the store's erasure, and its compaction and scrub within the operator's cap. It needs no index.
type Maintainer struct {
	MaintainerConfig
	isScrubRequested, isErasureRequested atomic.Bool
	wakeups                              chan struct{}

	rateCap   diskqueue.RateCap
	compactAt time.Time
	eraseAt   time.Time
	// erasureYieldsUntil is the end of the turn of compaction and the scrub between two steps of an erasure.
	erasureYieldsUntil time.Time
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
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Maintainer{
		MaintainerConfig: config,
		wakeups:          make(chan struct{}, 1),
		creditedAt:       config.Clock(),
		scrubbedBytes:    newCounter("photostore_scrub_bytes_total", "Bytes that the scrub has read and verified."),
		scrubPasses:      newCounter("photostore_scrub_passes_total", "Completed passes of the scrub."),
		compactedBytes:   newCounter("photostore_compaction_bytes_total", "Bytes that compaction has processed."),
	}
}

// RequestScrub starts a pass in all of the disk's idle time, unless one is running: damage is
// rarely confined to one blob. It may be called from any goroutine.
func (m *Maintainer) RequestScrub() { m.isScrubRequested.Store(true) }

// RequestErasure erases the deleted blobs now, whatever the operator's cap: erasureInterval alone would
// let a nearly full disk fill up. Any goroutine may call it.
func (m *Maintainer) RequestErasure() {
	m.isErasureRequested.Store(true)
	wait.Notify(m.wakeups)
}

// Run calls Step until ctx ends.
func (m *Maintainer) Run(ctx context.Context) { wait.RunSteps(ctx, m.wakeups, m.Step) }

// Step does one step of the work that is due, and returns the delay until the next.
//
// A long erasure gets half of the time. On a hard disk, small blobs can be deleted faster than they are erased,
// and only compaction frees their space.
func (m *Maintainer) Step() time.Duration {
	start, usage := m.Clock(), m.Store.GetUsage()
	m.creditScrub(start, float64(usage.RecordBytes))
	if usage.Failure != nil {
		return maintenanceInterval
	}
	if m.isErasureRequested.Swap(false) {
		m.eraseAt, m.compactAt = start, start
	}
	if !start.Before(m.eraseAt) && !start.Before(m.erasureYieldsUntil) && m.eraseDeletedBlobs(start) {
		end := m.Clock()
		m.erasureYieldsUntil = end.Add(end.Sub(start))
		return 0
	}
	delay := m.compactAndScrub(start, usage.Full)
	if delay > 0 {
		m.erasureYieldsUntil = start
	}
	return max(0, min(delay, m.eraseAt.Sub(m.Clock())))
}

// compactAndScrub does one step of each, where due, and returns the delay until the next.
func (m *Maintainer) compactAndScrub(start time.Time, isFull bool) time.Duration {
	settings := m.GetSettings()
	isPaused := settings.BackgroundPaused
	// A pause must not keep a full disk from reclaiming space.
	if isPaused && !isFull {
		return maintenanceInterval
	}
	if readyAt := m.rateCap.GetReadyTime(settings.BackgroundBytesPerSecond); start.Before(readyAt) {
		return min(readyAt.Sub(start), maintenanceInterval)
	}
	bytes, err := m.runCompactionStep(start)
	if err == nil && m.scrubCredit > 0 && !isPaused {
		var scrubbedBytes int64
		scrubbedBytes, err = m.runScrubStep()
		bytes += scrubbedBytes
	}
	if err != nil && !m.hasFailed {
		m.Logger.Warn("disk maintenance failed and will be retried", "error", err)
	}
	m.hasFailed = err != nil
	if m.hasFailed {
		return maintenanceInterval
	}
	m.rateCap.ChargeBytes(start, bytes, settings.BackgroundBytesPerSecond)
	if m.scrubCredit > 0 && !isPaused {
		return 0
	}
	return max(0, m.compactAt.Sub(m.Clock()))
}

// eraseDeletedBlobs does one step of erasure, and reports whether more steps follow.
func (m *Maintainer) eraseDeletedBlobs(now time.Time) bool {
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

func (m *Maintainer) runCompactionStep(now time.Time) (int64, error) {
	if now.Before(m.compactAt) {
		return 0, nil
	}
	progress, err := m.Store.CompactStep()
	if progress.Done {
		m.compactAt = now.Add(maintenanceInterval)
		if !m.Store.ShouldDeferReclaim() && m.compactAt.Before(m.eraseAt) {
			m.eraseAt = m.compactAt
		}
	}
	m.compactedBytes.Add(float64(progress.Bytes))
	return progress.Bytes, err
}

func (m *Maintainer) runScrubStep() (int64, error) {
	m.Store.DateScrubPass(m.Clock())
	progress, err := m.Store.ScrubStep()
	m.scrubCredit -= float64(progress.Bytes)
	m.scrubbedBytes.Add(float64(progress.Bytes))
	if progress.Done {
		m.scrubPasses.Inc()
		if m.Store.GetUsage().Blobs == 0 {
			m.scrubCredit = 0
		}
	}
	return progress.Bytes, err
}
