package logtail

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

const (
	testCluster   = 7
	testDirectory = "/tail"
	testPath      = testDirectory + "/" + FileName
)

// fixture is a Tail on a file system in memory.
type fixture struct {
	testing.TB
	*Tail
	files *vfs.MemFS
	// injectError, unless nil, sees each operation before it runs.
	injectError  func(errorfs.Op) error
	maxSizeBytes int64
}

func newFixture(t testing.TB, maxSizeBytes int64) *fixture {
	f := &fixture{TB: t, files: vfs.NewCrashableMem(), maxSizeBytes: maxSizeBytes}
	require.NoError(t, fsync.CreateDirectory(f.files, testDirectory))
	f.reopen()
	return f
}

func buildOptions(fileSystem vfs.FS, directory string, maxSizeBytes int64) Options {
	return Options{
		FS: fileSystem, Directory: directory, Disk: 1, MaxSizeBytes: maxSizeBytes,
		Logger: slog.New(slog.DiscardHandler), DrawID: model.DrawID,
	}
}

func (f *fixture) reopen() {
	f.Tail = Open(buildOptions(errorfs.Wrap(f.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if f.injectError == nil {
			return nil
		}
		return f.injectError(operation)
	})), testDirectory, f.maxSizeBytes))
}

// buildContent returns bytes that identify the frame that ends at index.
func buildContent(index uint64, size int) []byte {
	return bytes.Repeat(codec.Marshal([]any{"frame", index, "end"}), size)[:size]
}

func buildFrame(epoch recoverylog.Epoch, index, segmentEnd uint64, size int) recoverylog.Frame {
	return recoverylog.Frame{
		Header: recoverylog.FrameHeader{
			Cluster: testCluster, Epoch: epoch, Previous: model.EntryID{Index: index - 1},
			Last:          model.EntryID{Index: index},
			NewestSegment: recoverylog.SegmentRef{Last: model.EntryID{Index: segmentEnd}},
		},
		Entries: recoverylog.SealedEntries{Ciphertext: buildContent(index, size)},
	}
}

func (f *fixture) tryAppend(frame recoverylog.Frame) (*wire.TailState, error) {
	return f.Append(&wire.AppendFrameRequest{Tail: f.GetStatus().ID, Frame: frame})
}

func (f *fixture) appendFrame(epoch recoverylog.Epoch, index, segmentEnd uint64, size int) *wire.TailState {
	result, err := f.tryAppend(buildFrame(epoch, index, segmentEnd, size))
	require.NoError(f, err)
	return result
}

func (f *fixture) seal(epoch recoverylog.Epoch) *wire.TailState {
	result, err := f.Seal(&wire.SealTailRequest{Cluster: testCluster, Epoch: epoch})
	require.NoError(f, err)
	return result
}

// listIndexes reads and verifies the frames.
func (f *fixture) listIndexes(afterIndex uint64) (indexes []uint64) {
	for request := (wire.ReadTailRequest{Cluster: testCluster, AfterIndex: afterIndex}); ; {
		page, err := f.Read(&request)
		require.NoError(f, err)
		for _, frame := range page.Frames {
			indexes = append(indexes, frame.Header.Last.Index)
			content := frame.Entries.Ciphertext
			require.True(f, bytes.Equal(buildContent(frame.Header.Last.Index, len(content)), content))
		}
		if request.Cursor = page.NextCursor; request.Cursor == 0 {
			return indexes
		}
	}
}

