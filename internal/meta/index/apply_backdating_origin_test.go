package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestBackdatedVersionRecordsItsPredecessor(t *testing.T) {
	t.Parallel()
	r := requestReplay{overtakenPut: overtakenPut{fixture: newFixture(t, 1)}}
	r.bucket = r.createBucket(model.Bucket{Name: "versioned", Versioning: model.VersioningEnabled})
	predecessor := r.requireCommit(r.buildPut(r.bucket, "video"))
	r.beginUpload()
	r.requireCommit(r.buildPut(r.bucket, "video"))
	backdated := r.finishPut(true)
	require.Nil(t, backdated.Error)
	require.Equal(t, model.VersionOrigin{IsKnown: true, Predecessor: predecessor.Version},
		r.resolveObject("versioned", "video", backdated.Version).Origin)
}
