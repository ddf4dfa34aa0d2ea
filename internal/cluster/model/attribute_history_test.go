package model

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttributeHistoryIsBoundedAndKeepsTheLongestState(t *testing.T) {
	const firstChangeTime, changeCount = 1000, 30
	random := rand.New(rand.NewPCG(1, 2))
	for _, maxValueSize := range []int{10, 3000} {
		object := Object{ModifiedAt: 1}
		expectedByTime := map[int64]Attributes{1: {}}
		for now := int64(firstChangeTime); now < firstChangeTime+changeCount; now++ {
			tags := []Pair{{Name: "state", Value: strings.Repeat("x", random.IntN(maxValueSize))}}
			object.RecordAttributeChange(now, tags, true)
			object.Attributes = Attributes{Tags: tags, IsPublic: random.IntN(2) == 0}
			expectedByTime[now] = object.Attributes
		}
		var decoded Object
		require.NoError(t, decoded.DecodeManifest("", object.AppendManifest(nil)))
		require.Equal(t, object, decoded)
		require.LessOrEqual(t, len(object.History.Former), MaxFormerAttributesCount)
		require.LessOrEqual(t, len(object.History.appendEncoding(nil)), maxFormerAttributesSize)
		for targetTime, expected := range expectedByTime {
			if actual, _, isKnown := object.FindAttributesAt(targetTime); isKnown || targetTime == 1 {
				require.Equal(t, expected, actual, "time %d", targetTime)
			}
		}
	}
}

func TestACLChangeKeepsTheLongestStateBesideTheRemovedTags(t *testing.T) {
	object := Object{Attributes: Attributes{Tags: []Pair{{Name: "step", Value: "first"}}}}
	for index := range int64(MaxFormerAttributesCount) {
		tags := []Pair{{Name: "step", Value: string(rune('a' + index))}}
		object.RecordAttributeChange(1+index, tags, true)
		object.Attributes.Tags = tags
	}
	withRemovedTags := object.History.Former
	for index := range int64(4 * MaxFormerAttributesCount) {
		object.RecordACLChange(1000+index, true)
		object.Attributes.IsPublic = !object.Attributes.IsPublic

		attributes, _, isKnown := object.FindAttributesAt(500)
		require.True(t, isKnown)
		require.False(t, attributes.IsPublic)
		require.LessOrEqual(t, len(object.History.Former), MaxFormerAttributesCount+1)
		require.Subset(t, object.History.Former, withRemovedTags)
	}
}
