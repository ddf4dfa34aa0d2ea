package upgrade

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"photostore/internal/cluster/model"
	"photostore/test/harness"
	"photostore/test/history"
)

var faultSeedFlag = flag.Uint64("fault-seed", 0, "seed of TestMixedReleasesUnderFaults; 0 skips that long test")

// TestMixedReleasesUnderFaults upgrades the nodes in a random order. After each one, it kills or pauses a member,
// a data node and sometimes a gateway. The last faults overlap with the rise of the format.
func TestMixedReleasesUnderFaults(t *testing.T) {
	if *faultSeedFlag == 0 {
		t.Skip("-fault-seed selects this long test")
	}
	runForEachRelease(t, upgradeUnderFaults)
}

func upgradeUnderFaults(t *testing.T, release oldRelease) {
	cluster := startOldClusterOfSize(t, release, 5, 0)
	random := rand.New(rand.NewPCG(*faultSeedFlag, 0))
	names := cluster.ListNames(harness.RoleMeta, harness.RoleData)
	random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	// Gateways of both releases then meet every mix of members.
	names = slices.Concat([]string{"gateway-1"}, names, []string{"gateway-2"})
	stored := createStoredVersions(t, cluster)
	recording := cluster.StartRecording(history.Config{Seed: *faultSeedFlag, ConcurrentGroupCount: 4})

	faultCount := 0
	runEpisode := func(oldNames []string) {
		victims := drawVictims(cluster, random)
		var undos []func()
		for _, name := range victims {
			binary := cluster.Dev.Executable
			if slices.Contains(oldNames, name) {
				binary = release.getBinary(t)
			}
			undos = append(undos, injectProcessFault(t, cluster, name, binary, random))
		}
		faultCount += len(victims)
		time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
		recording.WaitForService()
		for _, undo := range undos {
			undo()
		}
		cluster.WaitForReadiness(victims...)
	}
	for index, name := range names {
		t.Logf("upgrade %s", name)
		cluster.Kill(name)
		startUpgradedNode(cluster, name)
		runEpisode(names[index+1:])
	}
	// The format rises only after 10 s without a blocker, so the pauses between the episodes grow.
	pause := time.Duration(4+random.IntN(3)) * time.Second
	harness.WaitUntil(t, func() error {
		runEpisode(nil)
		pause += 4 * time.Second
		time.Sleep(pause)
		if format := readFormat(t, cluster); format != model.NewestFormat {
			return fmt.Errorf("the format is %d after the last upgrade, expected %d", format, model.NewestFormat)
		}
		return nil
	})
	runEpisode(nil)
	recording.Stop()

	cluster.KillAll()
	cluster.StartAll()
	cluster.WaitForReadiness(names...)
	stored.requireVersions()
	_, report := recording.CheckHistory()
	cluster.WaitForCleanFsck("--deep", "--collection-timeout=1s")
	cluster.Run("member", "verify")
	t.Logf("result: faults=%d %v", faultCount, report)
}

// drawVictims chooses the leader as the member at least half of the time.
func drawVictims(cluster *harness.Cluster, random *rand.Rand) []string {
	drawName := func(names []string) string { return names[random.IntN(len(names))] }
	victims := []string{drawName(cluster.ListNames(harness.RoleMeta)), drawName(cluster.ListNames(harness.RoleData))}
	if random.IntN(2) == 0 {
		victims[0] = cluster.GetStatus().Leader
	}
	if random.IntN(3) == 0 {
		victims = append(victims, drawName(cluster.ListNames(harness.RoleGateway)))
	}
	return victims
}

// injectProcessFault pauses or kills a node. undo continues it with binary, which it had.
func injectProcessFault(
	t *testing.T, cluster *harness.Cluster, name, binary string, random *rand.Rand,
) (undo func()) {
	if random.IntN(2) == 0 {
		t.Logf("pause %s", name)
		cluster.Pause(name)
		return func() { cluster.Resume(name) }
	}
	t.Logf("kill %s", name)
	cluster.Kill(name)
	return func() {
		currentBinary := cluster.Dev.Executable
		cluster.Dev.Executable = binary
		cluster.Start(name)
		cluster.Dev.Executable = currentBinary
	}
}
