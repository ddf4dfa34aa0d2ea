package faults_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/cluster/statusapi"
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

// TestHistoryUnderSharedLogDirectoryFaults makes the SSDs of all nodes fail at once, as one shared SSD does. The store
// must serve during each fault, and keep every change when the SSDs return with their old files.
func TestHistoryUnderSharedLogDirectoryFaults(t *testing.T) {
	if !*namespacesFlag || !*powerLossFlag {
		t.Skip("scripts/run-faults.sh runs this test as root")
	}
	r := startRunWithoutLoad(t, harness.Options{DataNodeCount: 4, LogBytes: logDirectoryBytes})
	r.startRecording(history.Config{})
	faults := []fault{
		{name: "shared-ssd-hung", inject: (*run).freezeAllLogDirectories},
		{name: "shared-ssd-dead", inject: (*run).shutDownAllLogDirectories},
		{name: "shared-ssd-unreadable", inject: (*run).startOnUnreadableLogDirectories},
	}
	for _, index := range r.random.Perm(len(faults)) {
		r.prepareDisaster()
		faults[index].service, faults[index].isDestructive = serviceNone, true
		r.runPlan([]plannedFault{{fault: faults[index], role: clusterRole}}, false)
	}
	r.finishRun()
}

// requireEvacuation returns once the store serves without any log directory, and could be restored.
func (r *run) requireEvacuation() {
	start := time.Now()
	r.recorder.WaitForService()
	r.logEvent("serving after %v", time.Since(start).Round(time.Millisecond))
	r.cluster.WaitForStatus(func(status *statusapi.Status) error {
		for _, node := range status.LogNodes.Nodes {
			if node.HasLogDirectory && node.IsUp {
				return fmt.Errorf("%s still uses its log directory", node.Name)
			}
		}
		return nil
	})
	r.cluster.WaitUntilRecoverable()
}

// restartAfterPowerLoss runs repair while the power is off, and loses every metadata disk half of the time.
func (r *run) restartAfterPowerLoss(repair func(directory string)) {
	r.cutPower(r.listAllNodes()...)
	for _, node := range r.cluster.ListNames(harness.RoleData) {
		repair(r.cluster.Dev.GetSSDDirectory(node))
	}
	if r.random.IntN(2) == 0 {
		r.wipeMembers()
		r.restoreGroup(groupLoss{})
	}
	r.startAndWaitUntilSafe()
}

func (r *run) freezeAllLogDirectories(string) func() {
	r.waitForAllNodes()
	var thaws []func()
	for _, node := range r.cluster.ListNames(harness.RoleData) {
		thaws = append(thaws, r.freezeLogDirectory(node))
	}
	r.requireEvacuation()
	return func() {
		for _, thaw := range thaws {
			thaw()
		}
		r.recorder.WaitForService()
		r.restartAfterPowerLoss(func(string) {})
	}
}

// shutDownAllLogDirectories first makes the uploads bypass the SSDs, because the loss of all N would lose them.
func (r *run) shutDownAllLogDirectories(string) func() {
	r.drainUploadLogs()
	for _, node := range r.cluster.ListNames(harness.RoleData) {
		r.controlFileSystem(r.cluster.Dev.GetSSDDirectory(node), shutdownRequest, withoutLogFlush)
	}
	r.requireEvacuation()
	return func() {
		r.cluster.Kill(r.listAllNodes()...)
		for _, node := range r.cluster.ListNames(harness.RoleData) {
			directory := r.cluster.Dev.GetSSDDirectory(node)
			harness.WaitUntil(r.t, func() error { return unix.Unmount(directory, 0) })
			r.mountImage(directory)
		}
		r.restartAfterPowerLoss(r.showOwnerFile)
	}
}

// startOnUnreadableLogDirectories leaves no node that knows its tail file.
func (r *run) startOnUnreadableLogDirectories(string) func() {
	r.drainUploadLogs()
	dataNodes := r.cluster.ListNames(harness.RoleData)
	r.cluster.Kill(dataNodes...)
	for _, node := range dataNodes {
		require.NoError(r.t, os.WriteFile(filepath.Join(r.cluster.Dev.GetSSDDirectory(node), "owner"), nil, 0o600))
	}
	r.cluster.Start(dataNodes...)
	r.requireEvacuation()
	return func() { r.restartAfterPowerLoss(r.showOwnerFile) }
}

// drainUploadLogs takes each upload log out of service, by hiding the file from which it recognizes its directory.
func (r *run) drainUploadLogs() {
	r.waitForAllNodes()
	for _, node := range r.cluster.ListNames(harness.RoleData) {
		owner := filepath.Join(r.cluster.Dev.GetSSDDirectory(node), "owner")
		require.NoError(r.t, os.Rename(owner, owner+".hidden"))
		r.syncDisk(filepath.Dir(owner))
	}
	r.cluster.WaitForStatus(func(status *statusapi.Status) error {
		for _, node := range status.DataNodes {
			log := node.UploadLog
			if node.State != "retired" && (log == nil || log.Error == "" || log.BacklogBlobs > 0) {
				return fmt.Errorf("the upload log of %s is %+v", node.Name, log)
			}
		}
		return nil
	})
}

func (r *run) showOwnerFile(directory string) {
	owner := filepath.Join(directory, "owner")
	require.NoError(r.t, os.Rename(owner+".hidden", owner))
	r.syncDisk(directory)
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
