package simulation

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// mutation is one client's PUT or DELETE.
type mutation struct {
	key string
	// tag identifies the request, and is the MD5 of the object that a PUT writes.
	tag [16]byte
	// arrivedAt is when the gateway receives the request, and abandonedAt when its connection is closed.
	invokedAt, arrivedAt, abandonedAt time.Duration
	signing                           metaclient.Signing
	// successor, unless nil, is a request that the client has sent after it gave up this one.
	successor *mutation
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
	// precedingInvocations has the value of lastInvokedAt before each version was added.
	precedingInvocations map[model.VersionID]time.Duration
	// lastWriteIndex is the log index of the last applied mutation that was not backdated.
	lastWriteIndex      model.LogIndex
	newestListedVersion model.VersionID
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

// backdateVersion requires a position for the PUT among the changes after the creation of its upload (P2), and
// before those whose requests began after it was abandoned (I6).
func (o *oracle) backdateVersion(request *mutation, command *indexcmd.PutObject, version model.VersionID) {
	o.countPath(pathBackdated)
	history := o.keys[request.key]
	if history == nil || history.lastWriteIndex < o.uploadIndexes[command.Upload] {
		reportViolation("P2: a PUT of %s was backdated without a later write or delete", request.key)
	}
	markApplied(request)
	if !o.isVersioned {
		o.doomBlobs(command.Object.Blobs)
		return
	}
	object, versions := command.Object, slices.Clone(o.listVersions(request.key, o.lastIndex))
	object.Version = version
	position := slices.IndexFunc(versions, func(other *model.Object) bool { return other.Version > version })
	switch {
	case position < 0 || history.newestListedVersion > version:
		reportViolation("P2: version %d of %s was backdated to a position that a reader has seen", version, request.key)
	case request.abandonedAt < history.precedingInvocations[versions[position].Version]:
		reportViolation("I6: a PUT of %s that was abandoned at %v follows a later mutation",
			request.key, request.abandonedAt)
	}
	history.states = append(history.states, keyState{o.lastIndex, slices.Insert(versions, position, &object)})
}

func markApplied(request *mutation) {
	switch {
	case request.isApplied:
		reportViolation("I2: a mutation of %s took effect twice", request.key)
	case request.isRefused:
		reportViolation("P2: a mutation of %s took effect after it was refused", request.key)
	case request.successor != nil && request.successor.isApplied:
		reportViolation("I6: a held mutation of %s took effect after its client's next one", request.key)
	}
	request.isApplied = true
}

// observeDeliveredListing requires that no version was backdated into a listing from logIndex (P2).
func (o *oracle) observeDeliveredListing(logIndex model.LogIndex) {
	for key, history := range o.keys {
		listed := o.listVersions(key, logIndex)
		if o.isHistoryAbandoned || len(listed) == 0 {
			continue
		}
		newest := listed[len(listed)-1].Version
		history.newestListedVersion = max(history.newestListedVersion, newest)
		for _, object := range o.listVersions(key, o.lastIndex) {
			if object.Version < newest && !slices.Contains(listed, object) {
				reportViolation("P2: a listing lacks version %d of %s, and has version %d", object.Version, key, newest)
			}
		}
	}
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
		history = &keyHistory{precedingInvocations: map[model.VersionID]time.Duration{}}
		o.keys[request.key] = history
	}
	markApplied(request)
	if request.abandonedAt < history.lastInvokedAt {
		reportViolation("I6: a mutation of %s that was abandoned at %v undid one that began at %v",
			request.key, request.abandonedAt, history.lastInvokedAt)
	}
	if added != nil {
		history.precedingInvocations[added.Version] = history.lastInvokedAt
	}
	history.lastWriteIndex, history.lastInvokedAt = o.lastIndex, max(history.lastInvokedAt, request.invokedAt)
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
	case o.isHistoryAbandoned:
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
	if o.isHistoryAbandoned {
		return
	}
	expected := o.findObject(key, logIndex)
	if (expected == nil) != (actual == nil) ||
		(expected != nil && (expected.MD5 != actual.MD5 || !slices.Equal(expected.Blobs, actual.Blobs))) {
		reportViolation("P2: %s is %v at log index %d; expected %v", key, actual, logIndex, expected)
	}
}

// checkListing requires the model at storedIndex, which the response names, and also at startIndex if that is later.
func (o *oracle) checkListing(
	startIndex, storedIndex model.LogIndex, hasAllVersions bool, actual []indexquery.ListedObject,
) {
	if !o.isHistoryAbandoned {
		o.result.ReadCount++
		o.compareListing(storedIndex, hasAllVersions, actual)
		o.compareListing(max(startIndex, storedIndex), hasAllVersions, actual)
	}
}

func (o *oracle) compareListing(logIndex model.LogIndex, hasAllVersions bool, actual []indexquery.ListedObject) {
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
