package notify

import (
	"cmp"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/index/query"
)

// maxLag equals the threshold of the alert PhotostoreEventsBehind.
const maxLag = time.Minute

// ListDestinations returns the status of each destination, oldest first.
func (r *Runner) ListDestinations() ([]statusapi.EventDestination, error) {
	statuses := []statusapi.EventDestination{}
	err := r.index.ReadView(func(v *query.View) {
		for position, destination := range v.Destinations {
			statuses = append(statuses, r.describeDestination(v, destination, &v.EventQueues[position]))
		}
	})
	return statuses, err
}

func (r *Runner) describeDestination(
	v *query.View, destination *model.Destination, queue *change.Queue,
) statusapi.EventDestination {
	status := statusapi.EventDestination{
		Name: destination.Name, ARN: destination.FormatARN(), Target: formatTarget(destination),
		Backlog: queue.Tail - queue.Head, MaxBacklog: destination.MaxBacklog,
	}
	if events := v.ReadEvents(queue.ID, queue.Head, 1); len(events) > 0 {
		entry := events[0].Entry
		status.LagSeconds = (v.Uptime - entry.Uptime).Round(time.Second).Seconds()
		status.OldestEventTime = time.UnixMilli(v.LimitByClockResets(entry.Index, entry.Time)).UTC()
	}
	if loss := queue.UnclearedLoss; loss != (change.Loss{}) {
		status.Loss = &statusapi.EventLoss{
			Count: loss.Count, Since: time.UnixMilli(loss.Since).UTC(), IsRestore: loss.IsRestore,
			// The status is sent with whole seconds.
			Until: time.UnixMilli(loss.Until).UTC().Truncate(time.Second).Add(time.Second),
		}
	}
	if d := r.findDelivery(queue.ID); d != nil {
		if _, err := d.getState(); err != nil {
			status.LastError = fmt.Sprintf("%.300s", err)
		}
	}
	return status
}

func formatTarget(destination *model.Destination) string {
	if kafka := destination.Kafka; kafka != nil {
		return "topic " + kafka.Topic + " at " + strings.Join(kafka.Brokers, ",")
	}
	if destination.Webhook != nil {
		if target, err := url.Parse(destination.Webhook.URL); err == nil {
			return target.Scheme + "://" + target.Host
		}
	}
	return ""
}

// AddToStatus adds the destinations and the advice on them.
func (r *Runner) AddToStatus(status *statusapi.Status) (err error) {
	status.EventDestinations, err = r.ListDestinations()
	for _, destination := range status.EventDestinations {
		subject := "the event destination " + destination.Name
		if loss := destination.Loss; loss != nil {
			cause := fmt.Sprintf("its backlog overflowed and dropped %d", loss.Count)
			if loss.IsRestore {
				cause = "a restore gave up changes"
			}
			status.Advice = append(status.Advice, statusapi.Advice{
				Problem: fmt.Sprintf("%s has incomplete events from %s to %s, because %s", subject,
					loss.Since.Format(time.RFC3339), loss.Until.Format(time.RFC3339), cause),
				Remedy:  "compare the receiver's state with a listing of the buckets, and then clear the loss",
				Command: "photostore notify clear-loss " + destination.Name,
			})
		}
		lag := time.Duration(destination.LagSeconds) * time.Second
		if !status.Settings.IsClosed && (lag > maxLag || (lag > maxRetryDelay && destination.LastError != "")) {
			status.Advice = append(status.Advice, statusapi.Advice{
				Problem: fmt.Sprintf("%s is %s behind, with %d of at most %d events: %s", subject, lag,
					destination.Backlog, destination.MaxBacklog,
					cmp.Or(destination.LastError, "no request has failed")),
				Remedy: "repair the receiver, or correct the settings with `photostore notify add --replace`",
			})
		}
	}
	return err
}

var (
	destinationLabel = []string{"destination"}

	backlogMetric = prometheus.NewDesc("photostore_event_backlog",
		"Events that a destination has not accepted yet.", destinationLabel, nil)
	lagMetric = prometheus.NewDesc("photostore_event_lag_seconds",
		"Age of the oldest event in a destination's backlog.", destinationLabel, nil)
	lossMetric = prometheus.NewDesc("photostore_event_loss",
		"1 from the loss of a destination's events until an operator clears it.", destinationLabel, nil)
)

// collector exports the status of the destinations while the node leads.
type collector struct{ *Runner }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- backlogMetric
	descriptions <- lagMetric
	descriptions <- lossMetric
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	c.mutex.Lock()
	isRunning := c.deliveries != nil
	c.mutex.Unlock()
	if !isRunning {
		return
	}
	statuses, _ := c.ListDestinations() // The node stops if it cannot read its index.
	for _, status := range statuses {
		values := map[*prometheus.Desc]float64{
			backlogMetric: float64(status.Backlog), lagMetric: status.LagSeconds, lossMetric: 0,
		}
		if status.Loss != nil {
			values[lossMetric] = 1
		}
		for description, value := range values {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, status.Name)
		}
	}
}
