package controller_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/ring/ringtest"
	"photostore/test/knownbug"
)

// checkReplacedDisk replaces disk 1 by disk 5. With shiftsMountPoints, disk 2 takes its mount point, and disk 5 the
// former one of disk 2.
func checkReplacedDisk(t *testing.T, shiftsMountPoints bool) error {
	f := newFleet(t, partitionCount, ringtest.NewRegistrations(1, 4))
	replacedID, mounted := f.getNodeID(1), ringtest.NewRegistration(1)
	f.stopNodes(1, 2)
	f.runFor(3 * time.Second)
	if registration := &f.getNode(2).registration; shiftsMountPoints {
		registration.Name, registration.Address = mounted.Name, mounted.Address
		mounted = ringtest.NewRegistration(2)
	}
	f.restartNodes(2)
	f.runFor(time.Second)
	added := ringtest.NewRegistrations(5, 5)
	added[0].Name, added[0].Address = mounted.Name, mounted.Address
	f.addNodes(added)
	f.runFor(repairDelay / 2)
	if node := f.view.Map.GetNode(replacedID); node != nil && !node.NeedsRepair() && !f.hasAllVerifiedCopies() {
		return errors.New("the repair of the replaced disk has not begun after half of the repair delay")
	}
	return nil
}

func TestKnownBugDiskReplacedAmongShiftedMountPointsAwaitsTheRepairDelay(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReplacedDisk(t, false))
	knownbug.ExpectFailure(t, checkReplacedDisk(t, true))
}
