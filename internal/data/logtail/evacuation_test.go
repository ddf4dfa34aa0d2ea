package logtail

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

const diskDirectory = "/disk"

// newSSDFixture returns a tail in the log directory testDirectory, with epoch 2 promised and the frames 1 and 2.
func newSSDFixture(t *testing.T) (*fixture, recoverylog.TailID) {
	f := newFixture(t, MaxSizeBytes)
	require.NoError(t, fsync.CreateDirectory(f.files, diskDirectory))
	f.appendFrame(1, 1, 0, 100)
	f.appendFrame(1, 2, 0, 100)
	return f, f.seal(2).Tail
}

func (f *fixture) evacuate() {
	next, err := f.Evacuate(buildOptions(f.files, diskDirectory, MaxSizeBytes))
	require.NoError(f, err)
	f.Tail = next
}

// startAfterPowerLoss opens the tail as a data node with the log directory does.
func (f *fixture) startAfterPowerLoss(directory string) {
	f.files = f.files.CrashClone(vfs.CrashCloneCfg{})
	data, options := DataDirectory{f.files, diskDirectory}, buildOptions(f.files, directory, MaxSizeBytes)
	require.NoError(f, fsync.CreateDirectory(f.files, directory))
	require.NoError(f, data.MoveBack(directory, func(operation func(vfs.FS) error) error { return operation(f.files) }))
	var err error
	options.MinSequence, err = data.ReadMinSequence()
	require.NoError(f, err)
	f.Tail = Open(options)
}

func (f *fixture) requireState(id recoverylog.TailID, epoch recoverylog.Epoch, index uint64) {
	f.Helper()
	state := f.seal(0)
	require.Equal(f, []any{id, epoch, index}, []any{state.Tail, state.PromisedEpoch, state.Newest.Last.Index})
}

// failAfter returns a view of files in which every request after the first successCount fails.
func failAfter(files vfs.FS, successCount int) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
		if successCount--; successCount < 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))
}

func TestEvacuatedTailKeepsItsPromiseAndAsksForASegment(t *testing.T) {
	f, id := newSSDFixture(t)
	f.injectError = func(errorfs.Op) error { return syscall.EIO }
	_, err := f.tryAppend(buildFrame(2, 3, 0, 100))
	require.Error(t, err)
	f.evacuate()
	f.requireState(id, 2, 2)
	f.appendFrame(1, 3, 0, 100)
	require.Empty(t, f.listIndexes(0), "epoch 1 is still refused")
	require.EqualValues(t, 1, f.appendFrame(2, 3, 0, 100).UncoveredShare)
	require.Less(t, f.appendFrame(2, 4, 3, 100).UncoveredShare, 0.1)

	f.startAfterPowerLoss(testDirectory)
	f.requireState(id, 2, 4)
	require.Equal(t, []uint64{4}, f.listIndexes(0))
}

func TestSalvagedFramesSurviveAPowerLossUntilASegmentCoversThem(t *testing.T) {
	f, id := newSSDFixture(t)
	f.appendFrame(2, 3, 1, 2*initialPageCount*pageSize)
	f.SalvageFrames()
	_, err := f.tryAppend(buildFrame(2, 4, 3, 100))
	require.ErrorIs(t, err, errEvacuated)
	f.evacuate()
	require.Zero(t, f.GetStatus().DroppedIndex)
	require.Equal(t, []uint64{2, 3}, f.listIndexes(0))

	f.startAfterPowerLoss(testDirectory)
	f.requireState(id, 2, 3)
	require.Equal(t, []uint64{2, 3}, f.listIndexes(0))
	f.appendFrame(2, 4, 2, 100)
	require.Equal(t, []uint64{3, 4}, f.listIndexes(0))
}

func TestEvacuationReportsTheFramesForWhichTheDataDiskHasNoSpace(t *testing.T) {
	f, id := newSSDFixture(t)
	f.SalvageFrames()
	writeErr := error(syscall.ENOSPC)
	files := errorfs.Wrap(f.files, errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
		if operation.Kind == errorfs.OpFileWrite {
			err, writeErr = writeErr, nil
		}
		return err
	}))
	var err error
	f.Tail, err = f.Evacuate(buildOptions(files, diskDirectory, MaxSizeBytes))
	require.NoError(t, err)
	f.requireState(id, 2, 2)
	require.EqualValues(t, 2, f.GetStatus().DroppedIndex)
}

func TestWriteThatHungDuringTheEvacuationIsNotAcknowledged(t *testing.T) {
	for name, write := range map[string]func(*Tail) (*wire.TailState, error){
		"append": func(tail *Tail) (*wire.TailState, error) {
			return tail.Append(&wire.AppendFrameRequest{Tail: tail.GetStatus().ID, Frame: buildFrame(2, 3, 0, 100)})
		},
		"seal": func(tail *Tail) (*wire.TailState, error) {
			return tail.Seal(&wire.SealTailRequest{Cluster: testCluster, Epoch: 3})
		},
	} {
		f, id := newSSDFixture(t)
		f.injectError = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				f.evacuate()
			}
			return nil
		}
		_, err := write(f.Tail)
		require.Equal(t, model.CodeUnavailable, model.CodeOf(err), name)
		f.requireState(id, 2, 2)
	}
}

func TestFormerFileNeverAnswersUnderItsID(t *testing.T) {
	for _, isReadable := range []bool{true, false} {
		f, id := newSSDFixture(t)
		if !isReadable {
			f.injectError = func(errorfs.Op) error { return syscall.ENODEV }
			f.reopen()
		}
		f.evacuate()
		newID := f.appendFrame(2, 3, 0, 100).Tail
		require.Equal(t, isReadable, newID == id)
		f.startAfterPowerLoss("/new-ssd")
		f.requireState(newID, 2, 3)

		f.startAfterPowerLoss(testDirectory)
		require.NotContains(t, []recoverylog.TailID{0, id, newID}, f.GetStatus().ID)
	}
}

func TestMoveFromTheFormerLogDirectoryKeepsTheEvacuatedFile(t *testing.T) {
	f, id := newSSDFixture(t)
	f.evacuate()
	f.appendFrame(2, 3, 0, 100)
	require.NoError(t, DataDirectory{f.files, diskDirectory}.Move(testDirectory, diskDirectory))
	f.Tail = Open(buildOptions(f.files, diskDirectory, MaxSizeBytes))
	f.requireState(id, 2, 3)
	names, err := f.files.List(testDirectory)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestPowerLossDuringAnEvacuationOrTheReturnLosesNoAnswer(t *testing.T) {
	for successCount, isComplete := 0, false; !isComplete; successCount++ {
		f, id := newSSDFixture(t)
		files, lastIndex := failAfter(f.files, successCount), uint64(2)
		next, err := f.Evacuate(buildOptions(files, diskDirectory, MaxSizeBytes))
		if err == nil {
			_, err = next.Append(&wire.AppendFrameRequest{Tail: id, Frame: buildFrame(2, 3, 0, 100)})
		}
		if err == nil {
			lastIndex, isComplete = 3, DataDirectory{files, diskDirectory}.MoveBack(testDirectory,
				func(operation func(vfs.FS) error) error { return operation(files) }) == nil
		}
		f.startAfterPowerLoss(testDirectory)
		f.requireState(id, 2, max(lastIndex, f.seal(0).Newest.Last.Index))
	}
}
