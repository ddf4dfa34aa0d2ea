package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestIndexCountsItsCommandsFromFormat6(t *testing.T) {
	for format, expected := range map[model.Format]uint64{model.Format5: 0, model.Format6: 2} {
		f := newFixtureWithFormat(t, 1, format)
		bucket := f.createBucket(model.Bucket{Name: "photos"})
		batch := f.buildBatch(f.buildPut(bucket, "a"), f.buildPut(bucket, "b"))
		batch.Session, batch.Sequence = 1, 1
		for range 2 { // The repetition of a batch runs no command.
			require.Nil(t, f.applyBatch(batch).Error)
			require.Equal(t, expected, f.GetCommandCount())
		}
	}
}
