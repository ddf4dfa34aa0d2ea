package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

func buildAddKey(key model.DataKey, ifFirst bool) indexcmd.Command {
	return indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: key, IfFirst: ifFirst}}
}

func TestNewestDataKeySealsAndNoneIsReplaced(t *testing.T) {
	t.Parallel()
	newFixtureWithFormat(t, 1, model.Format1).
		requireRejection(model.CodeInvalidRequest, buildAddKey(model.GenerateDataKey(), true))

	f := newFixture(t, 1)
	first, second, imported := model.GenerateDataKey(), model.GenerateDataKey(), model.GenerateDataKey()
	f.requireCommit(buildAddKey(first, true))
	f.requireCommit(buildAddKey(model.GenerateDataKey(), true))
	require.Equal(t, first.ID, f.Index.GetState().SealingKey)
	f.requireCommit(buildAddKey(second, false))
	f.requireCommit(buildAddKey(first, false))
	imported.Sequence = 1
	f.requireCommit(buildAddKey(imported, false))
	require.Equal(t, second.ID, f.Index.GetState().SealingKey)

	first.Secret[0]++
	f.requireRejection(model.CodeInvalidArgument, buildAddKey(first, false))
	require.Len(t, f.query(indexquery.Query{DataKeys: true}).DataKeys, 3)
}

func TestManifestNeedsItsDataKeyInTheIndex(t *testing.T) {
	t.Parallel()
	f, key := newFixture(t, 1), model.GenerateDataKey()
	put := f.buildPut(f.createBucket(model.Bucket{Name: "sealed"}), "key")
	object := &put.PutObject.Object
	object.Size, object.Blobs[0].Size, object.Seals = 100, 100+model.SealTagSize, model.Seals{
		{Key: key.ID, Salt: [16]byte{1}},
	}
	f.requireRejection(model.CodeUnavailable, put)
	f.requireCommit(buildAddKey(key, true))
	f.requireCommit(put)
	require.Equal(t, object.Seals, f.resolveObject("sealed", "key", model.LatestVersion).Seals)
}
