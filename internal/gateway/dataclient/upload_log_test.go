package dataclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring/ringtest"
)

func TestOnlyAnOwnerThatIsAloneOnItsHostMayUseTheUploadLog(t *testing.T) {
	registrations := ringtest.NewRegistrations(1, 4)
	for index, host := range []string{"a", "A", "b", "b"} {
		registrations[index].Host = host
	}
	placementMap := ringtest.NewMap(t, 16, 3, registrations)
	blob := model.NewBlobID(1, 5, 16, [12]byte{})
	placementMap = ringtest.ApplyMovesToEmpty(t, placementMap, ringtest.NewMove(placementMap, 5, 1, 2, 3))
	require.False(t, mayUseUploadLog(placementMap, blob, 1))
	require.False(t, mayUseUploadLog(placementMap, blob, 2))
	require.True(t, mayUseUploadLog(placementMap, blob, 3))
	require.False(t, mayUseUploadLog(placementMap, blob.MarkForRecoveryLog(), 3))
}
