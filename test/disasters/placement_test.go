package disasters

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
)

func TestLossOfEveryReplicaStaysConfined(t *testing.T) {
	d := startDisaster(t, newRandom(), harness.Options{MetaNodeCount: 1, DataNodeCount: 6})
	d.putObjects(objectCount, 1000)
	blobs := d.locateBlobs()
	var lostNames, lostKeys []string
	for _, holder := range blobs[d.random.IntN(len(blobs))].Holders {
		lostNames = append(lostNames, holder.Name)
	}
	d.Kill(lostNames...)
	for _, name := range lostNames {
		d.WaitForState(name, "dead")
	}
	d.requireNoWrongAnswer()
	for _, blob := range d.locateBlobs() {
		if len(blob.Holders) == 0 {
			lostKeys = append(lostKeys, blob.Key)
			delete(d.objects, blob.Key)
		}
	}
	require.NotEmpty(t, lostKeys)
	d.putObjects(objectCount, 1000)
	d.waitForRepair()
	d.bucket.RequireObjects(d.objects)
	require.NotEqual(t, statusapi.SafetySafe, d.inspector.CheckStatus().Safety)

	for _, key := range lostKeys {
		require.NoError(t, d.bucket.DeleteObject(t.Context(), key))
	}
	d.inspector.WaitUntilSafe()
}

// Rack a has room. One or both of the other racks fill up, and then a node of rack a loses its disk.
func TestFullRacksKeepCopiesAndAnHonestStatus(t *testing.T) {
	for _, fullRacks := range [][]string{{"c"}, {"b", "c"}} {
		t.Run(fmt.Sprint(fullRacks), func(t *testing.T) {
			racks := []string{"a", "a", "a", "a", "b", "b", "c"}
			arguments := map[string][]string{}
			var fullNames []string
			for index, rack := range racks {
				name := fmt.Sprint("data-", index+1)
				arguments[name] = []string{"--rack=" + rack, "--weight=1"}
				if slices.Contains(fullRacks, rack) {
					arguments[name], fullNames = append(arguments[name], "--capacity=2MiB"), append(fullNames, name)
				}
			}
			d := startDisaster(t, newRandom(), harness.Options{
				MetaNodeCount: 1, DataNodeCount: len(racks), Arguments: arguments,
			})
			d.putObjects(objectCount, 64<<10)
			for _, name := range fullNames {
				d.WaitForState(name, "full")
			}
			d.putObjects(objectCount, 1000)
			d.checkStatusFor(2 * repairDelay)

			lostName := fmt.Sprint("data-", 1+d.random.IntN(4))
			d.Wipe(lostName)
			d.WaitForState(lostName, "dead")
			d.waitForRepair()
			d.checkStatusFor(repairDelay)
			d.bucket.RequireObjects(d.objects)
		})
	}
}

func (d *disaster) checkStatusFor(duration time.Duration) {
	d.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		d.inspector.CheckStatus()
	}
}

// The node registers after each start and is then killed, as under a supervisor that restarts it.
func TestCrashLoopDoesNotPreventRepair(t *testing.T) {
	d := startDisaster(t, newRandom(), harness.Options{MetaNodeCount: 1, DataNodeCount: 5})
	d.putObjects(objectCount, 1000)
	name := d.shuffleNames(d.ListNames(harness.RoleData))[0]
	d.Kill(name)
	harness.WaitUntil(t, func() error {
		d.Start(name)
		d.WaitForReadiness(name)
		d.Kill(name)
		time.Sleep(repairDelay)
		return d.checkRepair(d.inspector.CheckStatus())
	})
	d.bucket.RequireObjects(d.objects)
}