func readFile(t testing.TB, files vfs.FS, path string) []byte {
	file, err := files.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func (f *fixture) containsFrame(index uint64) bool {
	return bytes.Contains(readFile(f, f.files, testPath), codec.Marshal([]any{"frame", index, "end"}))
}

func skipPause() error { return nil }

func TestPromiseRefusesLowerEpochsAfterARestart(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	id := f.appendFrame(5, 2, 0, 100).Tail
	require.Nil(t, f.appendFrame(5, 1, 0, 100).Newest)
	require.EqualValues(t, 2, f.seal(6).Newest.Last.Index, "a late frame does not replace a greater one")

	f.files = f.files.CrashClone(vfs.CrashCloneCfg{})
	f.reopen()
	refusal := f.appendFrame(5, 3, 0, 100)
	require.Equal(t, id, refusal.Tail)
	require.EqualValues(t, 6, refusal.PromisedEpoch)
	require.EqualValues(t, 2, refusal.Newest.Last.Index)
	require.EqualValues(t, 6, f.seal(4).PromisedEpoch)
	require.Equal(t, []uint64{2, 1}, f.listIndexes(0))
	require.Equal(t, []uint64{2}, f.listIndexes(1))

	_, err := f.Append(&wire.AppendFrameRequest{Tail: id + 1, Frame: buildFrame(6, 3, 0, 100)})
	require.Equal(t, model.CodeNotFound, model.CodeOf(err))
	_, err = f.Read(&wire.ReadTailRequest{Cluster: testCluster + 1})
	require.Equal(t, model.CodeWrongCluster, model.CodeOf(err))
}

func TestAppendIsOneWriteAndOneFlushWithinTheFile(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	var operations []errorfs.OpKind
	f.injectError = func(operation errorfs.Op) error {
		if operation.Path == testPath && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			operations = append(operations, operation.Kind)
		}
		return nil
	}
	for index := uint64(1); index < 500; index++ {
		sizeBytes := f.GetStatus().SizeBytes
		operations = nil
		f.appendFrame(1, index, 0, 10_000)
		require.Equal(t, []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}, operations)
		require.Equal(t, sizeBytes, f.GetStatus().SizeBytes)
		f.Maintain()
	}
	require.Len(t, f.listIndexes(0), 499)
}

func TestCoveredFramesAreErased(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	f.appendFrame(1, 900, 0, 100) // The cluster gives this history up.
	for index := uint64(1); index <= 5; index++ {
		f.appendFrame(2, index, 0, 100)
	}
	f.appendFrame(3, 6, 3, 100)
	require.Equal(t, []uint64{4, 5, 6}, f.listIndexes(0))

	f.reopen()
	require.NoError(t, f.Erase(skipPause))
	f.files = f.files.CrashClone(vfs.CrashCloneCfg{})
	for index, isExpected := range map[uint64]bool{900: false, 1: false, 3: false, 4: true, 6: true} {
		require.Equal(t, isExpected, f.containsFrame(index), index)
	}
}

func TestReleasedFileShrinksAndKeepsItsPromise(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	initial := f.GetStatus()
	f.appendFrame(2, 9, 0, 1<<20)
	require.NoError(t, f.Release(recoverylog.Position{Epoch: 2, Index: 8}))
	require.Equal(t, []uint64{9}, f.listIndexes(0))

	require.NoError(t, f.Release(recoverylog.Position{Epoch: 2, Index: 9}))
	f.Maintain()
	f.reopen()
	initial.PromisedEpoch, initial.Lineage = 2, new(model.Lineage)
	require.Equal(t, initial, f.GetStatus())
	require.False(t, f.containsFrame(9))
	require.Equal(t, recoverylog.Position{Epoch: 2, Index: 9}, f.seal(0).Newest.GetPosition())
}

func TestFileIsCreatedOnceTheDiskHasRoom(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	require.NoError(t, f.files.Remove(testPath))
	f.injectError = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	f.reopen()
	require.Zero(t, f.GetStatus().ID)
	require.NoError(t, f.Erase(skipPause))

	f.injectError = nil
	f.Maintain()
	f.appendFrame(1, 1, 0, 100)
}

func TestFailedFlushIsNotRetried(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	f.injectError = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			f.injectError = nil
			return syscall.EIO
		}
		return nil
	}
	for range 2 {
		_, err := f.tryAppend(buildFrame(1, 1, 0, 100))
		require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
		f.Maintain()
	}
	require.Nil(t, f.seal(0).Newest)
}

