package simulation

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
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
	// isBehindProxy hides the disconnection from the gateway.
	isBehindProxy bool
	// isRefused is set once the client has been told that the request had no effect.
	isApplied, isRefused bool
}

// keyState holds the versions and delete markers of a key from a log index on, oldest first.
type keyState struct {
	index    model.LogIndex
	versions []*model.Object
}

type keyHistory struct {
	states []keyState
	// lastInvokedAt is the latest invocation among the applied mutations.
	lastInvokedAt time.Duration
}

func (o *oracle) findKeyState(key string, logIndex model.LogIndex) keyState {
	if history := o.keys[key]; history != nil {
		for _, state := range slices.Backward(history.states) {
			if state.index <= logIndex {
				return state
			}
		}
	}
	return keyState{}
}

func (o *oracle) listVersions(key string, logIndex model.LogIndex) []*model.Object {
	return o.findKeyState(key, logIndex).versions
}

// findObject returns the object that key has at logIndex, or nil.
func (o *oracle) findObject(key string, logIndex model.LogIndex) *model.Object {
	versions := o.listVersions(key, logIndex)
	if len(versions) == 0 || versions[len(versions)-1].IsDeleteMarker {
		return nil
	}
	return versions[len(versions)-1]
}

func (o *oracle) addVersion(request *mutation, object model.Object, version model.VersionID) {
	object.Key, object.Version = request.key, version
	o.applyMutation(request, &object, func(*model.Object) bool { return !o.isVersioned })
}

// deleteObject removes version, or else adds marker if the bucket has versioning.
func (o *oracle) deleteObject(request *mutation, version, marker model.VersionID) {
	if version == model.LatestVersion && o.isVersioned {
		o.addVersion(request, model.Object{IsDeleteMarker: true}, marker)
		return
	}
	o.applyMutation(request, nil, func(object *model.Object) bool {
		if object.Version == version {
			o.countPath(pathVersionDeleted)
		}
		return version == model.LatestVersion || object.Version == version
	})
}

// applyMutation removes the versions that isRemoved selects, and appends added unless it is nil.
func (o *oracle) applyMutation(request *mutation, added *model.Object, isRemoved func(*model.Object) bool) {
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
		reportViolation("I6: a mutation of %s that was abandoned at %v undid one that began at %v",
			request.key, request.abandonedAt, history.lastInvokedAt)
	}
	request.isApplied, history.lastInvokedAt = true, max(history.lastInvokedAt, request.invokedAt)
	o.changeVersions(request.key, added, isRemoved)
}

// observeExpiry asks the reference whether the version is gone, because the command has no result.
func (o *oracle) observeExpiry(expiry *indexcmd.ExpireVersion) {
	key := expiry.Target.Key
	results, _, _, err := o.reference.LookUp([]indexquery.ResolveQuery{
		{Bucket: bucketName, Key: key, Version: expiry.Version},
	})
	requireSuccess(err, "read the reference index")
	isExpired := func(object *model.Object) bool { return object.Version == expiry.Version }
	if results[0].Object == nil && slices.ContainsFunc(o.listVersions(key, o.lastIndex), isExpired) {
		o.countPath(pathVersionExpired)
		o.changeVersions(key, nil, isExpired)
	}
}

func (o *oracle) changeVersions(key string, added *model.Object, isRemoved func(*model.Object) bool) {
	var versions []*model.Object
	for _, version := range o.listVersions(key, o.lastIndex) {
		if isRemoved(version) {
			o.doomBlobs(version.Blobs)
		} else {
			versions = append(versions, version)
		}
	}
	if added != nil {
		versions = append(versions, added)
	}
	o.keys[key].states = append(o.keys[key].states, keyState{o.lastIndex, versions})
	o.observeChange()
}

func (o *oracle) observeOutcome(request *mutation, err error) {
	request.isRefused = err != nil && model.CodeOf(err) != model.CodeOutcomeUnknown
	switch {
	case o.isBeyondBounds:
	case err == nil && !request.isApplied:
		reportViolation("P1: a mutation of %s was acknowledged but not applied", request.key)
	case request.isRefused && request.isApplied:
		reportViolation("P2: a mutation of %s was applied but refused: %w", request.key, err)
	case err == nil:
		o.result.MutationCount++
	}
}

// checkLookup compares an answer with the model at a log index that was the newest at some time during
// the lookup. That makes the log order a linearization (P2).
func (o *oracle) checkLookup(key string, logIndex model.LogIndex, actual *model.Object) {
	if o.isBeyondBounds {
		return
	}
	o.result.ReadCount++
	expected := o.findObject(key, logIndex)
	if (expected == nil) != (actual == nil) ||
		(expected != nil && (expected.MD5 != actual.MD5 || !slices.Equal(expected.Blobs, actual.Blobs))) {
		reportViolation("P2: %s is %v at log index %d; expected %v", key, actual, logIndex, expected)
	}
}

func (o *oracle) checkListing(logIndex model.LogIndex, hasAllVersions bool, actual []indexquery.ListedObject) {
	if o.isBeyondBounds {
		return
	}
	o.result.ReadCount++
	var expected []*model.Object
	for number := range o.keyCount {
		key := formatKey(number)
		if hasAllVersions {
			for _, version := range slices.Backward(o.listVersions(key, logIndex)) {
				expected = append(expected, version)
			}
		} else if object := o.findObject(key, logIndex); object != nil {
			expected = append(expected, object)
		}
	}
	isEqual := func(a *model.Object, b indexquery.ListedObject) bool {
		return a.Key == b.Key && a.MD5 == b.MD5 && a.Version == b.Version && a.IsDeleteMarker == b.IsDeleteMarker
	}
	if !slices.EqualFunc(expected, actual, isEqual) {
		reportViolation("P2: the listing at log index %d is %v; expected %d other entries",
			logIndex, actual, len(expected))
	}
}
