package notify

import (
	"context"
	"crypto/tls"
	"fmt"
	"regexp"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"photostore/internal/cluster/model"
)

var validTopic = regexp.MustCompile(`^[A-Za-z0-9._-]{1,249}$`)

// kafkaSink writes one record for each event, keyed by BUCKET/KEY, so that the events of a key share a partition. The
// client is an idempotent producer that waits for all in-sync replicas.
type kafkaSink struct {
	options []kgo.Opt
	// client is nil before the first write and after a failure, which leaves its producer's sequences unknown.
	client *kgo.Client
}

func openKafka(settings *model.Kafka, config *tls.Config) (sink, error) {
	if !validTopic.MatchString(settings.Topic) {
		return nil, fmt.Errorf("the topic %.300q must have 1 to 249 letters, digits, dots, hyphens and underscores",
			settings.Topic)
	}
	for _, broker := range settings.Brokers {
		if broker == "" || broker[0] == ':' { // The client would connect to the metadata leader's own host.
			return nil, fmt.Errorf("the broker %.100q must have the form HOST:PORT", broker)
		}
	}
	options := []kgo.Opt{
		kgo.SeedBrokers(settings.Brokers...), kgo.ClientID(storeName), kgo.DefaultProduceTopic(settings.Topic),
		kgo.AllowAutoTopicCreation(), kgo.DisableClientMetrics(),
		// A page is buffered as a whole before any of it is sent, so a failed record fails all later ones of its
		// partition. The page exceeds maxPageSize by the rest of its last row.
		kgo.ManualFlushing(), kgo.MaxBufferedRecords(1 << 20),
	}
	if settings.UsesTLS {
		options = append(options, kgo.DialTLSConfig(config))
	}
	account := scram.Auth{User: settings.User, Pass: settings.Password}
	switch settings.Mechanism {
	case "":
	case "plain":
		options = append(options, kgo.SASL(plain.Auth{User: settings.User, Pass: settings.Password}.AsMechanism()))
	case "scram-sha-256":
		options = append(options, kgo.SASL(account.AsSha256Mechanism()))
	case "scram-sha-512":
		options = append(options, kgo.SASL(account.AsSha512Mechanism()))
	default:
		return nil, fmt.Errorf("the SASL mechanism is %.64q, expected plain, scram-sha-256 or scram-sha-512",
			settings.Mechanism)
	}
	return &kafkaSink{options: options}, kgo.ValidateOpts(options...)
}

func (k *kafkaSink) close() {
	if k.client != nil {
		k.client.Close()
		k.client = nil
	}
}

func (k *kafkaSink) getPageSize() int { return maxPageSize }

func (k *kafkaSink) sendMessages(ctx context.Context, messages []message) (remaining []message, _ error) {
	records := make([]*kgo.Record, len(messages))
	for position, m := range messages {
		records[position] = kgo.KeySliceRecord([]byte(m.key), encodeBody(messages[position:position+1]))
	}
	isStored, err := k.produceRecords(ctx, records)
	for position, m := range messages {
		if !isStored[position] {
			remaining = append(remaining, m)
		}
	}
	return remaining, err
}

func (k *kafkaSink) sendNotice(ctx context.Context, body []byte) error {
	_, err := k.produceRecords(ctx, []*kgo.Record{kgo.SliceRecord(body)})
	return err
}

func (k *kafkaSink) connect(ctx context.Context) (err error) {
	if k.client != nil {
		return nil
	}
	if k.client, err = kgo.NewClient(k.options...); err != nil {
		return err
	}
	// A write would retry until its timeout, and hide the cause.
	if err = k.client.Ping(ctx); err != nil {
		k.close()
	}
	return err
}

func (k *kafkaSink) produceRecords(ctx context.Context, records []*kgo.Record) (isStored []bool, _ error) {
	ctx, cancelTimeout := context.WithTimeoutCause(ctx, sendTimeout,
		fmt.Errorf("the brokers have not confirmed a write within %s", sendTimeout))
	defer cancelTimeout()
	isStored = make([]bool, len(records))
	if err := k.connect(ctx); err != nil {
		return isStored, err
	}
	// The first failure keeps the records that are not yet sent from passing it.
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var unanswered sync.WaitGroup
	unanswered.Add(len(records))
	for position, record := range records {
		k.client.Produce(ctx, record, func(_ *kgo.Record, err error) {
			if isStored[position] = err == nil; err != nil {
				fail(err)
			}
			unanswered.Done()
		})
	}
	_ = k.client.Flush(ctx) // Its only error is that of ctx.
	if ctx.Err() != nil {
		k.close() // This answers the remaining records.
	}
	unanswered.Wait()
	return isStored, context.Cause(ctx)
}
