package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestEntryHoldsTheRecordSizeForEveryLabelSize(t *testing.T) {
	for labelSize := range maxLabelSize + 1 {
		e := NewEntry(model.BlobRef{Size: model.MaxBlobSize}, labelSize, Address{})
		require.False(t, e.IsCorrupt())
		require.Equal(t, computeRecordSize(model.MaxBlobSize, labelSize), e.GetRecordSize())
		require.GreaterOrEqual(t, computeRecordSize(0, labelSize), HeaderSize+labelSize)
	}
}
