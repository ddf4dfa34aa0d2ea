package dataclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
)

// startZonedRead returns the order of a read by a gateway whose zone has not the blob's preferred reader.
func startZonedRead(t *testing.T, hasFlash bool, length int) (order *readOrder, local, preferred model.NodeID) {
	registrations := ringtest.NewRegistrations(1, testReplicaCount)
	for index := range registrations {
		registrations[index].Zone, registrations[index].HasFlash = fmt.Sprint("zone-", index+1), hasFlash
	}
	placementMap := ringtest.NewMap(t, 1, testReplicaCount, registrations)
	placementMap = ringtest.ApplyMovesToEmpty(t, placementMap, ringtest.NewMove(placementMap, 0, 1, 2, 3))
	preferred = placementMap.GetPreferredReader(model.BlobID{})
	local = preferred%testReplicaCount + 1
	selector := NewNodeSelector(newSystemRandomness(), func(string) {}, nil)
	selector.zone = ring.NewLocalZone(fmt.Sprint("Zone ", local))
	order = &readOrder{}
	order.listHolders(selector, placementMap, model.BlobID{}, 0)
	order.preferLocalZone(length, 0)
	return order, local, preferred
}

func TestReadWithoutFlashAsksTheLocalZoneFirst(t *testing.T) {
	order, local, _ := startZonedRead(t, false, 1)
	node, _ := order.takeNext(0)
	require.Equal(t, local, node.ID)
}

func TestShortReadAsksThePreferredReadersFlashFirst(t *testing.T) {
	order, _, preferred := startZonedRead(t, true, minLocalReadSize-1)
	node, _ := order.takeNext(0)
	require.Equal(t, preferred, node.ID)
}

func TestLongReadUsesOnlyAnIdleLocalDiskAndFillsNoOtherFlash(t *testing.T) {
	order, local, preferred := startZonedRead(t, true, minLocalReadSize)
	recordQueueTime := func(node *ring.Node, queueTime time.Duration) *nodeCall {
		call := &nodeCall{queueTime: queueTime}
		order.selector.reads.beginCall(call, node, 1, 0)
		order.selector.reads.endCall(call, 0, model.Errorf(model.CodeOverloaded, "the queue is too long"))
		return call
	}
	recordQueueTime(order.unasked[1], time.Second)
	node, maxQueueTime := order.takeNext(0)
	require.Equal(t, local, node.ID)
	require.True(t, maxQueueTime > 0 && maxQueueTime < time.Millisecond)
	require.True(t, order.isRedirectTarget(node))

	order.recordRedirect(recordQueueTime(node, 10*time.Millisecond), 0)
	node, _ = order.takeNext(0)
	require.Equal(t, preferred, node.ID)
	require.False(t, order.isRedirectTarget(node))
}
