package history

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newOperation(kind Kind, key int, value Value, start, end time.Duration) Operation {
	return Operation{Kind: kind, Key: key, Value: value, Start: start, End: end, Outcome: outcomeSucceeded}
}

func newListing(kind Kind, start, end time.Duration, listing ...[]Value) Operation {
	return Operation{Kind: kind, Listing: listing, Start: start, End: end, Outcome: outcomeSucceeded}
}

func newAttributeOperation(kind Kind, attribute int, start, end time.Duration) Operation {
	return Operation{Kind: kind, Attribute: attribute, IsFound: true, Start: start, End: end, Outcome: outcomeSucceeded}
}

func (o Operation) withOutcome(outcome Outcome) Operation {
	o.Outcome = outcome
	return o
}

func (o Operation) withCondition(expected Value) Operation {
	o.IsConditional, o.Expected = true, expected
	return o
}

func TestCheckSeparatesLegalFromIllegalHistories(t *testing.T) {
	first, second := newOperation(kindPut, 0, 1, 0, 1), newOperation(kindPut, 0, 2, 2, 3)
	abandoned, deletion := first.withOutcome(outcomeIndeterminate), newOperation(kindDelete, 0, absent, 2, 3)
	newRead := func(value Value) Operation { return newOperation(kindGet, 0, value, 8, 9) }
	for _, example := range []struct {
		name                 string
		isLegal, isVersioned bool
		operations           []Operation
	}{
		{"newest value", true, false, []Operation{first, second, newRead(2)}},
		{"stale read", false, false, []Operation{first, second, newRead(1)}},
		{"lost object", false, false, []Operation{first, newRead(absent)}},
		{"deleted object returns", false, false, []Operation{first, deletion, newRead(1)}},
		{"failed put takes effect", false, false, []Operation{first.withOutcome(outcomeFailed), newRead(1)}},
		{"abandoned put has no effect", true, false, []Operation{abandoned, newRead(absent)}},
		{"abandoned put takes effect late", true, false, []Operation{
			abandoned, newOperation(kindGet, 0, absent, 2, 3), newRead(1),
		}},
		{"abandoned put follows a concurrent put", true, false, []Operation{
			abandoned, newOperation(kindPut, 0, 2, 0, 3), newRead(1),
		}},
		{"abandoned put undoes a later put", false, false, []Operation{abandoned, second, newRead(1)}},
		{"abandoned put undoes a later delete", false, false, []Operation{abandoned, deletion, newRead(1)}},
		{"abandoned delete undoes a later put", false, false, []Operation{
			newOperation(kindDelete, 0, absent, 0, 1).withOutcome(outcomeIndeterminate), second, newRead(absent),
		}},
		{"one create wins", true, false, []Operation{
			first.withCondition(absent), second.withCondition(absent).withOutcome(outcomeRejected),
		}},
		{"two creates win", false, false, []Operation{first.withCondition(absent), second.withCondition(absent)}},
		{"true condition is rejected", false, false, []Operation{
			first, second.withCondition(1).withOutcome(outcomeRejected),
		}},
		{"atomic listing", true, false, []Operation{
			first, newOperation(kindPut, 1, 2, 2, 3), newListing(kindList, 0, 9, []Value{1}, nil),
		}},
		{"torn listing", false, false, []Operation{
			first, newOperation(kindPut, 1, 2, 2, 3), newListing(kindList, 0, 9, nil, []Value{2}),
		}},
		{"delete marker", true, true, []Operation{
			first, deletion, newRead(absent), newListing(kindListVersions, 8, 9, []Value{1, deleteMarker}),
		}},
		{"delete applied twice", false, true, []Operation{
			first, deletion, newListing(kindListVersions, 8, 9, []Value{1, deleteMarker, deleteMarker}),
		}},
		{"deleted version exposes the previous one", true, true, []Operation{
			first, second, newOperation(kindDeleteVersion, 0, 2, 4, 5), newRead(1),
		}},
		{"lost old version", false, true, []Operation{first, second, newOperation(kindGetVersion, 0, 1, 8, 9)}},
	} {
		t.Run(example.name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "history.json.gz")
			require.NoError(t, WriteFile(path, []*Group{
				{IsVersioned: example.isVersioned, KeyCount: 2, Operations: example.operations, IsReadBack: true},
			}))
			groups, err := ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, example.isLegal, len(Check(groups).Failures) == 0)
		})
	}
}

