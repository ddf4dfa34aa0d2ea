package notify

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"time"

	"photostore/internal/cluster/model"
)

// sendTimeout bounds a request to a webhook, and a write to Kafka.
const sendTimeout = 15 * time.Second

// sink sends to one destination. It is not safe for concurrent use. Its errors appear in the status, so they contain
// no secret and no object key.
type sink interface {
	// getPageSize returns the number of messages that keeps the destination busy.
	getPageSize() int
	// sendMessages sends no message unless the destination accepts the earlier ones of its key first. It returns, in
	// order, those that are not known to be accepted. It may return some without an error.
	sendMessages(ctx context.Context, messages []message) (remaining []message, err error)
	// sendNotice sends a document that belongs to no key.
	sendNotice(ctx context.Context, body []byte) error
	close()
}

// openSink opens no connection.
func openSink(destination *model.Destination) (sink, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if len(destination.Authorities) > 0 {
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(destination.Authorities) {
			return nil, errors.New("the file of certificate authorities has no PEM certificate")
		}
	}
	switch {
	case (destination.Webhook == nil) == (destination.Kafka == nil):
		return nil, errors.New("a destination needs either a webhook URL or Kafka brokers")
	case destination.Webhook != nil:
		return openWebhook(destination.Webhook, config)
	}
	return openKafka(destination.Kafka, config)
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,79}$`)

// ValidateDestination returns the reason why no event could be sent to destination, as far as its settings show.
func ValidateDestination(destination *model.Destination) error {
	if !validName.MatchString(destination.Name) {
		return fmt.Errorf("the name %.100q must have 1 to 80 letters, digits, hyphens and underscores, "+
			"and begin with a letter or a digit", destination.Name)
	}
	if destination.MaxBacklog == 0 {
		return errors.New("the maximum backlog is 0, expected at least 1")
	}
	opened, err := openSink(destination)
	if err == nil {
		opened.close()
	}
	return err
}
