package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/notify/notifytest"
)

// receiver times each event from its eventTime, which the leader assigns before it replicates the change.
type receiver struct {
	notifytest.Receiver
	delay  time.Duration
	isDown atomic.Bool

	mutex                     sync.Mutex
	latencies                 []time.Duration
	firstArrival, lastArrival time.Time
}

// start returns a destination with the defaults of `photostore notify add`. Its server runs until the process exits.
func (r *receiver) start(ctx context.Context, kind string) (*model.Destination, error) {
	destination := &model.Destination{Name: destinationName, MaxBacklog: math.MaxInt64}
	if kind != "kafka" {
		r.ChooseStatus = func(document *notifytest.Document) int {
			if r.isDown.Load() {
				return http.StatusServiceUnavailable
			}
			r.recordArrival(document)
			time.Sleep(r.delay)
			return http.StatusOK
		}
		destination.Webhook = &model.Webhook{
			URL: httptest.NewServer(r).URL, Secret: notifytest.Secret, BatchSize: 100, ConnectionCount: 16,
		}
		return destination, nil
	}
	const topic, partitionCount = "events", 12
	brokers, err := kfake.NewCluster(kfake.SeedTopics(partitionCount, topic))
	if err != nil {
		return nil, err
	}
	destination.Kafka = &model.Kafka{Brokers: brokers.ListenAddrs(), Topic: topic}
	consumer, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.ConsumeTopics(topic))
	if err == nil {
		go r.consumeRecords(ctx, consumer)
	}
	return destination, err
}

func (r *receiver) consumeRecords(ctx context.Context, consumer *kgo.Client) {
	for ctx.Err() == nil {
		var decoders sync.WaitGroup
		consumer.PollFetches(ctx).EachPartition(func(partition kgo.FetchTopicPartition) {
			decoders.Go(func() {
				for _, record := range partition.Records {
					var document notifytest.Document
					_ = json.Unmarshal(record.Value, &document) // A malformed event is then missing.
					r.recordArrival(&document)
					r.RecordDocument(&document)
				}
			})
		})
		decoders.Wait()
	}
}

func (r *receiver) recordArrival(document *notifytest.Document) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastArrival = time.Now(); r.firstArrival.IsZero() {
		r.firstArrival = r.lastArrival
	}
	for _, event := range document.Records {
		eventTime, _ := time.Parse(time.RFC3339, event.EventTime) // A malformed time gives a huge latency.
		r.latencies = append(r.latencies, r.lastArrival.Sub(eventTime))
	}
}

// printSummary returns the number of different events, and a violation of their order.
func (r *receiver) printSummary(kind string) (int, error) {
	events, violation := r.ListEvents()
	if len(events) == 0 {
		return 0, errors.New("no event has arrived")
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slices.Sort(r.latencies)
	getPercentile := func(percent int) int64 { return r.latencies[(len(r.latencies)-1)*percent/100].Milliseconds() }
	fmt.Printf("%s: %d events, %d repeated, %.0f events/s, p50 %d ms, p99 %d ms, max %d ms\n", kind, len(events),
		len(r.latencies)-len(events), float64(len(events))/r.lastArrival.Sub(r.firstArrival).Seconds(),
		getPercentile(50), getPercentile(99), getPercentile(100))
	return len(events), violation
}
