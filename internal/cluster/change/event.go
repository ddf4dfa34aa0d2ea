package change

import (
	"cmp"
	"time"

	"photostore/internal/cluster/model"
)

// Event is a change that a model.NotificationRule has selected. It holds all that its delivery needs, since the
// object, the rule and the bucket may be gone by then.
type Event struct {
	Type   model.EventType `cbor:"1,keyasint,omitempty"`
	Bucket string          `cbor:"2,keyasint,omitempty"`
	Key    string          `cbor:"3,keyasint,omitempty"`
	// Version is zero if the bucket has never had versioning. It may be model.NullVersion.
	Version model.VersionID `cbor:"4,keyasint,omitempty"`
	// Size, MD5 and PartCount are zero for a delete marker.
	Size           int64              `cbor:"5,keyasint,omitempty"`
	MD5            [16]byte           `cbor:"6,keyasint,omitzero"`
	PartCount      int                `cbor:"7,keyasint,omitempty"`
	IsDeleteMarker bool               `cbor:"8,keyasint,omitempty"`
	StorageClass   model.StorageClass `cbor:"9,keyasint,omitempty"`
	RuleID         string             `cbor:"10,keyasint,omitempty"`
	// AccessKeyID is empty if no access key has signed the request.
	AccessKeyID string `cbor:"11,keyasint,omitempty"`
	// Position orders the events of one log entry. It is the same for every destination.
	Position int `cbor:"12,keyasint,omitempty"`
}

// Entry describes the log entry that has caused an Event. Lineage and Index order the entries of all time.
type Entry struct {
	// Lineage also grows at a `member confirm` that may have given up entries.
	Lineage model.Lineage  `cbor:"1,keyasint,omitempty"`
	Index   model.LogIndex `cbor:"2,keyasint,omitempty"`
	// Time is the cluster time, in milliseconds since the Unix epoch, and Uptime that of the index.
	Time   int64         `cbor:"3,keyasint,omitempty"`
	Uptime time.Duration `cbor:"4,keyasint,omitempty"`
}

// QueuedEvent is an Event in a Queue.
type QueuedEvent struct {
	Event
	Entry Entry
	// Sequence is the number of events that the queue had received before this one.
	Sequence uint64
}

// Queue describes the events of one destination. The backlog has the sequences from Head to before Tail.
type Queue struct {
	// ID is never reused.
	ID   uint64 `cbor:"1,keyasint,omitempty"`
	Head uint64 `cbor:"2,keyasint,omitempty"`
	Tail uint64 `cbor:"3,keyasint,omitempty"`
	// DeliveredUntil is a cluster time that no event precedes which the destination has not accepted.
	DeliveredUntil int64 `cbor:"4,keyasint,omitempty"`
	// TrimmedHead was Head when the rows before it were last deleted, at the uptime TrimmedAt.
	TrimmedHead uint64        `cbor:"5,keyasint,omitempty"`
	TrimmedAt   time.Duration `cbor:"6,keyasint,omitempty"`
	// UnreportedLoss is cleared when the destination has accepted its notice, and UnclearedLoss by an operator.
	UnreportedLoss Loss `cbor:"7,keyasint,omitzero"`
	UnclearedLoss  Loss `cbor:"8,keyasint,omitzero"`
}

// Loss says that a destination's events between two cluster times, inclusive, are incomplete. The zero value is none.
type Loss struct {
	// Count is the number of dropped events. Some of them may have been delivered just before.
	Count uint64 `cbor:"1,keyasint,omitempty"`
	Since int64  `cbor:"2,keyasint,omitempty"`
	Until int64  `cbor:"3,keyasint,omitempty"`
	// IsRestore means that a restore has given up changes, whose events may or may not have been delivered.
	IsRestore bool `cbor:"4,keyasint,omitempty"`
}

// Add returns the loss that covers both l and other, which is not zero.
func (l Loss) Add(other Loss) Loss {
	return Loss{
		Count: l.Count + other.Count, Since: min(cmp.Or(l.Since, other.Since), other.Since),
		Until: max(l.Until, other.Until), IsRestore: l.IsRestore || other.IsRestore,
	}
}
