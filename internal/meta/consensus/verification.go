package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
)

// resourceErrors fail a verification without saying anything about the files.
var resourceErrors = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC}

// startChecksum replaces the checksum in progress, so that at most one pins an old state.
func (n *Node) startChecksum(task replica.ChecksumTask) {
	n.cancelChecksum()
	ctx, cancel := context.WithCancel(n.ctx)
	finished := make(chan struct{})
	n.mutex.Lock()
	n.stopChecksum = func() {
		cancel()
		<-finished
	}
	n.mutex.Unlock()
	n.workers.Go(func() {
		defer close(finished)
		// The checksum reads through the caches, and Pebble ends the process at a corrupt block.
		isCorrupt := n.verifyFiles(ctx)
		if isCorrupt {
			cancel()
		}
		value, err := task.Compute(ctx)
		if err == nil || isCorrupt {
			checksum := wire.StateChecksum{Index: task.Index, Value: value, IsUnreadable: isCorrupt}
			// A stopped node reports no checksum.
			_ = n.updateCore(func(core *replica.Core) { core.CompleteChecksum(checksum) })
		} else if ctx.Err() == nil {
			n.stop(fmt.Errorf("read the index for its checksum at log entry %d: %w", task.Index, err))
		}
	})
}

func (n *Node) cancelChecksum() {
	n.mutex.Lock()
	stopChecksum := n.stopChecksum
	n.mutex.Unlock()
	stopChecksum()
}

// verifyFiles verifies the state machine's files on the medium, and tells the core if they are corrupt.
func (n *Node) verifyFiles(ctx context.Context) (isCorrupt bool) {
	select {
	case n.verificationSlot <- struct{}{}:
		defer func() { <-n.verificationSlot }()
	case <-ctx.Done():
		return false
	}
	before := n.GetStatus()
	if before.IsCorrupt || !before.IsInitialized {
		return before.IsCorrupt
	}
	// A checkpoint links the files, so that no compaction removes one during the verification.
	directory := n.getVerificationDirectory()
	position, err := n.storage.Checkpoint(directory)
	var corruption error
	if err == nil {
		corruption = checkpoint.Verify(ctx, n.config.Verifier, n.config.FS, directory, position.Index)
	}
	if err := errors.Join(err, n.config.FS.RemoveAll(directory)); err != nil {
		n.config.Logger.Warn("cannot create or remove the checkpoint for a verification", "error", err)
	}
	if corruption == nil || ctx.Err() != nil {
		return false
	}
	if slices.ContainsFunc(resourceErrors, func(shortage error) bool { return errors.Is(corruption, shortage) }) {
		n.config.Logger.Warn("cannot verify this member's index", "error", corruption)
		return false
	}
	n.config.Logger.Error("this member's index is corrupt", "error", corruption)
	// A stopped node serves no reads and no checkpoints.
	_ = n.updateCore(func(core *replica.Core) {
		if core.GetStatus().InstallCount == before.InstallCount {
			core.ReportCorruption()
		}
	})
	return true
}

func (n *Node) getVerificationDirectory() string {
	return n.config.FS.PathJoin(n.config.Directory, verificationName)
}
