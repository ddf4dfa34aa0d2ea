package faults_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
	"photostore/test/harness"
)

// maxInterruptionDelay exceeds the usual duration of a restore.
const maxInterruptionDelay = 5 * time.Second

// groupLoss is the state between the crash of every metadata node and the end of the restore.
type groupLoss struct {
	// disks holds a copy of each member's directory as the crash left it.
	disks map[string]diskCopy
	// deadNodes are data nodes that stay down until the fault ends.
	deadNodes []string
}

// crashGroup crashes every metadata node under load. In half of the calls, all other nodes lose power with them.
// In two of three, some data nodes stay dead.
func (r *run) crashGroup() groupLoss {
	r.prepareDisaster()
	loss, members := groupLoss{disks: map[string]diskCopy{}}, r.cluster.ListNames(harness.RoleMeta)
	if dead := r.drawDeadNodes(); r.random.IntN(3) > 0 {
		loss.deadNodes = dead
	}
	crashed := append(r.cluster.ListNames(harness.RoleMeta), loss.deadNodes...)
	if r.random.IntN(2) == 0 {
		crashed = r.listAllNodes()
	}
	r.logEvent("power loss of %d nodes, after which %v stay dead", len(crashed), loss.deadNodes)
	r.cutPower(crashed...)
	for _, name := range members {
		loss.disks[name] = r.copyDisk(name)
	}
	return loss
}

// saveOldGroup copies the disk of each member at another time, while the others serve.
func (r *run) saveOldGroup() {
	for _, name := range r.shuffleNodes(harness.RoleMeta) {
		r.waitForAllNodes()
		r.saveOldDisk(name)
	}
}

func (r *run) wipeMembers() {
	for _, name := range r.cluster.ListNames(harness.RoleMeta) {
		r.wipeDisk(name)
	}
}

func (r *run) wipeGroup(string) func() {
	loss := r.crashGroup()
	r.wipeMembers()
	return r.restoreGroup(loss)
}

// rollBackGroup restores the members as they are, since none of them can serve. Sometimes one is empty.
func (r *run) rollBackGroup(string) func() {
	r.saveOldGroup()
	loss := r.crashGroup()
	for _, name := range r.cluster.ListNames(harness.RoleMeta) {
		r.rollBackDisk(name)
	}
	if r.powerRandom.IntN(3) == 0 {
		r.wipeDisk(fmt.Sprint("meta-", 1+r.powerRandom.IntN(*metaNodesFlag)))
	}
	return r.restoreGroup(loss)
}

// loseMajority wipes one member, and wipes or rolls back more until a majority is damaged. The survivors may repair
// those that were rolled back, so the group may serve. The manual has their directories emptied for the restore.
func (r *run) loseMajority(string) func() {
	r.saveOldGroup()
	members := r.shuffleNodes(harness.RoleMeta)
	loss := r.crashGroup()
	for position, name := range members[:len(members)/2+1] {
		if position == 0 || r.random.IntN(2) == 0 {
			r.wipeDisk(name)
		} else {
			r.rollBackDisk(name)
		}
	}
	r.startStoppedNodes(loss.deadNodes...)
	time.Sleep(time.Second + r.drawDuration(gcGrace))
	r.cutPower(members...)
	r.wipeMembers()
	// The survivors may have continued the log.
	loss.disks = nil
	return r.restoreGroup(loss)
}

// returnFormerGroup lets a restored group acknowledge changes, and then starts the lost group in its place. That group
// has every change of its own, so only the log nodes can show that it is outdated.
func (r *run) returnFormerGroup(string) func() {
	former := r.crashGroup()
	r.wipeMembers()
	r.restoreGroup(former)()
	loss := r.crashGroup()
	for name, disk := range former.disks {
		r.replaceDisk(name, disk)
	}
	return r.restoreGroup(loss)
}

