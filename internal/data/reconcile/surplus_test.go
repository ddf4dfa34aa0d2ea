package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring"
)

func TestLowerReplicaCountRepairsUnnoticedDamageBeforeItDeletesACopy(t *testing.T) {
	f := newFixture(t, 2)
	refs := f.writeBlobs(40, 100)
	f.passGrace()
	for _, ref := range []int{0, 17, 39} {
		data := make([]byte, refs[ref].Size)
		require.NoError(t, f.getNode(1).store.Get(refs[ref].ID, 0, data))
		f.corruptBytes(1, data)
	}
	f.settings.BackgroundPaused = true
	f.changeMap(ring.Change{SetReplicaCount: new(1)})
	f.moveAll(1)
	f.runFor(time.Minute)
	require.EqualValues(t, len(refs), f.getNode(2).store.GetUsage().Blobs)

	// The damage is found, and its repair needs the surplus owner, which cannot be reached.
	f.settings.BackgroundPaused, f.getNode(2).isUnreachable = false, true
	f.runFor(time.Minute)
	require.NotEmpty(t, f.placementMap.LocateBlob(refs[0].ID).FormerOwners)
	f.getNode(2).isUnreachable = false
	f.runFor(5 * time.Minute)
	require.Zero(t, f.getNode(2).store.GetUsage().Blobs)
	for _, ref := range refs {
		require.NoError(t, f.getNode(1).store.Verify(ref.ID))
	}
}
