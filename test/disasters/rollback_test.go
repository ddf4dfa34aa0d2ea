package disasters

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

const (
	// observationTime lets a rolled-back log grow past its old end, and the newer blobs fall below its floor.
	observationTime = 8 * gcGrace
	// newObjectCount is low, because each object adds an entry that the rolled-back log must make up.
	newObjectCount = 10
	// witnessAbsence exceeds the time for which a starting member waits for witnesses.
	witnessAbsence = 6 * time.Second
)

// copyDisks stops the members together, so that the copies show one moment, and starts them again.
func (d *disaster) copyDisks(names []string) map[string]string {
	d.Terminate(names...)
	copies := map[string]string{}
	for _, name := range names {
		copies[name] = d.SnapshotDisk(name)
	}
	d.Start(names...)
	d.WaitForReadiness(names...)
	return copies
}

// rollBackAndObserve requires that the objects, which the copies lack, get no 404 and keep their blobs.
// The pausedNodes miss the first election.
func (d *disaster) rollBackAndObserve(copies map[string]string, pausedNodes []string) {
	blobs := d.locateBlobs()
	// Every one of the N data nodes holds each blob.
	nodes := slices.Clone(blobs[0].Holders)
	d.Pause(pausedNodes...)
	for name := range copies {
		d.Kill(name)
	}
	for name, directory := range copies {
		d.RollBackDisk(name, directory)
		d.Start(name)
	}
	time.Sleep(witnessAbsence)
	d.Resume(pausedNodes...)
	time.Sleep(observationTime)
	harness.WaitUntil(d.t, func() error { return d.inspector.FindHolders(d.t.Context(), blobs, nodes) })
	for _, blob := range blobs {
		require.Len(d.t, blob.Holders, replicaCount, "the copies of %s", blob.Key)
	}
	d.requireNoWrongAnswer()
}

func TestRollbackOfSeveralMetadataDisksLosesNoBlob(t *testing.T) {
	for _, diskCount := range []int{2, 3} {
		t.Run(fmt.Sprint(diskCount, " of 3"), func(t *testing.T) {
			d := startDisaster(t, newRandom(), harness.Options{DataNodeCount: replicaCount})
			members := d.shuffleNames(d.ListNames(harness.RoleMeta))
			copies := d.copyDisks(members[:diskCount])
			d.putObjects(newObjectCount, 1000)
			time.Sleep(gcGrace)
			d.rollBackAndObserve(copies,
				slices.Concat(members[diskCount:], d.ListNames(harness.RoleData, harness.RoleGateway)))
		})
	}
}

// The other two members are an intact majority, so the store must also go on serving.
func TestRollbackToTheDiskOfASoleVoterLosesNothing(t *testing.T) {
	d := startDisaster(t, newRandom(), harness.Options{MetaNodeCount: 1, DataNodeCount: replicaCount})
	copies := d.copyDisks([]string{"meta-1"})
	newMembers := d.AddNodes(harness.RoleMeta, 2)
	for _, name := range newMembers {
		d.Run("member", "add", d.GetNode(name).Address)
	}
	d.putObjects(newObjectCount, 1000)
	d.rollBackAndObserve(copies, newMembers)
	d.bucket.RequireObjects(d.objects)
}
