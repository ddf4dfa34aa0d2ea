package blobstore

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// blobState is what a crash may do to a blob.
type blobState int

const (
	// stateStored: its Put succeeded, so it must survive.
	stateStored blobState = iota
	// stateDeleted: Delete has returned, and Sync has not.
	stateDeleted
	// stateDurablyDeleted: it must not reappear.
	stateDurablyDeleted
	// stateUnknown: a Put of it failed, so a restart may find it.
	stateUnknown
)

// crashSimulation runs random operations until the disk stops at a random system call, and then
// restarts the store on what a power loss or a killed process leaves.
type crashSimulation struct {
	t         *testing.T
	generator blobGenerator
	disk      *vfs.MemFS
	store     *Store
	// remainingCalls is the number of writing system calls before the disk stops.
	remainingCalls int
	blobs          []Blob
	states         map[model.BlobID]blobState
	// isSpaceLow limits each step of compaction to minStepBytes, so that a segment takes several.
	isSpaceLow bool
	// mergedBytes is the size of the extents that mergeCopiedErasures has scheduled.
	copiedBytes, mergedBytes int64
}

func (c *crashSimulation) injectError(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
		return nil
	}
	c.remainingCalls--
	if c.remainingCalls < 0 {
		return syscall.EIO
	}
	if op.Kind == errorfs.OpFileWriteAt && c.generator.IntN(40) == 0 {
		return syscall.ENOSPC
	}
	return nil
}

// restart opens the store, which may itself be interrupted, until that succeeds.
func (c *crashSimulation) restart() {
	for {
		if c.store != nil {
			// Close can write nothing more, so the files stay as a killed process leaves them.
			c.remainingCalls = 0
			_ = c.store.Close()
		}
		if c.generator.IntN(3) > 0 {
			c.disk = c.disk.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: c.generator.IntN(3) * 45, RNG: rand.New(rand.NewPCG(c.generator.Uint64(), 0)),
			})
		}
		c.remainingCalls = c.generator.IntN(200)
		var err error
		c.store, err = Open(Options{
			FS:        errorfs.Wrap(c.disk, errorfs.InjectorFunc(c.injectError)),
			Directory: "/node/data", ManualCommit: true, minSegmentBytes: 200_000,
		})
		if err == nil {
			return
		}
		require.Negative(c.t, c.remainingCalls, "Open failed on a working disk: %v", err)
	}
}

func (c *crashSimulation) checkRecoveredState() {
	for _, blob := range c.blobs {
		err := c.store.Verify(blob.Ref.ID)
		switch c.states[blob.Ref.ID] {
		case stateStored:
			requireStored(c.t, c.store, blob)
		case stateDurablyDeleted:
			requireCode(c.t, model.CodeBlobMissing, err)
		default:
			c.states[blob.Ref.ID] = stateUnknown
			if err == nil {
				// A node confirms what it lists, so a recovered blob must survive the next crash too.
				c.states[blob.Ref.ID] = stateStored
				requireStored(c.t, c.store, blob)
			}
		}
	}
}

func (c *crashSimulation) runRandomOperation() {
	switch choice := c.generator.IntN(10); {
	case choice < 3 || len(c.blobs) == 0:
		for range 1 + c.generator.IntN(5) {
			blob := c.generator.generateBlob(c.generator.IntN(40_000))
			c.blobs = append(c.blobs, blob)
			c.states[blob.Ref.ID] = stateUnknown
			c.store.PutAsync(blob, func(err error) {
				if err == nil {
					c.states[blob.Ref.ID] = stateStored
				}
			})
		}
		c.store.CommitQueuedWrites()
	case choice < 4:
		blob := c.blobs[c.generator.IntN(len(c.blobs))]
		if putBlob(c.store, blob) == nil {
			c.states[blob.Ref.ID] = stateStored
		} else if c.states[blob.Ref.ID] != stateStored {
			c.states[blob.Ref.ID] = stateUnknown
		}
	case choice < 7:
		stored := slices.DeleteFunc(slices.Clone(c.blobs), func(b Blob) bool {
			return c.states[b.Ref.ID] != stateStored
		})
		for range min(len(stored)/3, 4) {
			if id := stored[c.generator.IntN(len(stored))].Ref.ID; c.store.Delete(id) == nil {
				c.states[id] = stateDeleted
			}
		}
	case choice < 8:
		if c.store.CheckDisk() == nil && c.store.Sync() == nil {
			for id, state := range c.states {
				if state == stateDeleted {
					c.states[id] = stateDurablyDeleted
				}
			}
		}
	default:
		for range 3 {
			c.runMaintenanceStep()
		}
	}
}

// runMaintenanceStep interleaves erasure and compaction in any order, as a node's maintainer may.
func (c *crashSimulation) runMaintenanceStep() {
	if c.generator.IntN(2) == 0 {
		if space := &c.store.space; c.isSpaceLow {
			space.isLow, space.headroomBytes = true, -space.freeBytes
		}
		progress, _ := c.store.CompactStep()
		c.copiedBytes += progress.Bytes
		return
	}
	running := cmp.Or(c.store.compaction, &compaction{})
	previousOffset := running.freedOffset
	_, _ = c.store.EraseStep()
	c.mergedBytes += running.freedOffset - previousOffset
}

func TestCrashesLoseNoAcknowledgedBlobAndRestoreNoSyncedDeletion(t *testing.T) {
	t.Parallel()
	var copiedBytes, mergedBytes int64
	for seed := range uint64(80) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			c := &crashSimulation{
				t: t, generator: newBlobGenerator(seed), disk: vfs.NewCrashableMem(),
				states: map[model.BlobID]blobState{}, isSpaceLow: seed%2 == 1,
			}
			require.NoError(t, openStore(t, Options{FS: c.disk}).Close())
			for range 12 {
				c.restart()
				c.checkRecoveredState()
				for c.store.GetUsage().Failure == nil {
					c.runRandomOperation()
				}
			}
			copiedBytes, mergedBytes = copiedBytes+c.copiedBytes, mergedBytes+c.mergedBytes
		})
	}
	require.Positive(t, copiedBytes, "no compaction ran")
	require.Positive(t, mergedBytes, "no erasure ran during a compaction")
	t.Logf("%d bytes copied, %d bytes erased in merged extents", copiedBytes, mergedBytes)
}
