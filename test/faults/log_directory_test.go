package faults_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/ops/devcluster"
	"photostore/test/harness"
	"photostore/test/history"
)

const (
	// freezeRequest is FIFREEZE, and thawRequest FITHAW.
	freezeRequest = 0xc0045877
	thawRequest   = 0xc0045878
)

// listLogDirectoryFaults returns the faults of a data node's SSD, which holds its newest uploads.
func listLogDirectoryFaults() []fault {
	faults := []fault{
		{name: "log-directory-wiped", inject: (*run).wipeLogDirectory, isDestructive: true},
		{name: "log-directory-rollback", inject: (*run).rollBackLogDirectory, isDestructive: true},
		{name: "log-directory-corrupt", inject: (*run).corruptUploadLog, isDestructive: true},
		{name: "log-directory-wiped-running", inject: (*run).wipeRunningLogDirectory, isDestructive: true},
		{name: "log-directory-unreadable", inject: (*run).startOnUnreadableLogDirectory, isDestructive: true},
		{name: "log-directory-removed", inject: (*run).startWithoutLogDirectory},
		{name: "log-directory-full", inject: (*run).fillLogDirectory, needsNamespaces: true},
	}
	if *powerLossFlag {
		faults = append(faults, fault{name: "log-directory-hung", inject: (*run).freezeLogDirectory},
			fault{name: "log-directory-dead", inject: (*run).shutDownLogDirectory, isDestructive: true})
	}
	return faults
}

// TestHistoryUnderLogDirectoryFaults injects each fault into the SSDs of N-1 nodes, and then cuts the power of all.
func TestHistoryUnderLogDirectoryFaults(t *testing.T) {
	if !*namespacesFlag {
		t.Skip("scripts/run-faults.sh runs this test")
	}
	r := startRunWithoutLoad(t, harness.Options{DataNodeCount: 6, LogBytes: logDirectoryBytes})
	r.startRecording(history.Config{HasLargeObjects: true})
	faults := slices.DeleteFunc(listLogDirectoryFaults(), func(f fault) bool { return !r.canInject(f) })
	for episode, index := range r.random.Perm(len(faults)) {
		r.prepareDisaster()
		var plan []plannedFault
		for _, node := range r.shuffleNodes(harness.RoleData)[:replicaCount-1] {
			plan = append(plan, plannedFault{faults[index], harness.RoleData, node})
		}
		r.runPlan(plan, true)
		if episode%3 == 2 {
			r.runPlan([]plannedFault{{role: clusterRole, fault: fault{
				name: "power-loss-all", inject: (*run).cutAllPower, service: serviceNone,
			}}}, false)
		}
	}
	r.prepareDisaster()
	harness.WaitUntil(t, func() error {
		for _, node := range r.cluster.GetStatus().DataNodes {
			if node.UploadLog == nil || node.UploadLog.Error != "" {
				return fmt.Errorf("the upload log of %s is %+v", node.Name, node.UploadLog)
			} else if node.UploadLog.BacklogBlobs > 0 {
				return nil
			}
		}
		return fmt.Errorf("no node uses its upload log")
	})
	r.finishRun()
}

func (r *run) cutAllPower(string) func() {
	r.cutPower(r.listAllNodes()...)
	return func() { r.cluster.Start(r.listAllNodes()...) }
}

// rollBackLogDirectory brings back blobs that the disk has, and takes those that it lacks.
func (r *run) rollBackLogDirectory(node string) func() {
	directory := r.cluster.Dev.GetSSDDirectory(node)
	r.cluster.Pause(node)
	old := r.copyDirectory(directory)
	r.cluster.Resume(node)
	r.recorder.WaitForService()
	restart := r.wipeLogDirectory(node)
	r.runProgram("cp", "-r", "--sparse=never", old+"/.", directory)
	r.syncDisk(directory)
	return restart
}