// restoreGroup starts the members, requires that they answer nothing, and restores the index from the data nodes.
func (r *run) restoreGroup(loss groupLoss) (undo func()) {
	r.startStoppedNodes(loss.deadNodes...)
	r.requireRefusal()
	r.requireRestoreAdvice()
	r.compareChecksums(loss)
	start := time.Now()
	expected := "Restored the exact index"
	if r.powerRandom.IntN(3) == 0 {
		r.interruptRestore(loss)
		expected += "|An earlier restore has created this metadata group"
	}
	require.Regexp(r.t, expected, r.cluster.Run("restore"))
	r.logEvent("restored in %v", time.Since(start).Round(time.Millisecond))
	r.restoreCount++
	// A member of the former group would be fenced, which the fault "rollback" does not expect.
	for _, name := range r.cluster.ListNames(harness.RoleMeta) {
		delete(r.oldDisks, name)
	}
	r.requireService()
	return func() { r.startStoppedNodes() }
}

// interruptRestore cuts the power of all nodes during a restore, or just after it.
func (r *run) interruptRestore(loss groupLoss) {
	command := r.cluster.NewCommand(r.cluster.Dev.Executable, "restore")
	require.NoError(r.t, command.Start())
	delay := time.Duration(r.powerRandom.Int64N(int64(maxInterruptionDelay)))
	time.Sleep(delay)
	r.cutPower(r.listAllNodes()...)
	_ = command.Process.Kill() // It may have ended.
	r.logEvent("power loss %v into the restore, which ended with: %v", delay, command.Wait())
	r.faultCounts["cluster:interrupted-restore"]++
	r.startStoppedNodes(loss.deadNodes...)
}

// requireRestoreAdvice requires that the status names the command which ends the outage.
func (r *run) requireRestoreAdvice() {
	harness.WaitUntil(r.t, func() error {
		if status := r.cluster.TryRun("status"); !strings.Contains(status.Stdout, "photostore restore") {
			return fmt.Errorf("the status does not name the restore: %+v", status)
		}
		return nil
	})
}

// compareChecksums requires that the index which the data nodes rebuild equals that of a lost member at the same entry.
func (r *run) compareChecksums(loss groupLoss) {
	var rebuilt struct {
		LogIndex model.LogIndex `json:"log_index"`
		Checksum uint64         `json:"checksum,string"`
	}
	require.NoError(r.t, json.Unmarshal([]byte(r.cluster.Run("restore", "--dry-run", "--json")), &rebuilt))
	var checksums []uint64
	for name, disk := range loss.disks {
		if checksum, err := r.computeChecksum(disk, rebuilt.LogIndex); err == nil {
			checksums = append(checksums, checksum)
		} else {
			r.logEvent("no checksum of %s: %v", name, err)
		}
	}
	if len(checksums) > 0 {
		// A deposed leader may hold other entries, which were never committed.
		require.Contains(r.t, checksums, rebuilt.Checksum, "the checksums at log entry %d", rebuilt.LogIndex)
		r.checksumCount++
	}
}

// computeChecksum applies a member's own Raft log to a copy of its index. It returns an error if the index is past
// logIndex, or if the log ends before it.
func (r *run) computeChecksum(disk diskCopy, logIndex model.LogIndex) (uint64, error) {
	directory := r.copyDirectory(disk[0])
	lost, err := index.Open(index.Config{Directory: filepath.Join(directory, "index")})
	require.NoError(r.t, err)
	defer lost.Close()
	logger := slog.New(slog.DiscardHandler)
	storage, err := replica.OpenStorage(vfs.Default, filepath.Join(directory, "raft"), lost, logger)
	require.NoError(r.t, err)
	defer storage.Close()
	if applied := lost.GetPosition().Index; applied < logIndex {
		entries, err := storage.ReadEntries(uint64(applied), uint64(logIndex), math.MaxUint64)
		if err != nil {
			return 0, err
		}
		require.NoError(r.t, replica.ReplayEntries(lost, entries))
	}
	if applied := lost.GetPosition().Index; applied != logIndex {
		return 0, fmt.Errorf("its index ends at entry %d, and the recovery log at %d", applied, logIndex)
	}
	return lost.ComputeRowChecksum(r.t.Context())
}
