package indexquery

import "photostore/internal/cluster/model"

// GenerationEnd relates a generation to the clock and to the progress of deletions. Its field numbers
// are stored.
type GenerationEnd struct {
	Generation model.Generation `cbor:"1,keyasint,omitempty"`
	// Time is the leader's clock at the end of Generation, in milliseconds since the Unix epoch.
	Time int64 `cbor:"2,keyasint,omitempty"`
	// By then, the blobs that were released in the generations below PurgedBelow had left the index.
	PurgedBelow model.Generation `cbor:"3,keyasint,omitempty"`
	// OldestReleasedLabel is the oldest generation in which a list of blobs became stale, among those that were
	// released since the previous record of the log. It is nil if there is none.
	OldestReleasedLabel *model.Generation `cbor:"873,keyasint,omitempty"`
}
