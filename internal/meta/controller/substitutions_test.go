package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/controller"
)

// All uploads of the outage go to the few partitions that have a substitute, so the bytes drift. A new leader has no
// plan from before that.
func TestNewLeaderRebalancesNothingWhileSubstitutesStandInForAZone(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, newZonedRegistrations(9))
	for index := range f.usage {
		f.usage[index] = model.Digest{Count: 100, Bytes: bytesPerVnode}
	}
	f.stopNodes(1, 4, 7)
	f.runFor(5 * time.Second)
	for _, id := range f.view.Map.ListWritablePartitions() {
		if f.view.Map.GetPartition(id).IsHolder(f.getNodeID(2)) {
			f.usage[id].Bytes *= 2
		}
	}
	f.controller = controller.New()
	f.runFor(10 * time.Second)
	require.Zero(t, f.countCopiedVnodes())

	f.restartNodes(1, 4, 7)
	f.runUntil(settleTimeout, f.isSettled)
	require.Positive(t, f.countCopiedVnodes(), "the drift is corrected afterwards")
}
