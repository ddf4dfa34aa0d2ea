package consensus

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/wait"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
)

const (
	maintenanceInterval = time.Second

	// These subdirectories of Config.Directory hold links to the files of the state machine.
	checkpointsName  = "checkpoints"
	verificationName = "verification"

	// The log grows for a member that is behind up to a tenth of the disk. It must outlast the copy of a
	// snapshot, whose duration grows with the index and so with the disk.
	logDiskDivisor = 10

	// The reserve keeps deletes and compactions working after new objects are refused. It is 2% of
	// the disk, within these bounds.
	reserveDiskDivisor = 50
	minReserveBytes    = 512 << 20
	maxReserveBytes    = 16 << 30
)

func (n *Node) runMaintenance() {
	isDiskLow, hasEvicted := false, false
	wait.Repeat(n.ctx, maintenanceInterval, func() {
		usage, err := n.config.FS.GetDiskUsage(n.config.Directory)
		if err == nil {
			isBelow := isBelowReserve(usage, n.config.ReserveBytes, isDiskLow)
			// The checkpoints may pin the missing space, so a shortage begins only if it outlasts them by one interval.
			// They stay during a shortage, since a snapshot is what moves the index to a larger disk.
			hasEvicted = isBelow && !isDiskLow && !hasEvicted && n.evictCheckpoints()
			isDiskLow = isBelow && !hasEvicted
			err = n.truncateLog(usage, isDiskLow)
		}
		if err != nil {
			n.stop(err)
		} else if err := errors.Join(n.checkpoints.CloseExpired(), n.discardStaleSnapshot()); err != nil {
			n.config.Logger.Warn("cannot delete an unused checkpoint", "error", err)
		}
	})
}

// evictCheckpoints reports whether there were any.
func (n *Node) evictCheckpoints() bool {
	count, err := n.checkpoints.Evict()
	if count > 0 {
		n.config.Logger.Warn("the disk has reached its reserve; deleted the checkpoints that are being copied",
			"count", count, "error", err)
	}
	return count > 0
}

// isBelowReserve requires a quarter more than the reserve to end a shortage, so that one compaction
// does not switch the state back and forth.
func isBelowReserve(usage vfs.DiskUsage, reserveBytes uint64, wasBelow bool) bool {
	if reserveBytes = computeReserve(usage, reserveBytes); wasBelow {
		reserveBytes += reserveBytes / 4
	}
	return usage.AvailBytes < reserveBytes
}

func computeReserve(usage vfs.DiskUsage, configuredBytes uint64) uint64 {
	return cmp.Or(configuredBytes,
		min(max(usage.TotalBytes/reserveDiskDivisor, minReserveBytes), maxReserveBytes, usage.TotalBytes/4))
}

// computeSnapshotSpareBytes leaves half of the reserve to the log and to compactions. With all of it, no member could
// be replaced by one with an equal disk while the index is at its reserve.
func (n *Node) computeSnapshotSpareBytes() int64 {
	usage, _ := n.config.FS.GetDiskUsage(n.config.Directory) // The copy repeats the call, and reports its error.
	return int64(computeReserve(usage, n.config.ReserveBytes) / 2)
}

func (n *Node) truncateLog(usage vfs.DiskUsage, isDiskLow bool) error {
	retainedIndex, err := queryCore(n, func(core *replica.Core) (uint64, error) {
		core.SetDiskLow(isDiskLow)
		return core.GetRetainedIndex(), nil
	})
	if err != nil {
		return err
	}
	if n.config.GetArchivedIndex != nil {
		retainedIndex = min(retainedIndex, uint64(n.config.GetArchivedIndex()))
	}
	storedIndex := uint64(math.MaxUint64)
	if n.config.GetStoredIndex != nil {
		storedIndex = uint64(n.config.GetStoredIndex())
	}
	maxBytes := usage.TotalBytes / logDiskDivisor
	if isDiskLow {
		maxBytes = 0
	}
	return n.storage.TruncateLog(retainedIndex, storedIndex,
		min(n.config.RetainedLogBytes, usage.TotalBytes/logDiskDivisor), maxBytes)
}

// discardStaleSnapshot deletes a partial snapshot that became unnecessary, because a leader with a
// longer log was elected. Only a member that has caught up passes the read barrier.
func (n *Node) discardStaleSnapshot() error {
	directory := n.storage.GetStagedDirectory()
	if _, err := n.config.FS.Stat(directory); err != nil || !n.stagedMutex.TryLock() {
		return nil
	}
	// Without a leader the barrier lasts until the next call is due, so Restore would never find the mutex free.
	n.stagedMutex.Unlock()
	if n.CheckReady() != nil || !n.stagedMutex.TryLock() {
		return nil
	}
	defer n.stagedMutex.Unlock()
	isInUse, err := queryCore(n, func(core *replica.Core) (bool, error) { return core.IsUsingStagedDirectory(), nil })
	if isInUse || err != nil {
		return nil
	}
	return checkpoint.Discard(n.config.FS, directory)
}

// RemoveCheckpoints deletes the checkpoints that an earlier process left in Config.Directory. They may
// pin the space that the state machine needs in order to open.
func RemoveCheckpoints(fileSystem vfs.FS, directory string) error {
	return errors.Join(fileSystem.RemoveAll(fileSystem.PathJoin(directory, checkpointsName)),
		fileSystem.RemoveAll(fileSystem.PathJoin(directory, verificationName)))
}
