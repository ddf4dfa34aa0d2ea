package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/data/segment"
)

func TestLargePartitionGrowsAndShrinksInOrder(t *testing.T) {
	source := rand.NewChaCha8([32]byte{9})
	generator, p := rand.New(source), &partition{}
	var expected []segment.Entry
	for range 3 * minMappedEntries {
		var e segment.Entry
		_, _ = source.Read(e.ID[:])
		index, _ := searchEntries(p.entries, e.ID)
		p.insertEntry(index, e)
		expected = append(expected, e)
	}
	slices.SortFunc(expected, func(a, b segment.Entry) int { return a.ID.Compare(b.ID) })
	require.NotNil(t, p.mapping)
	for len(expected) > 0 {
		if len(expected)%100 == 0 {
			require.True(t, slices.Equal(expected, p.entries))
		}
		index := generator.IntN(len(expected))
		p.removeEntry(index)
		expected = slices.Delete(expected, index, index+1)
	}
	require.Nil(t, p.mapping)
}
