package faults_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/statusapi"
	"photostore/test/harness"
	"photostore/test/history"
)

const (
	backlogMetric = "photostore_upload_log_backlog_bytes"
	// backlogLogBytes lets the tail files hold every frame while the frozen disks take no segment.
	backlogLogBytes = 160 << 20
)

// TestHistoryUnderLogDirectoryBacklog damages the SSDs of N-1 nodes while only the SSDs hold the newest uploads.
func TestHistoryUnderLogDirectoryBacklog(t *testing.T) {
	if !*namespacesFlag || !*powerLossFlag {
		t.Skip("scripts/run-faults.sh runs this test as root")
	}
	r := startRunWithoutLoad(t, harness.Options{DataNodeCount: 5, LogBytes: backlogLogBytes})
	r.startRecording(history.Config{})
	faults := slices.DeleteFunc([]fault{
		{name: "backlog-wiped", inject: (*run).wipeBacklog},
		{name: "backlog-swapped", inject: (*run).swapBacklog},
		{name: "backlog-truncated", inject: (*run).truncateBacklog},
		{name: "backlog-dead", inject: (*run).loseRunningBacklog},
		{name: "backlog-restore", inject: (*run).restoreWithBacklog},
	}, func(f fault) bool { return !r.canInject(f) })
	for _, index := range r.random.Perm(len(faults)) {
		r.prepareDisaster()
		faults[index].service, faults[index].isDestructive = serviceNone, true
		r.runPlan([]plannedFault{{fault: faults[index], role: clusterRole}}, false)
	}
	r.finishRun()
}

// The tail files fill while no disk takes a segment. The metadata disks are lost at that moment.
func TestHistoryUnderFullLogDirectoryTails(t *testing.T) {
	if !*namespacesFlag || !*powerLossFlag {
		t.Skip("scripts/run-faults.sh runs this test as root")
	}
	r := startRunWithoutLoad(t, harness.Options{DataNodeCount: 5, LogBytes: logDirectoryBytes})
	r.startRecording(history.Config{})
	r.prepareDisaster()
	thaw := r.buildBacklog()
	r.cluster.WaitForStatus(func(status *statusapi.Status) error {
		require.False(t, status.HasRecoveryGap)
		if !status.IsLogFull {
			return errors.New("the recovery log has room")
		}
		return nil
	})
	r.cluster.Kill(r.cluster.ListNames(harness.RoleMeta)...)
	thaw()
	r.wipeMembers()
	r.restoreGroup(groupLoss{})
	r.startAndWaitUntilSafe()
	r.finishRun()
}

// buildBacklog blocks the writes to every hard disk, and returns once uploads were acknowledged from the SSDs alone.
func (r *run) buildBacklog() (thaw func()) {
	var thaws []func()
	for _, node := range r.cluster.ListNames(harness.RoleData) {
		thaws = append(thaws, r.freezeFileSystem(r.cluster.Dev.GetNodeDirectory(node)))
	}
	time.Sleep(2 * time.Second)
	backlogBytes := 0.0
	for _, node := range r.cluster.ListNames(harness.RoleData) {
		backlogBytes += r.cluster.ReadMetric(node, backlogMetric)
	}
	r.logEvent("backlog_bytes=%.0f", backlogBytes)
	return func() {
		for _, thaw := range thaws {
			thaw()
		}
	}
}

// crashWithBacklog cuts all power, and returns N-1 data nodes. A process cannot exit before its disk thaws.
func (r *run) crashWithBacklog() (victims []string) {
	thaw := r.buildBacklog()
	for _, name := range r.listAllNodes() {
		require.NoError(r.t, r.cluster.Dev.SignalNode(r.cluster.GetNode(name), syscall.SIGKILL))
	}
	thaw()
	r.cutPower(r.listAllNodes()...)
	return r.shuffleNodes(harness.RoleData)[:replicaCount-1]
}

// startAndWaitUntilSafe compares the first SAFE status with the disks.
func (r *run) startAndWaitUntilSafe() {
	r.startStoppedNodes()
	r.waitForAllNodes()
	r.inspector.WaitUntilSafe()
}

func (r *run) wipeBacklog(string) func() {
	for _, node := range r.crashWithBacklog() {
		r.emptyDirectory(r.cluster.Dev.GetSSDDirectory(node))
	}
	return r.startAndWaitUntilSafe
}

func (r *run) truncateBacklog(string) func() {
	for _, node := range r.crashWithBacklog() {
		paths, err := filepath.Glob(filepath.Join(r.cluster.Dev.GetSSDDirectory(node), "*.uploads"))
		require.NoError(r.t, err)
		for _, path := range paths {
			require.NoError(r.t, os.Truncate(path, r.powerRandom.Int64N(100_000)))
		}
	}
	return r.startAndWaitUntilSafe
}

// swapBacklog requires that both nodes refuse the directories, and that the directories are intact afterwards.
func (r *run) swapBacklog(string) func() {
	victims := r.crashWithBacklog()
	swapDirectories := func() {
		first, second := r.cluster.Dev.GetSSDDirectory(victims[0]), r.cluster.Dev.GetSSDDirectory(victims[1])
		contents := map[string]string{first: r.copyDirectory(second), second: r.copyDirectory(first)}
		for directory, content := range contents {
			r.emptyDirectory(directory)
			r.runProgram("cp", "-r", "--sparse=never", content+"/.", directory)
			r.syncDisk(directory)
		}
	}
	swapDirectories()
	for _, node := range victims {
		logLength := len(r.cluster.ReadLog(node))
		r.cluster.Start(node)
		harness.WaitUntil(r.t, func() error {
			if !strings.Contains(r.cluster.ReadLog(node)[logLength:], "data node started") {
				return fmt.Errorf("%s has not opened its directories", node)
			}
			return nil
		})
		require.Contains(r.t, r.cluster.ReadLog(node)[logLength:], "it belongs to disk")
	}
	r.cluster.Kill(victims...)
	swapDirectories()
	// The third copy of some uploads is lost only now, so the two directories must supply them.
	for _, node := range r.cluster.ListNames(harness.RoleData) {
		if !slices.Contains(victims, node) {
			r.emptyDirectory(r.cluster.Dev.GetSSDDirectory(node))
			break
		}
	}
	return r.startAndWaitUntilSafe
}

// loseRunningBacklog makes two SSDs fail under running nodes, which must get the uploads again without a restart.
func (r *run) loseRunningBacklog(string) func() {
	thaw := r.buildBacklog()
	var undos []func()
	victims := r.shuffleNodes(harness.RoleData)[:replicaCount-1]
	for _, node := range victims {
		undos = append(undos, r.shutDownLogDirectory(node))
	}
	thaw()
	r.requireService()
	harness.WaitUntil(r.t, func() error {
		for _, node := range victims {
			if backlogBytes := r.cluster.ReadMetric(node, backlogMetric); backlogBytes > 0 {
				return fmt.Errorf("%s has a backlog of %.0f bytes on a dead SSD", node, backlogBytes)
			}
		}
		return nil
	})
	r.waitForRedundancy()
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// restoreWithBacklog loses every metadata disk and N-1 SSDs in one power loss.
func (r *run) restoreWithBacklog(string) func() {
	for _, node := range r.crashWithBacklog() {
		r.emptyDirectory(r.cluster.Dev.GetSSDDirectory(node))
	}
	r.wipeMembers()
	r.restoreGroup(groupLoss{})
	return r.startAndWaitUntilSafe
}
