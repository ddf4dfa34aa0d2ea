package reconcile

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestBackfillTakesTheLabelFromAnotherSource(t *testing.T) {
	f := newFixture(t, 3)
	refs := f.writeBlobs(20, 100)
	f.passGrace()
	for _, ref := range refs {
		f.corruptBytes(2, []byte(ref.ID.String()))
	}
	f.moveAll(2, 3)
	f.runFor(time.Minute)
	f.requireConverged()
	require.Zero(t, testutil.ToFloat64(f.getNode(3).reconciler.metrics.unlabeledBlobs))
}

func TestBackfillCopiesAndReportsABlobWhoseLabelsAreAllDamaged(t *testing.T) {
	f := newFixture(t, 3)
	ref := f.writeBlobs(1, 100)[0]
	f.passGrace()
	f.corruptBytes(1, []byte(ref.ID.String()))
	f.corruptBytes(2, []byte(ref.ID.String()))
	f.moveAll(2, 3)
	f.runFor(time.Minute)
	require.NoError(t, f.getNode(3).store.Verify(ref.ID))
	require.EqualValues(t, 1, testutil.ToFloat64(f.getNode(3).reconciler.metrics.unlabeledBlobs))
}
