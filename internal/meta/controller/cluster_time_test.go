package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/meta/controller"
)

func TestRepairDelayIgnoresTheClocks(t *testing.T) {
	t.Parallel()
	for name, changeClock := range map[string]func(*fakeFleet, time.Duration){
		"the next leader's clock differs": func(f *fakeFleet, step time.Duration) {
			f.controller, f.now, f.view.ClusterTimeOffset = controller.New(), f.now.Add(step), -step
		},
		"the cluster time steps": func(f *fakeFleet, step time.Duration) { f.view.ClusterTimeOffset = step },
	} {
		for _, step := range []time.Duration{time.Hour, -time.Hour} {
			f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
			f.stopNodes(1)
			f.runFor(repairDelay / 2)
			changeClock(f, step)
			f.runFor(repairDelay / 4)
			require.Empty(t, f.listDeadNodes(), "%s by %v", name, step)
			require.InDelta(t, repairDelay.Seconds()/4, f.getStatus().DataNodes[0].RepairInSeconds, 3)
			f.runFor(repairDelay / 2)
			require.Equal(t, []string{"data-1"}, f.listDeadNodes(), "%s by %v", name, step)
		}
	}
}
