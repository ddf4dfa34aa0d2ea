package indexquery

import "photostore/internal/cluster/model"

// StaleLabels describes the stale lists of blobs. On the data disks, such a list still has the key or the attributes
// of a version that no longer has it. Only copies of that version do, and they are to get their own blobs.
type StaleLabels struct {
	Count int64 `cbor:"1,keyasint,omitempty"`
	// Oldest is the generation in which the oldest list became stale, or nil if there is none.
	Oldest *model.Generation `cbor:"2,keyasint,omitempty"`
	// OldestReleased is GenerationEnd.OldestReleasedLabel of the present generation.
	OldestReleased *model.Generation `cbor:"3,keyasint,omitempty"`
}

// StaleCopy names a version that has a stale list.
type StaleCopy struct {
	_       struct{} `cbor:",toarray"`
	Bucket  string
	Key     string
	Version model.VersionID
}
