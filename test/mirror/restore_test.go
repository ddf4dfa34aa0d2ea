package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestExactRestoreOfEitherSiteStartsNoHold(t *testing.T) {
	s, second := startSites(t, smallCluster)
	bucket := s.source.CreateBucket("photos")
	changeObjects := func(deletedKey string) {
		bucket.PutRandomObject("edited", 100)
		require.NoError(t, bucket.DeleteObject(t.Context(), deletedKey))
	}
	restoreExactly := func(cluster *harness.Cluster) {
		cluster.WaitUntilRecoverable()
		cluster.WipeMetadata()
		cluster.Run("restore")
	}
	requireConvergenceWithoutAHold := func() {
		t.Helper()
		s.requireConvergence("photos")
		require.Empty(t, s.source.GetStatus().Mirrors[0].HoldReason)
	}
	for _, key := range []string{"edited", "first", "second", "third"} {
		bucket.PutRandomObject(key, 100)
	}
	s.startMirror("photos")
	s.requireConvergence("photos")

	restoreExactly(s.source)
	changeObjects("first")
	requireConvergenceWithoutAHold()

	// These changes are only in the log of the lost group.
	s.killMirror()
	changeObjects("second")
	restoreExactly(s.source)
	s.startMirror("photos")
	requireConvergenceWithoutAHold()

	restoreExactly(second)
	changeObjects("third")
	requireConvergenceWithoutAHold()
}