func TestCheckFailsWrongAnswersAndUnreadGroups(t *testing.T) {
	require.Len(t,
		Check([]*Group{{IsReadBack: true, Violations: []string{"wrong body"}}, {IsReadBack: false}}).Failures, 2)
}

func TestCheckModelsCopiesAttributesAndBuckets(t *testing.T) {
	put, tagging := newOperation(kindPut, 0, 1, 2, 3), newAttributeOperation(kindPutTags, 7, 4, 5)
	newRead := func(kind Kind, attribute int) Operation { return newAttributeOperation(kind, attribute, 8, 9) }
	selfCopy := newAttributeOperation(kindSelfCopy, 8, 4, 6)
	copied := Operation{Kind: kindCopy, Key: 1, Value: 2, Expected: 1, Start: 4, End: 5, Outcome: outcomeSucceeded}
	creation, deletion := newOperation(kindCreateBucket, 0, 0, 0, 1), newOperation(kindDeleteBucket, 0, 0, 4, 5)
	noBucket := newRead(kindGetBucketTags, 0).withOutcome(outcomeNoBucket)
	abandonedDeletion := deletion.withOutcome(outcomeIndeterminate)
	for _, example := range []struct {
		name                  string
		isLegal, hasOwnBucket bool
		operations            []Operation
	}{
		{"copy", true, false, []Operation{put, copied, newOperation(kindGet, 1, 2, 8, 9)}},
		{"lost copy", false, false, []Operation{put, copied, newOperation(kindGet, 1, absent, 8, 9)}},
		{"copy of an absent source", false, false, []Operation{copied}},
		{"copy of a present source is rejected", false, false, []Operation{put, copied.withOutcome(outcomeRejected)}},
		{"self-copy keeps the tags", true, false, []Operation{
			put, tagging, selfCopy, newRead(kindGetTags, 7), newRead(kindGetMetadata, 8),
		}},
		{"self-copy reverts the tags", false, false, []Operation{put, tagging, selfCopy, newRead(kindGetTags, 0)}},
		{"put keeps the tags", false, false, []Operation{
			put, tagging, newOperation(kindPut, 0, 2, 6, 7), newRead(kindGetTags, 7),
		}},
		{"tags of an absent object", false, false, []Operation{tagging}},
		{"stale ACL", false, false, []Operation{
			put, newAttributeOperation(kindPutACL, 1, 4, 5), newRead(kindGetACL, 0),
		}},
		{"bucket is deleted", true, true, []Operation{creation, deletion, noBucket}},
		{"put without a bucket", false, true, []Operation{put}},
		{"bucket with an object is deleted", false, true, []Operation{creation, put, deletion}},
		{"deletion of an empty bucket is rejected", false, true, []Operation{
			creation, deletion.withOutcome(outcomeRejected),
		}},
		{"abandoned deletion takes effect", true, true, []Operation{creation, abandonedDeletion, noBucket}},
		{"abandoned deletion undoes a creation", false, true, []Operation{
			creation, abandonedDeletion, newOperation(kindCreateBucket, 0, 0, 6, 7), noBucket,
		}},
	} {
		t.Run(example.name, func(t *testing.T) {
			group := &Group{
				HasOwnBucket: example.hasOwnBucket, KeyCount: 2, Operations: example.operations, IsReadBack: true,
			}
			require.Equal(t, example.isLegal, len(Check([]*Group{group}).Failures) == 0)
		})
	}
}
