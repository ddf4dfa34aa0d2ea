package simulation

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// mutation is one client's PUT or DELETE.
type mutation struct {
	key string
	// tag identifies the request, and is the MD5 of the object that a PUT writes.
	tag [16]byte
	// abandonedAt is when the client disconnects.
	invokedAt, abandonedAt time.Duration
	// isRefused is set once the client has been told that the request had no effect.
	isApplied, isRefused bool
}

type keyVersion struct {
	index model.LogIndex
	// object is nil after a delete.
	object *model.Object
}

type keyHistory struct {
	versions []keyVersion
	// lastInvokedAt is the latest invocation among the applied mutations.
	lastInvokedAt time.Duration
}

// findObject returns the object that key has at logIndex, or nil.
func (o *oracle) findObject(key string, logIndex model.LogIndex) *model.Object {
	if history := o.keys[key]; history != nil {
		for _, version := range slices.Backward(history.versions) {
			if version.index <= logIndex {
				return version.object
			}
		}
	}
	return nil
}

func (o *oracle) applyMutation(request *mutation, object *model.Object) {
	history := o.keys[request.key]
	if history == nil {
		history = &keyHistory{}
		o.keys[request.key] = history
	}
	switch {
	case request.isApplied:
		reportViolation("I2: a mutation of %s took effect twice", request.key)
	case request.isRefused:
		reportViolation("P2: a mutation of %s took effect after it was refused", request.key)
	case request.abandonedAt < history.lastInvokedAt:
		reportViolation("I6: a mutation of %s that was abandoned at %v undid one that began at %v", request.key, request.abandonedAt, history.lastInvokedAt)
	}
	if replaced := o.findObject(request.key, o.lastIndex); replaced != nil {
		o.doomBlobs(replaced.Blobs)
	}
	request.isApplied, history.lastInvokedAt = true, max(history.lastInvokedAt, request.invokedAt)
	history.versions = append(history.versions, keyVersion{o.lastIndex, object})
}

func (o *oracle) observeOutcome(request *mutation, err error) {
	request.isRefused = err != nil && model.CodeOf(err) != model.CodeOutcomeUnknown
	switch {
	case err == nil && !request.isApplied:
		reportViolation("P1: a mutation of %s was acknowledged but not applied", request.key)
	case request.isRefused && request.isApplied:
		reportViolation("P2: a mutation of %s was applied but refused: %w", request.key, err)
	case err == nil:
		o.result.MutationCount++
	}
}

// checkLookup compares an answer with the model. Together with the check that no view is older
// than its request, that makes the log order a linearization (P2).
func (o *oracle) checkLookup(key string, logIndex model.LogIndex, actual *model.Object) {
	o.result.ReadCount++
	expected := o.findObject(key, logIndex)
	if (expected == nil) != (actual == nil) || expected != nil && (expected.MD5 != actual.MD5 || !slices.Equal(expected.Blobs, actual.Blobs)) {
		reportViolation("P2: %s is %v at log index %d; expected %v", key, actual, logIndex, expected)
	}
}

func (o *oracle) checkListing(logIndex model.LogIndex, actual []indexquery.ListedObject) {
	o.result.ReadCount++
	var expected []*model.Object
	for number := range o.keyCount {
		if object := o.findObject(formatKey(number), logIndex); object != nil {
			expected = append(expected, object)
		}
	}
	if !slices.EqualFunc(expected, actual, func(a *model.Object, b indexquery.ListedObject) bool { return a.Key == b.Key && a.MD5 == b.MD5 }) {
		reportViolation("P2: the listing at log index %d is %v; expected %d objects with other tags", logIndex, actual, len(expected))
	}
}