func TestUnreadableFreePageIsSkipped(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EUCLEAN} {
		f := newFixture(t, MaxSizeBytes)
		id, readCount := f.appendFrame(1, 1, 0, 100).Tail, 0
		lastPageOffset := f.GetStatus().SizeBytes - pageSize
		f.injectError = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset == lastPageOffset {
				readCount++
				return cause
			}
			return nil
		}
		f.reopen()
		require.NotZero(t, readCount)
		require.NoError(t, f.GetStatus().Failure)
		require.Equal(t, id, f.appendFrame(1, 2, 0, 100).Tail)
	}
}

func TestDamagedFileGetsANewID(t *testing.T) {
	flipBit := func(index uint64) func([]byte) []byte {
		return func(content []byte) []byte {
			content[bytes.Index(content, buildContent(index, 100))] ^= 1
			return content
		}
	}
	for name, damage := range map[string]func([]byte) []byte{
		"bit of the first frame": flipBit(1),
		"bit of the last frame":  flipBit(3),
		"truncation":             func(content []byte) []byte { return content[:3*pageSize] },
		"zeros":                  func(content []byte) []byte { return make([]byte, len(content)) },
		"empty file":             func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, MaxSizeBytes)
			id := f.GetStatus().ID
			for index := uint64(1); index <= 3; index++ {
				f.appendFrame(1, index, 0, 100)
			}
			require.NoError(t, fsync.WriteFile(f.files, testPath, damage(readFile(t, f.files, testPath))))
			f.reopen()
			renewed := f.appendFrame(1, 4, 0, 100).Tail
			require.NotEqual(t, id, renewed)
			f.reopen()
			require.Equal(t, renewed, f.GetStatus().ID)
			require.Contains(t, f.listIndexes(0), uint64(4))
		})
	}
}

func TestFileOfAnotherDiskGetsANewID(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	options := buildOptions(f.files, testDirectory, MaxSizeBytes)
	options.Disk++
	require.NotEqual(t, f.GetStatus().ID, Open(options).GetStatus().ID)
}

func TestRemovedFileAcknowledgesNothing(t *testing.T) {
	directory := t.TempDir()
	f := &fixture{TB: t, Tail: Open(buildOptions(vfs.Default, directory, MaxSizeBytes))}
	id := f.appendFrame(1, 1, 0, 3<<20).Tail
	require.NoError(t, f.Close())
	f.Tail = Open(f.options)
	require.Equal(t, id, f.appendFrame(1, 2, 0, 100).Tail)
	require.Equal(t, []uint64{1, 2}, f.listIndexes(0))

	require.NoError(t, os.Remove(filepath.Join(directory, FileName)))
	_, err := f.tryAppend(buildFrame(1, 3, 0, 100))
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	require.NoError(t, f.Close())
	f.Tail = Open(f.options)
	require.NotEqual(t, id, f.seal(0).Tail)
	require.NoError(t, f.Close())
}

// cutPower keeps, drops or garbles each unsynced sector of each file.
func (f *fixture) cutPower(random *rand.Rand) {
	const sectorSize = 512
	survivor := f.files.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range []string{testPath, testDirectory + "/" + markerFileName} {
		durable, cached, keptPercent := readFile(f, survivor, path), readFile(f, f.files, path), random.IntN(3)*50
		if path == testPath && len(cached) < len(durable) {
			continue // The rename of a smaller file is lost.
		}
		durable = append(durable, make([]byte, max(0, len(cached)-len(durable)))...)
		for offset := 0; offset < len(cached); offset += sectorSize {
			sector := cached[offset : offset+sectorSize]
			if !bytes.Equal(sector, durable[offset:offset+sectorSize]) && random.IntN(100) < keptPercent {
				copy(durable[offset:], sector)
				if random.IntN(20) == 0 {
					durable[offset+random.IntN(sectorSize)] ^= 0xff
				}
			}
		}
		require.NoError(f, fsync.WriteFile(survivor, path, durable))
	}
	f.files = survivor
}

