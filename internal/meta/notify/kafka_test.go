package notify

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/notify/notifytest"
)

func (f *fixture) startBrokers(options ...kfake.Opt) (*kfake.Cluster, model.Destination) {
	cluster, err := kfake.NewCluster(append(options, kfake.NumBrokers(3), kfake.SeedTopics(4, "events"))...)
	require.NoError(f, err)
	f.Cleanup(cluster.Close)
	settings := &model.Kafka{Brokers: cluster.ListenAddrs(), Topic: "events"}
	return cluster, model.Destination{Name: "kafka", MaxBacklog: 1 << 20, Kafka: settings}
}

// consumeEvents reads the topic until it has had count different events.
func (f *fixture) consumeEvents(destination model.Destination, count int) {
	opened, err := openSink(&destination)
	require.NoError(f, err)
	client, err := kgo.NewClient(append(opened.(*kafkaSink).options, kgo.ConsumeTopics("events"))...)
	require.NoError(f, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(f.Context(), testTimeout)
	defer cancel()
	var receiver notifytest.Receiver
	for events := []notifytest.Event{}; len(events) < count; events, _ = receiver.ListEvents() {
		fetches := client.PollFetches(ctx)
		require.NoError(f, fetches.Err())
		for record := range fetches.RecordsAll() {
			var document notifytest.Document
			require.NoError(f, json.Unmarshal(record.Value, &document))
			require.Len(f, document.Records, 1)
			require.Equal(f, "photos/"+document.Records[0].S3.Object.Key, string(record.Key))
			receiver.RecordDocument(&document)
		}
	}
	f.requireEvents(&receiver, count)
}

func refuseProduction(request *kmsg.ProduceRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.ProduceResponse)
	for _, topic := range request.Topics {
		answer := kmsg.ProduceResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID}
		for _, partition := range topic.Partitions {
			answer.Partitions = append(answer.Partitions, kmsg.ProduceResponseTopicPartition{
				Partition: partition.Partition, ErrorCode: kerr.TopicAuthorizationFailed.Code,
			})
		}
		response.Topics = append(response.Topics, answer)
	}
	return response
}

func TestKafkaKeepsTheOrderThroughRefusalsAndNewPartitionLeaders(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	cluster, destination := f.startBrokers()
	var requestCount atomic.Int64
	cluster.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		cluster.KeepControl()
		if count := requestCount.Add(1); count%5 != 2 || count > 20 {
			return nil, nil, false
		}
		return refuseProduction(request.(*kmsg.ProduceRequest)), nil, true
	})
	f.addDestination(destination)
	for range 3 {
		stop := f.startTerm()
		for range 2 {
			f.putObjects(1000)
			f.waitForStatus(0, isDrained)
			cluster.ShufflePartitionLeaders()
		}
		stop()
	}
	f.consumeEvents(destination, 6000)
}

func TestKafkaUsesTLSAndSASL(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(nil) // It lends its certificate.
	server.Close()
	for _, mechanism := range []string{"plain", "scram-sha-256", "scram-sha-512"} {
		t.Run(mechanism, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			_, valid := f.startBrokers(kfake.TLS(server.TLS), kfake.EnableSASL(),
				kfake.Superuser(strings.ToUpper(mechanism), "user", "hidden"))
			valid.Authorities = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
			kafka := valid.Kafka
			kafka.UsesTLS, kafka.Mechanism, kafka.User, kafka.Password = true, mechanism, "user", "hidden"
			invalid := valid
			invalid.Name, invalid.Kafka = "invalid", new(*kafka)
			invalid.Kafka.Password = "hidden too"
			f.addDestination(valid)
			f.addDestination(invalid)
			f.putObjects(20)
			f.startTerm()
			f.waitForStatus(0, isDrained)
			f.consumeEvents(valid, 20)
			status := f.waitForStatus(1, isFailing)
			require.EqualValues(t, 20, status.Backlog)
			require.NotContains(t, status.LastError+status.Target, "hidden")
		})
	}
}
