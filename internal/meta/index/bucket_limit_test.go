package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestBucketLimitNeitherRefusesNorCountsSalvageBuckets(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.commitMany(9_999, func(index int) indexcmd.Command {
		return indexcmd.Command{CreateBucket: &model.Bucket{Name: fmt.Sprint("customer-", index)}}
	})
	f.createBucket(model.Bucket{Name: "salvaged-customer-0", Creator: model.SalvageCreator})
	f.createBucket(model.Bucket{Name: "last"})
	refused := f.commit(indexcmd.Command{CreateBucket: &model.Bucket{Name: "excess"}})
	require.Equal(t, model.CodeTooManyBuckets, refused.Error.Code)
	f.createBucket(model.Bucket{Name: "salvaged-last", Creator: model.SalvageCreator})
	f.createBucket(model.Bucket{Name: "recreated", Creator: model.RecoveryCreatorPrefix + "copy-back"})
}
