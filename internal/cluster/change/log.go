package change

import "photostore/internal/cluster/model"

// From model.Format5 on, the index keeps a log of the changes that destroy a version in a bucket that has or had
// versioning. They are few, so it reaches back for most of an erasure interval.

// Log selects a log. The values are stored, and zero names a log of model.Format5 that has never had a record.
type Log uint8

const (
	// LogDestructions is the only log in use.
	LogDestructions Log = 1
	// LogCount is the number of logs whose state is stored.
	LogCount Log = 2
)

// Horizon is the last log entry whose changes the log lacks. It is zero if the log has all that there ever were.
type Horizon struct {
	Index model.LogIndex `cbor:"1,keyasint,omitempty"`
	// Time is the entry's cluster time.
	Time int64 `cbor:"2,keyasint,omitempty"`
}

// Query reads the changes of the log entries after After, in order.
type Query struct {
	Log   Log            `cbor:"1,keyasint,omitempty"`
	After model.LogIndex `cbor:"2,keyasint,omitempty"`
	// Bucket, unless zero, and Prefix select the keys.
	Bucket model.BucketID `cbor:"3,keyasint,omitempty"`
	Prefix string         `cbor:"4,keyasint,omitempty"`
}

// Page answers a Query with whole log entries. The reader has missed changes if Horizon.Index exceeds Query.After.
type Page struct {
	Changes []Change `cbor:"1,keyasint,omitempty"`
	// End is the After of the next page. Unless IsTruncated is set, it is the last applied entry.
	End         model.LogIndex `cbor:"2,keyasint,omitempty"`
	IsTruncated bool           `cbor:"3,keyasint,omitempty"`
	Horizon     Horizon        `cbor:"4,keyasint,omitzero"`
}
