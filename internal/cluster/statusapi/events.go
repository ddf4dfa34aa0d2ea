package statusapi

import "time"

// EventDestination describes a receiver of S3 events, without its secrets.
type EventDestination struct {
	Name string `json:"name"`
	ARN  string `json:"arn"`
	// Target is the scheme and the host of a webhook, or the brokers and the topic of Kafka.
	Target string `json:"target"`
	// Backlog counts the events that the destination has not accepted yet.
	Backlog    uint64 `json:"backlog"`
	MaxBacklog uint64 `json:"max_backlog"`
	// LagSeconds is the age of the oldest of them, to about a second, and OldestEventTime its cluster time or zero.
	LagSeconds      float64   `json:"lag_seconds"`
	OldestEventTime time.Time `json:"oldest_event_time,omitzero"`
	// LastError is empty unless the last attempt has failed.
	LastError string `json:"last_error"`
	// Loss is nil unless events were lost since an operator last cleared it.
	Loss *EventLoss `json:"loss"`
}

// EventLoss says that a destination's events between two times are incomplete.
type EventLoss struct {
	// Count is the number of events that an overflow has dropped.
	Count uint64    `json:"count"`
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
	// IsRestore means that `restore --accept-loss` has given up changes.
	IsRestore bool `json:"restore"`
}
