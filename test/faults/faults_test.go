// Package faults_test runs a seeded schedule of faults against real processes under load, and checks
// the recorded history. test/README.md describes the faults and the checks.
package faults_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
	"photostore/test/history"
)

var (
	seedFlag       = flag.Uint64("seed", 1, "seed of the fault schedule and the load")
	episodesFlag   = flag.Int("episodes", defaultEpisodeCount, "number of episodes, each with up to four faults")
	groupsFlag     = flag.Int("groups", 4, "key groups in progress, which sets the load")
	metaNodesFlag  = flag.Int("meta-nodes", 3, "number of metadata nodes")
	faultsFlag     = flag.String("faults", "", "regular expression that selects the faults by name")
	namespacesFlag = flag.Bool("namespaces", false, "add network and system call faults; see scripts/run-faults.sh")
	powerLossFlag  = flag.Bool("power-loss", false,
		"with -namespaces, use XFS on loop devices, on which a crash loses unsynced writes; it needs root")
	maxLatencyFlag = flag.Duration("max-latency", 0,
		"longest wait of a request while the store must serve; 0 sets no limit")
	evidenceFlag = flag.String("evidence", "", "directory that receives the history and the logs of a failed run")
)

const (
	defaultEpisodeCount = 5
	replicaCount        = 3
	// Both are shorter than the longest fault, so repair and collection overlap with the faults.
	repairDelay = 3 * time.Second
	gcGrace     = 4 * time.Second

	oldObjectBucket = "old-objects"
	oldObjectCount  = 64
)

var hasUsedNamespaces atomic.Bool

// run is one cluster under one schedule.
type run struct {
	t         *testing.T
	cluster   *harness.Cluster
	recorder  *harness.Recording
	inspector *harness.Inspector
	random    *rand.Rand
	// flashRandom draws the faults of flash directories, independently of the other faults.
	flashRandom *rand.Rand
	// powerRandom draws which crashes lose power, also independently.
	powerRandom *rand.Rand
	// oldDisks holds a copy of each node's directory, for a later rollback.
	oldDisks    map[string]diskCopy
	faultCounts map[string]int
	// checksumCount counts the restores that were compared with a lost index, and lostCacheCount the file systems
	// that have lost an unsynced write.
	restoreCount, checksumCount, lostCacheCount int
	// oldObjects are written before the first fault and never changed.
	oldObjects [][]byte
	// ruleSetCount gives each partition its own rule priority, so that overlapping ones end separately.
	ruleSetCount int
	// probeClientCount gives each client of a probe its own keys.
	probeClientCount int
	// removedMember is a metadata node that has left the group and still has its disk, or empty.
	removedMember string
	// runDuringFaults, unless nil, is called in each episode just before the faults end.
	runDuringFaults func()
}

func TestHistoryUnderFaults(t *testing.T) {
	r := startRun(t, 7, 0)
	r.recorder.WaitForService()
	r.saveOldFlash()
	for episode := range *episodesFlag {
		r.damageRunningFlash()
		r.runEpisode(episode%2 == 0)
	}
	r.finishRun()
}

// finishRun stops the load, requires a full recovery, and checks the history.
func (r *run) finishRun() {
	r.recorder.Stop()

	r.logEvent("recovery")
	r.waitForRedundancy()
	r.cluster.WaitUntilSettled()
	r.inspector.WaitUntilSafe()
	r.cluster.WaitForCleanFsck("--deep", "--collection-timeout=1s")
	r.cluster.Run("member", "verify")
	// A restart empties the caches, which could hide a lost blob.
	r.cluster.Kill(r.cluster.ListNames(harness.RoleGateway)...)
	r.cluster.StartAll()
	r.checkHistory()
}

func startRun(t *testing.T, dataNodeCount, rackCount int) *run {
	r := startRunWithoutLoad(t, harness.Options{DataNodeCount: dataNodeCount, RackCount: rackCount})
	r.startRecording(history.Config{})
	return r
}

func (r *run) startRecording(config history.Config) {
	config.Seed, config.ConcurrentGroupCount, config.HasProxy = *seedFlag, *groupsFlag, true
	r.recorder = r.cluster.StartRecording(config)
}

// startRunWithoutLoad takes the data nodes, their labels and their log directories from layout.
func startRunWithoutLoad(t *testing.T, layout harness.Options, metaArguments ...string) *run {
	t.Parallel()
	require.False(t, *namespacesFlag && hasUsedNamespaces.Swap(true),
		"-namespaces allows one test for each process: use scripts/run-faults.sh")
	harness.GetBinary(t)
	harness.ReserveProcessors(t)
	r := &run{
		t: t, random: rand.New(rand.NewPCG(*seedFlag, 0)), oldDisks: map[string]diskCopy{},
		faultCounts: map[string]int{}, flashRandom: rand.New(rand.NewPCG(*seedFlag, 1)),
		powerRandom: rand.New(rand.NewPCG(*seedFlag, 3)),
	}
	r.cluster = harness.CreateCluster(t, harness.Options{
		MetaNodeCount: *metaNodesFlag, DataNodeCount: layout.DataNodeCount, GatewayCount: 3,
		RackCount: layout.RackCount, ZoneCount: layout.ZoneCount, LogBytes: layout.LogBytes,
		ReplicaCount: replicaCount, RepairDelay: repairDelay, GCGrace: gcGrace, FlashBytes: flashBytes,
		Arguments: map[string][]string{
			"gateway-1": {"--cache-size=0"}, "gateway-2": {"--cache-size=0"},
			"data": {"--weight=100", harness.FixedCapacityFlag}, "meta": metaArguments,
		},
	})
	t.Cleanup(r.saveLogs)
	if *namespacesFlag {
		r.createNamespaces()
	}
	r.cluster.StartAll()
	r.inspector = r.cluster.NewInspector()
	bucket := r.cluster.CreateBucket(oldObjectBucket)
	for index := range oldObjectCount {
		r.oldObjects = append(r.oldObjects, bucket.PutRandomObject(strconv.Itoa(index), 1<<10))
	}
	return r
}

// logEvent logs with the time base of the history, and with the wall time of the nodes' logs.
func (r *run) logEvent(format string, arguments ...any) {
	r.t.Helper()
	r.t.Logf("%.3f %s %s", time.Since(r.recorder.GetOrigin()).Seconds(),
		time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (r *run) checkHistory() {
	groups, report := r.recorder.CheckHistory()
	if r.t.Failed() && *evidenceFlag != "" {
		require.NoError(r.t, history.WriteFile(filepath.Join(*evidenceFlag, "history.json.gz"), groups))
	}
	faultCount := 0
	for _, count := range r.faultCounts {
		faultCount += count
	}
	r.logEvent("result: faults=%d restores=%d checksums=%d lost_caches=%d safe_statuses=%d %v %v",
		faultCount, r.restoreCount, r.checksumCount, r.lostCacheCount, r.inspector.SafeCount, report, r.faultCounts)
}

func (r *run) saveLogs() {
	if r.t.Failed() && *evidenceFlag != "" {
		r.runProgram("cp", "-r", filepath.Dir(r.cluster.Dev.GetLogPath("meta-1")), *evidenceFlag)
	}
}
