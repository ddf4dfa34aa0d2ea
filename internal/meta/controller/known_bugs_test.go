package controller_test

import (
	"errors"
	"testing"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/test/knownbug"
)

func TestKnownBugReplacedDiskLosesItsRetirementOnceItIsRepaired(t *testing.T) {
	t.Parallel()
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 6))
	node, id := f.getNode(1), f.getNodeID(1)
	disk := node.registration.Disk
	f.applyChange(ring.Change{Retire: []model.NodeID{id}})
	f.expectedCopyCount, node.registration.Disk = 2, 100
	f.restartNodes(1)
	f.runFor(time.Second)
	f.runUntil(settleTimeout, f.isSettled)
	node.registration.Disk = disk
	f.restartNodes(1)
	f.runFor(time.Second)
	var violation error
	if f.view.Map.FindNodeByDisk(disk).State == ring.NodeActive {
		violation = errors.New("the disk that was retiring has returned as an active node")
	}
	knownbug.ExpectFailure(t, violation)
}
