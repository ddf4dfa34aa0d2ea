package indexquery

import (
	"time"

	"photostore/internal/cluster/model"
)

// MaxStripesPerQuery bounds Query.Stripes.
const MaxStripesPerQuery = 1024

// QueueReason says why a blob is in the coding queue. The values are stored.
type QueueReason uint8

// The reasons.
const (
	// ReasonTransition belongs to a blob that has replicas.
	ReasonTransition QueueReason = iota
	// ReasonRewrite belongs to a member of a damaged stripe, which may hold a deleted blob.
	ReasonRewrite
	// ReasonPadding belongs to a member of a stripe with much padding. It may stay there.
	ReasonPadding
)

// QueuedBlob is a blob that awaits a stripe.
type QueuedBlob struct {
	_      struct{} `cbor:",toarray"`
	Blob   model.BlobRef
	Reason QueueReason
	// Since is the generation in which the blob got that reason.
	Since model.Generation
}

// CodingQuery reads up to Limit blobs of the coding queue, by size and then by ID, from From, inclusive.
type CodingQuery struct {
	From  model.BlobRef `cbor:"1,keyasint"`
	Limit int           `cbor:"2,keyasint,omitempty"`
	// DamagedFrom asks for CodingPage.DamagedStripes, from that position in the order of their damage.
	DamagedFrom *DamagePosition `cbor:"820,keyasint,omitempty"`
	// GroupFrom asks for CodingPage.GroupStripes, from that stripe ID to the end of its group.
	GroupFrom *model.BlobID `cbor:"821,keyasint,omitempty"`
}

// MaxStripesPerPage bounds each list of stripes in a CodingPage. A shorter list is the last.
const MaxStripesPerPage = 512

// DamagePosition orders the damaged stripes.
type DamagePosition struct {
	_          struct{} `cbor:",toarray"`
	Generation model.Generation
	Stripe     model.BlobID
}

// ListedStripe is a stripe with the members that still live in it.
type ListedStripe struct {
	_           struct{} `cbor:",toarray"`
	ID          model.BlobID
	LiveMembers []model.BlobRef
	// DamagedIn is nil unless the stripe is damaged.
	DamagedIn *model.Generation
}

// CodingPage answers a CodingQuery.
type CodingPage struct {
	Blobs []QueuedBlob `cbor:"1,keyasint,omitempty"`
	// Next is the From of the next page, or nil at the end of the queue.
	Next   *model.BlobRef `cbor:"2,keyasint,omitempty"`
	Counts CodingCounts   `cbor:"3,keyasint"`
	// OldestDamage is the generation in which the oldest damaged stripe became one, or nil if there is none.
	// No stripe of the index holds a blob that was purged in an earlier generation.
	OldestDamage *model.Generation `cbor:"4,keyasint,omitempty"`
	// OldestDamageAge is the uptime since a stripe of that generation was damaged.
	OldestDamageAge time.Duration `cbor:"1170,keyasint,omitempty"`

	DamagedStripes []ListedStripe `cbor:"820,keyasint,omitempty"`
	GroupStripes   []ListedStripe `cbor:"821,keyasint,omitempty"`
}

// CodingCounts describes the erasure coding of the whole index. A stripe is damaged from the moment at which a member
// leaves it until it is purged.
type CodingCounts struct {
	QueuedBlobs    int64 `cbor:"1,keyasint,omitempty"`
	Stripes        int64 `cbor:"2,keyasint,omitempty"`
	DamagedStripes int64 `cbor:"3,keyasint,omitempty"`
}
