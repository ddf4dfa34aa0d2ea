package model

import (
	"slices"
	"strings"
)

// EventType is the kind of an S3 event. The values are stored.
type EventType uint8

// The event types.
const (
	EventPut EventType = iota
	EventPost
	EventCopy
	EventCompleteUpload
	EventDelete
	EventDeleteMarker
	EventExpiry
	EventExpiryMarker
	EventTransition
	EventPutTags
	EventDeleteTags
	EventPutACL
)

var eventNames = [...]string{
	EventPut: "ObjectCreated:Put", EventPost: "ObjectCreated:Post", EventCopy: "ObjectCreated:Copy",
	EventCompleteUpload: "ObjectCreated:CompleteMultipartUpload",
	EventDelete:         "ObjectRemoved:Delete", EventDeleteMarker: "ObjectRemoved:DeleteMarkerCreated",
	EventExpiry: "LifecycleExpiration:Delete", EventExpiryMarker: "LifecycleExpiration:DeleteMarkerCreated",
	EventTransition: "LifecycleTransition",
	EventPutTags:    "ObjectTagging:Put", EventDeleteTags: "ObjectTagging:Delete", EventPutACL: "ObjectAcl:Put",
}

// String returns the eventName of an S3 event record.
func (t EventType) String() string { return eventNames[t] }

// EventSet has bit t for each EventType t that it contains.
type EventSet uint32

// Contains reports whether eventType is in the set.
func (s EventSet) Contains(eventType EventType) bool { return s&(1<<eventType) != 0 }

// SelectEvents returns the types that a name such as s3:ObjectCreated:* selects, or the empty set for any other text.
func SelectEvents(pattern string) (selected EventSet) {
	for eventType, name := range eventNames {
		group, _, hasGroup := strings.Cut(name, ":")
		if pattern == "s3:"+name || (hasGroup && pattern == "s3:"+group+":*") {
			selected |= 1 << eventType
		}
	}
	return selected
}

// NotificationRule sends the events of a bucket that match it to a Destination.
type NotificationRule struct {
	ID string `cbor:"1,keyasint,omitempty"`
	// Destination is a Destination.Name. The rule has no effect while no destination has that name.
	Destination string   `cbor:"2,keyasint,omitempty"`
	Events      EventSet `cbor:"3,keyasint,omitempty"`
	Prefix      string   `cbor:"4,keyasint,omitempty"`
	Suffix      string   `cbor:"5,keyasint,omitempty"`
}

// MatchesKey reports whether key passes the rule's filter.
func (r *NotificationRule) MatchesKey(key string) bool {
	return strings.HasPrefix(key, r.Prefix) && strings.HasSuffix(key, r.Suffix)
}

// HasNotificationRule reports whether the filter of any of the bucket's rules passes key.
func (b *Bucket) HasNotificationRule(key string) bool {
	return slices.ContainsFunc(b.Notifications, func(rule NotificationRule) bool { return rule.MatchesKey(key) })
}
