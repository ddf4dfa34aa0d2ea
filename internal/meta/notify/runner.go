// Package notify delivers the index's event queues to webhooks and to Kafka. It runs on the metadata leader.
//
// The index writes each event together with its change, and keeps it until the leader has committed that its
// destination has accepted it. A new leader therefore repeats a few events, and skips none.
package notify

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/query"
)

const (
	// acknowledgeInterval separates the commits of progress. A new leader repeats the events of about that long.
	acknowledgeInterval = 100 * time.Millisecond
	failureLogInterval  = 10 * time.Second
)

// Index is the member's copy of the index.
type Index interface {
	ReadView(read func(*query.View)) error
}

// Runner belongs to a metadata node, and runs during each term that the node leads.
type Runner struct {
	index Index
	// waitUntilStored returns nil once the recovery log has the applied entry at an index.
	waitUntilStored     func(context.Context, model.LogIndex) error
	logger              *slog.Logger
	failureLog          rate.Sometimes
	delivered, failures *prometheus.CounterVec

	mutex sync.Mutex
	// deliveries is keyed by change.Queue.ID. It is nil unless Run is running.
	deliveries map[uint64]*delivery
}

// NewRunner registers the metrics of events.
func NewRunner(
	index Index, waitUntilStored func(context.Context, model.LogIndex) error, logger *slog.Logger,
	registry prometheus.Registerer,
) *Runner {
	newCounter := func(name, help string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, destinationLabel)
	}
	r := &Runner{
		index: index, waitUntilStored: waitUntilStored, logger: logger,
		failureLog: rate.Sometimes{Interval: failureLogInterval},
		delivered:  newCounter("photostore_events_delivered_total", "Events that a destination has accepted."),
		failures:   newCounter("photostore_event_delivery_failures_total", "Failed attempts to deliver events."),
	}
	registry.MustRegister(collector{r})
	return r
}

// Run delivers events until ctx ends. What commit fails to commit is passed to it again.
func (r *Runner) Run(ctx context.Context, commit func(context.Context, []indexcmd.Command) bool) {
	var workers sync.WaitGroup
	wait.Repeat(ctx, acknowledgeInterval, func() {
		var destinations []*model.Destination
		var queues []change.Queue
		if r.index.ReadView(func(v *query.View) { destinations, queues = v.Destinations, v.EventQueues }) != nil {
			return
		}
		commands := r.planAcknowledgements(queues)
		r.updateDeliveries(ctx, &workers, destinations, queues)
		if len(commands) > 0 {
			commit(ctx, commands)
		}
	})
	workers.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deliveries = nil
}

func (r *Runner) findDelivery(queueID uint64) *delivery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.deliveries[queueID]
}

func (r *Runner) planAcknowledgements(queues []change.Queue) (commands []indexcmd.Command) {
	for _, queue := range queues {
		d := r.findDelivery(queue.ID)
		if d == nil {
			continue
		}
		progress, _ := d.getState()
		hasReportedLoss := queue.UnreportedLoss != change.Loss{} && queue.UnreportedLoss == progress.ReportedLoss
		if progress.Head > queue.Head || hasReportedLoss {
			commands = append(commands, indexcmd.Command{AcknowledgeEvents: &progress})
		}
	}
	return commands
}

// updateDeliveries leaves one delivery running for each of destinations.
func (r *Runner) updateDeliveries(
	ctx context.Context, workers *sync.WaitGroup, destinations []*model.Destination, queues []change.Queue,
) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.deliveries == nil {
		r.deliveries = map[uint64]*delivery{}
	}
	for id, d := range r.deliveries {
		if !slices.Contains(destinations, d.destination) {
			d.stop()
			delete(r.deliveries, id)
		}
	}
	for position, destination := range destinations {
		if id := queues[position].ID; r.deliveries[id] == nil {
			deliveryCtx, stop := context.WithCancel(ctx)
			d := &delivery{Runner: r, destination: destination, queueID: id, stop: stop}
			d.acceptedCount = r.delivered.WithLabelValues(destination.Name)
			d.failureCount = r.failures.WithLabelValues(destination.Name)
			d.progress.Queue, r.deliveries[id] = id, d
			workers.Go(func() { d.run(deliveryCtx) })
		}
	}
}
