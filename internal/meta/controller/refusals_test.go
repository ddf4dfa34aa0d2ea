package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

func TestRefusedNodeIsInTheStatusWhileItRuns(t *testing.T) {
	t.Parallel()
	for expected, adjust := range map[string]func(*wire.HeartbeatRequest){
		"data-1:1 is .* same disk ID":  func(r *wire.HeartbeatRequest) { r.Registration.Disk = 1 },
		"data-2:1 is .* same name":     func(r *wire.HeartbeatRequest) { r.Registration.Name = "data-2" },
		"belongs to cluster 0+2":       func(r *wire.HeartbeatRequest) { r.Cluster = 2 },
		"weight 0 is outside":          func(r *wire.HeartbeatRequest) { r.Registration.Weight = 0 },
		"no metadata node can connect": func(r *wire.HeartbeatRequest) { r.IsAddressUnverified = true },
	} {
		f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
		request := wire.HeartbeatRequest{Registration: ringtest.NewRegistration(9)}
		request.Registration.StartID = 9
		adjust(&request)
		sendHeartbeats := func(duration time.Duration) {
			for range duration / controller.StepInterval {
				_, _ = f.controller.HandleHeartbeat(f.view, &request)
				f.runStep()
			}
		}
		sendHeartbeats(2 * time.Second)
		require.Empty(t, f.getStatus().RefusedNodes, "a restart at another address is refused for this long")
		sendHeartbeats(time.Second)
		require.Len(t, f.getStatus().RefusedNodes, 1)
		require.Regexp(t, "at data-9:1: running, but refused: .*"+expected, fmt.Sprint(f.getStatus().Advice))
		f.runFor(3 * time.Second)
		require.Empty(t, f.getStatus().RefusedNodes)
	}
}
