package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestDroppedObjectKeepsItsCopy(t *testing.T) {
	s, second := startSites(t, smallCluster)
	bucket := s.source.CreateBucket("photos")
	content := bucket.PutRandomObject("lost", 100)
	s.startMirror("photos")
	s.requireConvergence("photos")

	s.source.Wipe("data-1")
	s.source.Start("data-1")
	s.source.WaitForReadiness("data-1")
	s.source.Run("object", "drop-lost", "--force")
	_, err := bucket.GetObject(t.Context(), "lost")
	require.Equal(t, "NoSuchKey", harness.GetErrorCode(err))
	s.requireHeldChanges(`"delete","bucket":"photos","key":"lost"`)
	second.OpenBucket("photos", "gateway-1").RequireObject("lost", content)
}
