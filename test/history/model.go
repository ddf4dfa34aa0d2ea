package history

import (
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/anishathalye/porcupine"
)

// keyState is the sequential specification of one key.
type keyState struct {
	// versions has one rune for each Value, oldest first, which makes the state comparable.
	versions string
	// attributes belong to the current value of a key without versioning.
	attributes attributes
	// newestStart is the latest Start of the mutations that took effect.
	newestStart time.Duration
}

type groupState struct {
	keys   [maxKeyCount]keyState
	bucket bucketState
}

func (s keyState) getCurrentValue() Value {
	value, size := utf8.DecodeLastRuneInString(s.versions)
	if size == 0 || Value(value) == deleteMarker {
		return absent
	}
	return Value(value)
}

func buildModel(group *Group) porcupine.Model {
	positions := collectPositions(group)
	return porcupine.Model{
		Init: func() any { return groupState{bucket: bucketState{isAbsent: group.HasOwnBucket}} },
		Step: func(current, input, _ any) (bool, any) {
			state, operation := current.(groupState), input.(*Operation)
			key := &state.keys[operation.Key]
			switch {
			case operation.Outcome == outcomeNoBucket:
				return state.bucket.isAbsent, current
			case state.bucket.isAbsent && operation.Kind != kindCreateBucket:
				return operation.Outcome == outcomeIndeterminate, current
			case !operation.Kind.isMutation():
				return state.matchesRead(operation), current
			case operation.Kind.isBucketMutation():
				isLegal := state.applyBucketMutation(operation)
				return isLegal, state
			case operation.Kind.isAttributeMutation():
				isLegal := key.applyAttributeMutation(operation)
				return isLegal, state
			}
			isLegal := key.applyMutation(operation, group.IsVersioned)
			if position := positions[operation.Value]; position != nil && operation.Kind == kindPut {
				isLegal = isLegal && position.matchesVersions(key.versions, operation.Value)
			}
			return isLegal, state
		},
	}
}

func (s *groupState) matchesRead(operation *Operation) bool {
	if slices.ContainsFunc(operation.joinedReads, func(read Operation) bool { return !s.matchesRead(&read) }) {
		return false
	}
	switch operation.Kind {
	case kindGet:
		return s.keys[operation.Key].getCurrentValue() == operation.Value
	case kindGetVersion:
		return strings.ContainsRune(s.keys[operation.Key].versions, rune(operation.Value)) == operation.IsFound
	case kindGetTags, kindGetACL, kindGetMetadata:
		return s.keys[operation.Key].matchesAttributeRead(operation)
	case kindGetBucketTags:
		return s.bucket.tag == operation.Attribute
	}
	for key, listed := range operation.Listing {
		var expected []Value
		if operation.Kind == kindListVersions {
			expected = []Value(s.keys[key].versions)
		} else if value := s.keys[key].getCurrentValue(); value != absent {
			expected = []Value{value}
		}
		if !slices.Equal(listed, expected) {
			return false
		}
	}
	return true
}

// applyMutation reports whether the mutation can have had its outcome in this state. An indeterminate
// mutation has no return time, so the search can give it no visible effect by ordering it last.
func (s *keyState) applyMutation(operation *Operation, isVersioned bool) (isLegal bool) {
	isConditionMet := !operation.IsConditional || s.getCurrentValue() == operation.Expected
	switch {
	case operation.Outcome == outcomeRejected:
		return !isConditionMet
	case operation.Outcome == outcomeIndeterminate && (!isConditionMet || s.newestStart > operation.End):
		// I6: it has no effect after a mutation that started when its client had given up.
		return true
	case !isConditionMet:
		// S3 answers 204 to a conditional delete of an absent key.
		return operation.Kind == kindDelete && s.getCurrentValue() == absent
	}
	version := string(rune(operation.Value))
	switch {
	case operation.Kind == kindDeleteVersion && !strings.Contains(s.versions, version):
		return true
	case operation.Kind == kindDeleteVersion:
		s.versions = strings.Replace(s.versions, version, "", 1)
	case operation.Kind == kindPut && isVersioned:
		s.versions += version
	case operation.Kind == kindPut:
		s.versions = version
	case isVersioned:
		s.versions += string(rune(deleteMarker))
	default:
		s.versions = ""
	}
	s.attributes, s.newestStart = attributes{}, max(s.newestStart, operation.Start)
	return true
}
