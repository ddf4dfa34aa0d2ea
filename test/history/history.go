// Package history records what concurrent S3 clients send and receive, and checks the record against
// promises P1 to P4 and invariant I6. It shares no code with the store, and works with any S3 endpoint.
//
// Linearizability is compositional, so the load is cut into groups: each has a few keys under a new
// prefix, a few clients and a bounded number of operations, and is checked by itself.
package history

import (
	"fmt"
	"time"
)

// maxKeyCount is the largest number of keys in a group.
const maxKeyCount = 3

// Value identifies the content of one write within its group. Values count from 1.
type Value int32

// The values that name no content.
const (
	absent       Value = 0
	deleteMarker Value = 0xD000
)

// Kind is the type of an operation.
type Kind string

// The kinds. A range request is a get, and a completed multipart upload is a put.
const (
	kindPut           Kind = "put"
	kindDelete        Kind = "delete"
	kindDeleteVersion Kind = "delete-version"
	kindGet           Kind = "get"
	kindGetVersion    Kind = "get-version"
	kindList          Kind = "list"
	kindListVersions  Kind = "list-versions"
	// kindCopy writes Value to Key, provided that SourceKey has the value Expected.
	kindCopy Kind = "copy"

	kindPutTags Kind = "put-tags"
	kindGetTags Kind = "get-tags"
	kindPutACL  Kind = "put-acl"
	kindGetACL  Kind = "get-acl"
	// kindSelfCopy replaces the metadata, keeps the content and the tags, and resets the ACL.
	kindSelfCopy    Kind = "self-copy"
	kindGetMetadata Kind = "get-metadata"

	kindCreateBucket  Kind = "create-bucket"
	kindDeleteBucket  Kind = "delete-bucket"
	kindPutBucketTags Kind = "put-bucket-tags"
	kindGetBucketTags Kind = "get-bucket-tags"
)

func (k Kind) isMutation() bool {
	return k == kindPut || k == kindDelete || k == kindDeleteVersion || k.isAttributeMutation() || k.isBucketMutation()
}

func (k Kind) isAttributeMutation() bool {
	return k == kindPutTags || k == kindPutACL || k == kindSelfCopy
}

func (k Kind) isBucketMutation() bool {
	return k == kindCreateBucket || k == kindDeleteBucket || k == kindPutBucketTags
}

// Outcome is what the client learned about an operation.
type Outcome string

const (
	outcomeSucceeded Outcome = "succeeded"
	// outcomeRejected means that the precondition was false, that the object of an attribute mutation
	// was absent, or that the bucket to delete was not empty.
	outcomeRejected Outcome = "rejected"
	// outcomeNoBucket means that the group's own bucket did not exist.
	outcomeNoBucket Outcome = "no-bucket"
	// outcomeIndeterminate is a mutation that got a 5xx status or no answer.
	outcomeIndeterminate Outcome = "indeterminate"
	// outcomeFailed had no effect and returned no data.
	outcomeFailed Outcome = "failed"
)

// isDefinite reports whether the store gave an answer that the model checks.
func (o Outcome) isDefinite() bool { return o != outcomeIndeterminate && o != outcomeFailed }

// Operation is one request and its answer.
type Operation struct {
	Kind     Kind `json:"kind"`
	Endpoint int  `json:"endpoint"`
	Key      int  `json:"key"`
	// Value is the content that a put wrote or a get returned, or the version that was addressed.
	Value Value `json:"value,omitempty"`
	// IsLarge means that a put has more than one blob.
	IsLarge bool `json:"large,omitempty"`
	// IsConditional requires that the key's current value is Expected.
	IsConditional bool  `json:"conditional,omitempty"`
	Expected      Value `json:"expected,omitempty"`
	SourceKey     int   `json:"source_key,omitempty"`
	// Attribute is the tag, ACL or metadata that was written or read. Zero means none, or private.
	Attribute int `json:"attribute,omitempty"`
	// IsFound is the result of a get-version, and says whether the read of an attribute found an object.
	IsFound bool `json:"found,omitempty"`
	// Listing holds the listed values of each key, oldest first.
	Listing [][]Value `json:"listing,omitempty"`
	Outcome Outcome   `json:"outcome"`
	Error   string    `json:"error,omitempty"`
	// Start and End are monotonic times since the recorder started. Without an answer, End is taken
	// after the connection was closed, or left open by a client that acts as a proxy.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// joinedReads must match the same state as this read.
	joinedReads []Operation
}

func (o Operation) String() string {
	text := fmt.Sprintf("%.6f %.6f endpoint=%d %s key=%d value=%d",
		o.Start.Seconds(), o.End.Seconds(), o.Endpoint, o.Kind, o.Key, o.Value)
	switch {
	case o.IsConditional:
		text += fmt.Sprintf(" expected=%d", o.Expected)
	case o.Kind == kindCopy:
		text += fmt.Sprintf(" source_key=%d expected=%d", o.SourceKey, o.Expected)
	case o.Listing != nil:
		text += fmt.Sprintf(" listing=%v", o.Listing)
	case o.Kind == kindGetVersion || o.IsFound || o.Attribute != 0:
		text += fmt.Sprintf(" found=%t attribute=%d", o.IsFound, o.Attribute)
	}
	return fmt.Sprintf("%s %s %s", text, o.Outcome, o.Error)
}

// Group is the history of the keys under one prefix, which start absent.
type Group struct {
	Prefix      string `json:"prefix"`
	IsVersioned bool   `json:"versioned"`
	// HasAttributes adds the operations on tags, ACLs and metadata. Such a group is not versioned.
	HasAttributes bool `json:"attributes,omitempty"`
	// HasOwnBucket gives the group a bucket, at first absent, that its clients create and delete.
	HasOwnBucket bool        `json:"own_bucket,omitempty"`
	KeyCount     int         `json:"keys"`
	Operations   []Operation `json:"operations"`
	// Violations are answers that are wrong in any order of operations, such as a wrong body.
	Violations []string `json:"violations,omitempty"`
	// IsReadBack is set once every key and version was read after the load had stopped.
	IsReadBack bool `json:"read_back"`
}
