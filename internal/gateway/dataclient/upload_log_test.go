package dataclient

import (
	"math/rand/v2"
	"testing"
	"time"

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

func TestWriteThatWaitsInAFullLogIsHedgedOnlyLateOrAfterAStall(t *testing.T) {
	const start = time.Minute
	placementMap, err := startFakeCluster(t, 6).RefreshMap(t.Context())
	require.NoError(t, err)
	// measureHedgeDelay leaves one call of a write unanswered, after prepare has seen it.
	measureHedgeDelay := func(prepare func(WriteCall)) (delay time.Duration) {
		random := Randomness{DrawIndex: rand.New(rand.NewPCG(1, 1)).IntN, FillBytes: func([]byte) {}}
		plan := NewNodeSelector(random, func(string) {}, nil).PlanWrite(start, model.BlobRef{Size: 2 << 20})
		calls := plan.Advance(start, placementMap, 1).Calls
		prepare(calls[0])
		for _, call := range calls[1:] {
			plan.RecordOutcome(start, call, model.Ack{}, nil)
		}
		for len(plan.Advance(start+delay, placementMap, 1).Calls) == 0 && delay < transferTimeout {
			delay += 10 * time.Millisecond
		}
		return delay
	}
	usualDelay := measureHedgeDelay(func(WriteCall) {})
	require.Equal(t, minHungDelay, usualDelay)
	require.Equal(t, maxLogSpaceWait, measureHedgeDelay(func(call WriteCall) { call.RecordFullLog(start - 1) }))
	require.Equal(t, usualDelay, measureHedgeDelay(func(call WriteCall) { call.RecordFullLog(start - 2*time.Second) }))
	require.Equal(t, usualDelay, measureHedgeDelay(func(call WriteCall) {
		call.RecordFullLog(start - 1)
		call.call.health.disk.recordReport(start, time.Second)
	}))
}
