package reencrypt

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// singleVersionIndex answers every query for one unencrypted version, until its blobs are set to nil.
type singleVersionIndex struct{ object model.Object }

func (s *singleVersionIndex) QueryAll(
	context.Context, []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	return []indexquery.QueryResult{{Object: new(s.object), Manifests: &indexquery.ManifestPage{
		Manifests: []indexquery.Manifest{{Version: s.object.Version, Blobs: s.object.Blobs}},
		Seals:     make([]model.Seals, 1),
	}}}, indexquery.State{}, nil
}

func TestRunFindsBlobsThatPassedToAnotherVersion(t *testing.T) {
	index := &singleVersionIndex{model.Object{Version: 1, Blobs: []model.BlobRef{{Size: 10}}}}
	report, err := Run(t.Context(), index, Options{
		Concurrency: 1, OnProgress: func(int64, int64) {},
		ResealVersion: func(_ context.Context, _ *model.Bucket, version *model.Object) error {
			if version.Version < 3 {
				index.object.Version++
				return model.Errorf(model.CodePreconditionFailed, "version %d does not exist", version.Version)
			}
			index.object.Blobs = nil
			return nil
		},
	})
	require.NoError(t, err)
	require.Equal(t, Amount{VersionCount: 1, Bytes: 10}, report.Reencrypted)
}
