package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalOfATagKeepsItsTimeAfterAFastClock(t *testing.T) {
	const removedAt, futureTime = 2000, 9000
	for name, object := range map[string]Object{
		"raised date": {ModifiedAt: futureTime, Origin: VersionOrigin{TimeOffset: 8000}},
		"fast upload": {ModifiedAt: futureTime},
		"fast change": {History: &AttributeHistory{
			ChangedAt: futureTime, Former: []FormerAttributes{{ReplacedAt: futureTime}},
		}},
	} {
		object.Attributes.Tags = []Pair{{Name: "person", Value: "name"}}
		object.RecordAttributeChange(removedAt, nil, true)
		object.Attributes.Tags = nil
		require.EqualValues(t, removedAt, object.History.GetTagsReplacedAt(), name)
		attributes, _, isKnown := object.FindAttributesAt(removedAt + 1)
		require.True(t, isKnown, name)
		require.Empty(t, attributes.Tags, name)
	}
}
