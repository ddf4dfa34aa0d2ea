package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestBulkLoad(t *testing.T) {
	f := newFixture(t, 1)
	blob := f.drawBlob()
	require.NoError(t, BulkLoad([]*Index{f.Index}, BulkSource{
		Bucket: "photos", Count: 1, Generation: f.GetState().Generation + 1,
		GetBlob: func(int) model.BlobRef { return blob },
		GetObject: func(int) model.Object {
			return model.Object{Key: "photo", Version: 1, IsNullVersion: true, Blobs: []model.BlobRef{blob}}
		},
	}))
	object := f.resolveObject("photos", "photo", 0)
	require.NotNil(t, object)
	require.Equal(t, []model.BlobRef{blob}, object.Blobs)
}
