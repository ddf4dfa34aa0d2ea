package metagroup

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/changelog"
	"photostore/test/harness"
)

func TestFollowerOfTheLogSeesEveryChangeWhileMembersFail(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{DataNodeCount: 3, GatewayCount: 1})
	bucket := cluster.CreateBucket("photos")
	reader := changelog.NewReader(cluster.ConnectMetadata())
	position, err := reader.FindEnd(t.Context())
	require.NoError(t, err)
	for _, name := range cluster.ListNames(harness.RoleMeta) {
		bucket.PutRandomObject(name, 100)
		require.NoError(t, bucket.DeleteObject(t.Context(), "deleted"))
		cluster.Kill(name)
		var page changelog.Page
		harness.WaitUntil(t, func() (err error) {
			page, err = reader.ReadAfter(t.Context(), position)
			return err
		})
		var keys []string
		for _, key := range changelog.ListChangedKeys(page.Entries) {
			keys = append(keys, key.Key)
		}
		require.Equal(t, []string{name, "deleted"}, slices.Compact(keys))
		require.True(t, page.IsCurrent)
		position = page.End
		cluster.Start(name)
		cluster.WaitForReadiness(name)
	}
	position.Term++
	harness.WaitUntil(t, func() error {
		if _, err := reader.ReadAfter(t.Context(), position); !errors.Is(err, changelog.ErrOtherHistory) {
			return fmt.Errorf("the error for a forked position is not ErrOtherHistory: %w", err)
		}
		return nil
	})
}
