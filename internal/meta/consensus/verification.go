package consensus

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
)

// resourceErrors fail a verification without saying anything about the files.
var resourceErrors = []error{
	syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS,
	fs.ErrPermission, fs.ErrExist,
}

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
		isUnreadable := n.verifyFiles(ctx) != nil && ctx.Err() == nil
		if isUnreadable {
			cancel()
		}
		value, err := task.Compute(ctx)
		if err == nil || isUnreadable {
			checksum := wire.StateChecksum{Index: task.Index, Value: value, IsUnreadable: isUnreadable}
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

// verifyFiles returns nil only if it has read the state machine's files from the medium and found them intact.
// It tells the core if they are corrupt.
func (n *Node) verifyFiles(ctx context.Context) error {
	select {
	case n.verificationSlot <- struct{}{}:
		defer func() { <-n.verificationSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	before := n.GetStatus()
	if before.IsCorrupt {
		return fmt.Errorf("the index of %s is corrupt; its log names the file", n.config.Name)
	} else if !before.IsInitialized {
		return model.Errorf(model.CodeInvalidRequest, "metadata node %s is empty", n.config.Name)
	}
	// A checkpoint links the files, so that no compaction removes one during the verification. Its creation
	// reads the write-ahead log, and fails if that is damaged.
	directory := n.getVerificationDirectory()
	position, err := n.storage.Checkpoint(directory)
	if err == nil {
		err = checkpoint.Verify(ctx, n.config.Verifier, n.config.FS, directory, position.Index)
	}
	if err := n.config.FS.RemoveAll(directory); err != nil {
		n.config.Logger.Warn("cannot remove the checkpoint of a verification", "error", err)
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	if slices.ContainsFunc(resourceErrors, func(shortage error) bool { return errors.Is(err, shortage) }) {
		n.config.Logger.Warn("cannot verify this member's index", "error", err)
		return fmt.Errorf("cannot verify the index of %s: %w", n.config.Name, err)
	}
	n.config.Logger.Error("this member's index is corrupt", "error", err)
	// A stopped node serves no reads and no checkpoints.
	_ = n.updateCore(func(core *replica.Core) {
		if core.GetStatus().InstallCount == before.InstallCount {
			core.ReportCorruption()
		}
	})
	return fmt.Errorf("the index of %s is corrupt: %w", n.config.Name, err)
}

func (n *Node) getVerificationDirectory() string {
	return n.config.FS.PathJoin(n.config.Directory, verificationName)
}
