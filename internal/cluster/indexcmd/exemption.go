package indexcmd

import (
	"math"

	"github.com/fxamacker/cbor/v2"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// delayedKnownIndexesField is the CBOR key of Batch.DelayedKnownIndexes.
const delayedKnownIndexesField = 11

// ExemptKnownIndex is the known index of a command that cannot conflict.
const ExemptKnownIndex model.LogIndex = math.MaxInt64

// ExemptFromConflicts returns the encoded Batch with a known index that no change exceeds for the commands at
// positions. It does not decode the commands. It returns a malformed batch unchanged, for the index to refuse.
func ExemptFromConflicts(encoded []byte, positions []int) []byte {
	return replaceKnownIndexes(encoded, positions, ExemptKnownIndex)
}

// ForceConflicts is ExemptFromConflicts with a known index that every change exceeds.
func ForceConflicts(encoded []byte, positions []int) []byte {
	return replaceKnownIndexes(encoded, positions, 0)
}

func replaceKnownIndexes(encoded []byte, positions []int, knownIndex model.LogIndex) []byte {
	if len(positions) == 0 {
		return encoded
	}
	var fields map[int]cbor.RawMessage
	if codec.Unmarshal(encoded, &fields) != nil || fields == nil {
		return encoded
	}
	knownIndexes := map[int]model.LogIndex{}
	if field := fields[delayedKnownIndexesField]; field != nil {
		if codec.Unmarshal(field, &knownIndexes) != nil || knownIndexes == nil {
			return encoded
		}
	}
	for _, position := range positions {
		knownIndexes[position] = knownIndex
	}
	fields[delayedKnownIndexesField] = codec.Marshal(knownIndexes)
	return codec.Marshal(fields)
}
