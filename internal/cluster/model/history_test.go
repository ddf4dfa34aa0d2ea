package model

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// extendLog appends up to 12 entries to terms, which holds the term of log index i+1 at offset i.
// Each new term is unique.
func extendLog(random *rand.Rand, terms []uint64) []uint64 {
	terms = slices.Clone(terms)
	term := terms[len(terms)-1]
	for offset := range random.IntN(12) {
		if offset == 0 || random.IntN(4) == 0 {
			term += 1 + random.Uint64N(1<<32)
		}
		terms = append(terms, term)
	}
	return terms
}

func buildHistory(terms []uint64) (history History) {
	for offset, term := range terms {
		history = history.Append(EntryID{Term: term, Index: uint64(offset + 1)})
	}
	return history
}

func TestHistoriesConflictUnlessOneIsPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		common := extendLog(random, []uint64{1})
		firstTerms, secondTerms := extendLog(random, common), extendLog(random, common)
		first, second := buildHistory(firstTerms), buildHistory(secondTerms)
		isForked := len(firstTerms) > len(common) && len(secondTerms) > len(common)

		entry, isFound := first.FindConflict(second)
		require.Equal(t, isForked, isFound)
		require.Equal(t, isForked, second.Contains(entry) && first.Contradicts(entry))
		require.Equal(t, buildHistory(common), first.SliceThrough(uint64(len(common))))

		_, isFound = first.SliceNewestTerms(1).FindConflict(second.SliceNewestTerms(2))
		require.True(t, isForked || !isFound, "a partial history conflicts with its own log")
	}
}

func TestAppendReplacesSuffixWithoutChangingOriginal(t *testing.T) {
	original := buildHistory([]uint64{1, 1, 5, 5, 7})
	require.Equal(t, buildHistory([]uint64{1, 1, 9}), original.Append(EntryID{Term: 9, Index: 3}))
	require.Equal(t, buildHistory([]uint64{1, 1, 5, 5, 7}), original)
}
