package model

// MaxDestinationCount bounds the rows that one log entry writes for its events.
const MaxDestinationCount = 32

// Destination is a receiver of S3 events that an operator has created. Exactly one of Webhook and Kafka is set.
// It holds secrets, and never leaves the metadata group except in a backup. One that came from the index is immutable.
type Destination struct {
	Name string `cbor:"1,keyasint,omitempty"`
	// MaxBacklog is the number of undelivered events beyond which the oldest are dropped.
	MaxBacklog uint64   `cbor:"2,keyasint,omitempty"`
	Webhook    *Webhook `cbor:"3,keyasint,omitempty"`
	Kafka      *Kafka   `cbor:"4,keyasint,omitempty"`
	// Authorities, unless empty, are the PEM certificates that replace the system's roots.
	Authorities []byte `cbor:"5,keyasint,omitempty"`
}

// Webhook is an HTTP endpoint.
type Webhook struct {
	// URL may have credentials in any part but its scheme and host.
	URL string `cbor:"1,keyasint,omitempty"`
	// Secret is the signing secret, in the form of the Standard Webhooks specification.
	Secret string `cbor:"2,keyasint,omitempty"`
	// BatchSize bounds the events in a request, and ConnectionCount the concurrent requests.
	BatchSize       int `cbor:"3,keyasint,omitempty"`
	ConnectionCount int `cbor:"4,keyasint,omitempty"`
}

// Kafka is a topic of a Kafka cluster.
type Kafka struct {
	Brokers []string `cbor:"1,keyasint,omitempty"`
	Topic   string   `cbor:"2,keyasint,omitempty"`
	UsesTLS bool     `cbor:"3,keyasint,omitempty"`
	// Mechanism is empty, or the SASL mechanism that uses User and Password.
	Mechanism string `cbor:"4,keyasint,omitempty"`
	User      string `cbor:"5,keyasint,omitempty"`
	Password  string `cbor:"6,keyasint,omitempty"`
}

// GetKind returns "webhook" or "kafka".
func (d *Destination) GetKind() string {
	if d.Kafka != nil {
		return "kafka"
	}
	return "webhook"
}

// FormatARN returns the text that names the destination in a bucket's notification configuration.
func (d *Destination) FormatARN() string { return "arn:photostore:sqs::" + d.Name + ":" + d.GetKind() }
