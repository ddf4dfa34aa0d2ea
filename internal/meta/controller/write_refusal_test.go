package controller_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/controller"
)

func TestStatusSaysThatDeletesWorkOnlyIfTheLeaderTakesCommits(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 3))
	status := f.getStatus()
	status.Gateways, status.Partitions.Writable = []statusapi.GatewayStatus{{IsUp: true}}, 0
	controller.Summarize(status)
	controller.ApplyWriteRefusal(status, nil)
	require.Equal(t, "fewer than 3 data nodes can store blobs; deletes work", status.Clients.Writes.Reason)
	controller.ApplyWriteRefusal(status, errors.New("the log is closed"))
	require.Equal(t, "fewer than 3 data nodes can store blobs, and the log is closed", status.Clients.Writes.Reason)
}