func TestPowerLossKeepsWhatWasAcknowledged(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(t, int64(initialPageCount<<random.IntN(4))*pageSize)
		id := f.GetStatus().ID
		var epoch, promised recoverylog.Epoch = 1, 0
		var index, segmentEnd uint64
		var newest recoverylog.Position
		var acknowledged []uint64
		for range 20 {
			remainingCount := random.IntN(100)
			f.injectError = func(errorfs.Op) error {
				if remainingCount--; remainingCount < 0 {
					return errorfs.ErrInjected
				}
				return nil
			}
			for remainingCount >= 0 {
				switch choice := random.IntN(40); choice {
				case 0:
					epoch++
					if _, err := f.Seal(&wire.SealTailRequest{Cluster: testCluster, Epoch: epoch}); err == nil {
						promised = epoch
					}
				case 1, 2:
					segmentEnd += random.Uint64N(index - segmentEnd + 1)
				case 3, 4:
					_ = f.Erase(skipPause) // The power may fail.
				case 5:
					segmentEnd = index
					_ = f.Release(recoverylog.Position{Epoch: epoch, Index: index})
					f.Maintain()
				case 6, 7:
					f.Maintain()
				default:
					index++
					if _, err := f.tryAppend(buildFrame(epoch, index, segmentEnd, random.IntN(20_000))); err == nil {
						promised, newest = epoch, recoverylog.Position{Epoch: epoch, Index: index}
						acknowledged = append(acknowledged, index)
					}
				}
			}
			f.cutPower(random)
			f.injectError = nil
			f.reopen()

			after, indexes := f.seal(0), f.listIndexes(0)
			require.Equal(t, id, after.Tail, "seed %d", seed)
			require.GreaterOrEqual(t, after.PromisedEpoch, promised, "seed %d", seed)
			if newest.Index > 0 {
				require.GreaterOrEqual(t, after.Newest.GetPosition().Compare(newest), 0, "seed %d", seed)
			}
			for _, expected := range acknowledged {
				isUnneeded := expected <= segmentEnd
				require.True(t, isUnneeded || slices.Contains(indexes, expected), "seed %d, index %d", seed, expected)
			}
		}
	}
}

func TestInterruptedMoveKeepsTheID(t *testing.T) {
	const destination = "/ssd"
	for failureAt, isMoved := 0, false; !isMoved; failureAt++ {
		f := newFixture(t, MaxSizeBytes)
		id := f.appendFrame(1, 1, 0, 100).Tail
		require.NoError(t, fsync.CreateDirectory(f.files, destination))
		remainingCount := failureAt
		isMoved = DataDirectory{errorfs.Wrap(f.files, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount < 0 {
				return errorfs.ErrInjected
			}
			return nil
		})), testDirectory}.Move(testDirectory, destination) == nil

		f.files = f.files.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, DataDirectory{f.files, testDirectory}.Move(testDirectory, destination))
		f.Tail = Open(buildOptions(f.files, destination, MaxSizeBytes))
		require.Equal(t, id, f.GetStatus().ID)
		require.Equal(t, []uint64{1}, f.listIndexes(0))
		_, err := f.files.Stat(testPath)
		require.ErrorIs(t, err, os.ErrNotExist)
	}
}

// The fuzzer cannot compute a checksum, so body becomes a record with a valid envelope.
func FuzzOpenAcceptsAnyFile(f *testing.F) {
	frame := buildFrame(1, 1, 0, 10)
	valid := record{State: state{Tail: 1, Disk: 1, Sequence: 2, FirstLive: 1, FirstOwn: 1}, Frame: &frame}
	f.Add(codec.Marshal(valid), record{State: state{Tail: 1, Disk: 1, Sequence: 1}}.encode()[:64])
	f.Fuzz(func(t *testing.T, body, prefix []byte) {
		subject := newFixture(t, MaxSizeBytes)
		content := slices.Concat(prefix, make([]byte, countPages(len(prefix))*pageSize-len(prefix)),
			encodeEnvelope(body))
		require.NoError(t, fsync.WriteFile(subject.files, testPath, content))
		subject.reopen()
		require.NotZero(t, subject.GetStatus().ID)
		_, err := subject.Read(&wire.ReadTailRequest{})
		require.NoError(t, err)

		before := subject.seal(1)
		subject.appendFrame(before.PromisedEpoch, 5, 2, 100)
		subject.reopen()
		require.Equal(t, before.Tail, subject.GetStatus().ID)
	})
}