// corruptUploadLog flips bits in the records of a running node, and again before its restart.
func (r *run) corruptUploadLog(node string) func() {
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	flipBits := func() {
		paths, err := filepath.Glob(filepath.Join(r.cluster.Dev.GetSSDDirectory(node), "*.uploads"))
		require.NoError(r.t, err)
		for _, path := range paths {
			content, _ := os.ReadFile(path) // A system call of the paused node may still remove it.
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			for offset := 0; err == nil && offset < len(content); offset += 1 + random.IntN(20_000) {
				_, err = file.WriteAt([]byte{content[offset] ^ 1<<random.IntN(8)}, int64(offset))
			}
			if !os.IsNotExist(err) {
				require.NoError(r.t, err)
				require.NoError(r.t, file.Sync())
				require.NoError(r.t, file.Close())
			}
		}
	}
	r.cluster.Pause(node)
	flipBits()
	r.cluster.Resume(node)
	return func() {
		restart := r.killNode(node)
		flipBits()
		restart()
	}
}

func (r *run) wipeRunningLogDirectory(node string) func() {
	r.cluster.Pause(node)
	r.emptyDirectory(r.cluster.Dev.GetSSDDirectory(node))
	r.cluster.Resume(node)
	return func() { r.killNode(node)() }
}

// startOnUnreadableLogDirectory requires that the node serves without its SSD, which then returns with old blobs.
func (r *run) startOnUnreadableLogDirectory(node string) func() {
	owner := filepath.Join(r.cluster.Dev.GetSSDDirectory(node), "owner")
	restart := r.killNode(node)
	content, err := os.ReadFile(owner)
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(owner, nil, 0o600))
	restart()
	r.cluster.WaitForReadiness(node)
	return func() {
		restart := r.killNode(node)
		require.NoError(r.t, os.WriteFile(owner, content, 0o600))
		r.syncDisk(owner)
		restart()
	}
}

func (r *run) startWithoutLogDirectory(node string) func() {
	setLogBytes := func(logBytes int64) {
		require.NoError(r.t, r.cluster.Dev.UpdateLayout(func(layout *devcluster.Layout) error {
			layout.Options.LogBytes = logBytes
			return nil
		}))
	}
	restart := r.killNode(node)
	setLogBytes(0)
	restart()
	setLogBytes(logDirectoryBytes)
	r.cluster.WaitForReadiness(node)
	return func() { r.killNode(node)() }
}

func (r *run) fillLogDirectory(node string) func() {
	if *powerLossFlag {
		return r.fillImage(r.cluster.Dev.GetSSDDirectory(node))
	}
	return r.shrinkTmpfs(r.cluster.Dev.GetSSDDirectory(node))
}

func (r *run) controlFileSystem(directory string, request uint, argument int) {
	root, err := os.Open(directory)
	require.NoError(r.t, err)
	defer root.Close()
	require.NoError(r.t, unix.IoctlSetPointerInt(int(root.Fd()), request, argument))
}

// freezeLogDirectory blocks every write to the SSD's file system.
func (r *run) freezeLogDirectory(node string) func() {
	return r.freezeFileSystem(r.cluster.Dev.GetSSDDirectory(node))
}

func (r *run) freezeFileSystem(directory string) func() {
	isFrozen := true
	r.controlFileSystem(directory, freezeRequest, 0)
	thaw := func() {
		if isFrozen {
			isFrozen = false
			r.controlFileSystem(directory, thawRequest, 0)
		}
	}
	r.t.Cleanup(thaw)
	return thaw
}

// shutDownLogDirectory makes every request of a running node to its SSD fail. The SSD returns empty.
func (r *run) shutDownLogDirectory(node string) func() {
	directory := r.cluster.Dev.GetSSDDirectory(node)
	r.controlFileSystem(directory, shutdownRequest, withoutLogFlush)
	return func() {
		r.acceptStorageFailure(node)
		harness.WaitUntil(r.t, func() error { return unix.Unmount(directory, 0) })
		r.mountImage(directory)
		r.emptyDirectory(directory)
		r.cluster.Start(node)
	}
}
