package blobstore

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
	"photostore/internal/data/uploadlog"
)

const (
	testLogBytes   = 4 << 20
	testMarkerName = "owner"
)

// faultyDevice is a file system whose requests a test can fail or block.
type faultyDevice struct {
	base vfs.FS
	// fault, unless nil, precedes each request.
	fault atomic.Pointer[func(errorfs.Op) error]
}

func (d *faultyDevice) wrap() vfs.FS {
	return errorfs.Wrap(d.base, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := d.fault.Load(); fault != nil {
			return (*fault)(op)
		}
		return nil
	}))
}

func (d *faultyDevice) setFault(fault func(errorfs.Op) error) { d.fault.Store(&fault) }

func (d *faultyDevice) failRequests(kind errorfs.OpKind, err error) {
	d.setFault(func(op errorfs.Op) error {
		if op.Kind == kind {
			return err
		}
		return nil
	})
}

func (d *faultyDevice) blockRequests(t *testing.T, kind errorfs.OpKind) (unblock func()) {
	gate := make(chan struct{})
	d.setFault(func(op errorfs.Op) error {
		if op.Kind == kind {
			<-gate
		}
		return nil
	})
	unblock = sync.OnceFunc(func() { close(gate) })
	t.Cleanup(unblock)
	return unblock
}

// loggedStore is a store with an upload log on a second device.
type loggedStore struct {
	*Store
	t         *testing.T
	disk, ssd *faultyDevice
	options   uploadlog.Options
	lostCount atomic.Int32
	generator blobGenerator
}

// newLoggedStore has timeouts that no load reaches. It opens nothing yet.
func newLoggedStore(t *testing.T, ssd vfs.FS, directory string) *loggedStore {
	s := &loggedStore{
		t: t, disk: &faultyDevice{base: vfs.NewCrashableMem()}, ssd: &faultyDevice{base: ssd},
		generator: newBlobGenerator(1), options: uploadlog.Options{
			Directory: directory, MarkerName: testMarkerName, SizeBytes: testLogBytes,
			WriteTimeout: time.Hour, HungTimeout: time.Hour,
		},
	}
	s.createLogDirectory()
	return s
}

func (s *loggedStore) createLogDirectory() {
	ssd, directory := s.ssd.base, s.options.Directory
	require.NoError(s.t, fsync.CreateDirectory(ssd, directory))
	require.NoError(s.t, fsync.WriteFile(ssd, filepath.Join(directory, testMarkerName), []byte("owner")))
	require.NoError(s.t, fsync.SyncDirectory(ssd, directory))
}

func openLoggedStore(t *testing.T) *loggedStore {
	return newLoggedStore(t, vfs.NewCrashableMem(), "/ssd").open()
}

func (s *loggedStore) open() *loggedStore {
	s.Store, s.options.FS = openStore(s.t, Options{FS: s.disk.wrap(), minSegmentBytes: 1 << 20}), s.ssd.wrap()
	s.OpenUploadLog(s.options, func(model.BlobID) { s.lostCount.Add(1) })
	return s
}

func failWrites(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
		return nil
	}
	return syscall.EIO
}

// crash ends the store without another write. With losesPower, each device keeps a random part of its unsynced data.
func (s *loggedStore) crash(losesPower bool) {
	s.disk.setFault(failWrites)
	s.ssd.setFault(failWrites)
	_ = s.Close()
	for _, device := range []**faultyDevice{&s.disk, &s.ssd} {
		base := (*device).base
		if losesPower {
			base = base.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: s.generator.IntN(3) * 45, RNG: rand.New(rand.NewPCG(s.generator.Uint64(), 0)),
			})
		}
		*device = &faultyDevice{base: base}
	}
}

func (s *loggedStore) startUpload(blob Blob) <-chan error {
	result := make(chan error, 1)
	s.PutWithOptions(blob, WriteOptions{MayUseUploadLog: true}, func(err error) { result <- err })
	return result
}

func (s *loggedStore) uploadBlobs(sizes ...int) (blobs []Blob) {
	for _, size := range sizes {
		blobs = append(blobs, s.generator.generateBlob(size))
		require.NoError(s.t, <-s.startUpload(blobs[len(blobs)-1]))
	}
	return blobs
}

func (s *loggedStore) waitUntil(condition func() bool) {
	s.t.Helper()
	require.Eventually(s.t, condition, 5*time.Minute, time.Millisecond)
}

func (s *loggedStore) waitForEmptyBacklog() {
	s.waitUntil(func() bool { return s.GetUploadLogStatus().BacklogBlobs == 0 })
}

func (s *loggedStore) listLogFiles() []string {
	names, err := s.ssd.base.List(s.options.Directory)
	require.NoError(s.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !uploadlog.IsFileName(name) })
}

func TestLoggedBlobIsAcknowledgedAndReadWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	for _, s := range []*loggedStore{openLoggedStore(t), newLoggedStore(t, vfs.Default, t.TempDir()).open()} {
		unblock := s.disk.blockRequests(t, errorfs.OpFileWriteAt)
		blobs := s.uploadBlobs(0, 1, 5000, 300_000, 1<<20)
		require.EqualValues(t, len(blobs), s.GetUploadLogStatus().BacklogBlobs)
		requireStored(t, s.Store, blobs...)
		for _, blob := range blobs {
			require.NoError(t, s.NewAuditor().CheckBlob(blob.Ref, false))
			refs := []model.BlobRef{blob.Ref}
			s.FetchBlobs(t.Context(), diskqueue.Repair, refs, func(_ int, fetched Blob, err error) {
				require.NoError(t, err)
				require.True(t, bytes.Equal(blob.Data, fetched.Data) && blob.Key == fetched.Key)
			})
		}
		part, err := s.FindRange(blobs[3].Ref.ID, 70_000, 100_000)
		require.NoError(t, err)
		data, err := part.ReadFromUploadLog()
		require.NoError(t, err)
		require.Equal(t, blobs[3].Data[70_000:170_000], data.Bytes)

		unblock()
		s.waitForEmptyBacklog()
		require.NoError(t, s.WaitUntilUploadLogIsErased(t.Context()))
		require.Empty(t, s.listLogFiles())
		requireStored(t, s.Store, blobs...)
	}
}

func TestCrashesLoseNoBlobThatTheUploadLogHasAcknowledged(t *testing.T) {
	t.Parallel()
	var recoveredCount, bypassedCount int64
	for seed := range uint64(6) {
		s := openLoggedStore(t)
		s.generator = newBlobGenerator(seed)
		var stored, erased []Blob
		for range 8 {
			// The devices stop at a random request, which may be in a commit of either or in a removal.
			var remainingCalls atomic.Int32
			remainingCalls.Store(int32(s.generator.IntN(120)))
			for _, device := range []*faultyDevice{s.disk, s.ssd} {
				device.setFault(func(op errorfs.Op) error {
					if err := failWrites(op); err != nil && remainingCalls.Add(-1) < 0 {
						return err
					}
					return nil
				})
			}
			for remainingCalls.Load() >= 0 {
				blobs, results := make([]Blob, 1+s.generator.IntN(4)), []<-chan error{}
				for index := range blobs {
					blobs[index] = s.generator.generateBlob(s.generator.IntN(200_000))
					results = append(results, s.startUpload(blobs[index]))
				}
				for index, result := range results {
					if <-result == nil {
						stored = append(stored, blobs[index])
					}
				}
				if last := len(stored) - 1; last >= 0 && s.generator.IntN(8) == 0 {
					deleted := stored[last]
					if stored = stored[:last]; s.eraseBlob(deleted) == nil {
						erased = append(erased, deleted)
					}
				}
			}
			bypassedCount += s.GetUploadLogStatus().BypassedCount
			s.crash(s.generator.IntN(3) > 0)
			s.open()
			recoveredCount += int64(len(s.listLogFiles()))
			requireStored(t, s.Store, stored...)
			for _, blob := range erased {
				requireCode(t, model.CodeBlobMissing, s.Verify(blob.Ref.ID))
			}
		}
		s.crash(false)
	}
	require.Positive(t, recoveredCount)
	require.Positive(t, bypassedCount)
}

// eraseBlob gives up soon, because a failed disk keeps the log from being emptied.
func (s *loggedStore) eraseBlob(blob Blob) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := s.Delete(blob.Ref.ID); err != nil {
		return err
	} else if err := s.WaitUntilUploadLogIsErased(ctx); err != nil {
		return err
	}
	return s.WaitUntilErased(ctx)
}

func TestFullFailedOrHungLogLeavesWritesToTheDisk(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*loggedStore) (undo func()){
		"too small": func(s *loggedStore) func() { s.options.SizeBytes = 100_000; return func() {} },
		"no space": func(s *loggedStore) func() {
			s.ssd.failRequests(errorfs.OpFilePreallocate, syscall.ENOSPC)
			return func() {}
		},
		"failed fsync": func(s *loggedStore) func() {
			s.ssd.failRequests(errorfs.OpFileSyncData, syscall.EIO)
			return func() {}
		},
		"hung": func(s *loggedStore) func() {
			s.options.WriteTimeout = time.Millisecond
			return s.ssd.blockRequests(t, errorfs.OpFileSyncData)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLoggedStore(t, vfs.NewCrashableMem(), "/ssd")
			undo := inject(s)
			blobs := s.open().uploadBlobs(200_000, 200_000, 200_000)
			status := s.GetUploadLogStatus()
			require.Equal(t, []int64{0, 3}, []int64{status.LoggedCount, status.BypassedCount})
			undo()
			s.crash(true)
			s.ssd.base = vfs.NewMem()
			s.createLogDirectory()
			requireStored(t, s.open().Store, blobs...)
		})
	}
}

func TestUploadLogStaysWithinItsSize(t *testing.T) {
	t.Parallel()
	s := openLoggedStore(t)
	unblock := s.disk.blockRequests(t, errorfs.OpFileWriteAt)
	var results []<-chan error
	for range 60 {
		results = append(results, s.startUpload(s.generator.generateBlob(s.generator.IntN(400_000))))
	}
	s.waitUntil(func() bool { status := s.GetUploadLogStatus(); return status.LoggedCount+status.BypassedCount == 60 })
	totalBytes := measureDirectory(t, Options{FS: s.ssd.base, Directory: s.options.Directory})
	require.LessOrEqual(t, totalBytes, int64(testLogBytes))
	require.Greater(t, totalBytes, int64(testLogBytes/2))
	unblock()
	for _, result := range results {
		require.NoError(t, <-result)
	}
}

func TestUnreadableOrHungLogReportsItsBlobsAsLostUntilItReturns(t *testing.T) {
	t.Parallel()
	for _, isHung := range []bool{false, true} {
		s := newLoggedStore(t, vfs.NewCrashableMem(), "/ssd")
		undo := func() { s.ssd.fault.Store(nil) }
		if isHung {
			s.options.HungTimeout, undo = 80*time.Millisecond, s.ssd.blockRequests(t, errorfs.OpFileReadAt)
		} else {
			s.ssd.failRequests(errorfs.OpFileReadAt, syscall.EIO)
		}
		blobs := s.open().uploadBlobs(1000, 2000, 3000)
		s.waitUntil(func() bool { return s.lostCount.Load() == 3 })
		require.EqualValues(t, 3, s.GetUsage().CorruptBlobs)
		require.NoError(t, s.GetUsage().Failure)
		_, err := readWholeBlob(s.Store, blobs[0])
		requireCode(t, model.CodeBlobCorrupt, err)
		require.NoError(t, putBlob(s.Store, blobs[0]), "a repair replaces the copy")
		require.NoError(t, s.Delete(blobs[1].Ref.ID))

		undo()
		s.waitForEmptyBacklog()
		require.Zero(t, s.GetUsage().CorruptBlobs)
		requireStored(t, s.Store, blobs[0], blobs[2])
		requireCode(t, model.CodeBlobMissing, s.Verify(blobs[1].Ref.ID))
	}
}

func TestLogThatIsWipedWhileOpenLosesNothingAndTakesNoMoreWrites(t *testing.T) {
	t.Parallel()
	s := newLoggedStore(t, vfs.Default, filepath.Join(t.TempDir(), "ssd")).open()
	unblock := s.disk.blockRequests(t, errorfs.OpFileWriteAt)
	blobs := s.uploadBlobs(1000, 2000)
	require.NoError(t, os.RemoveAll(s.options.Directory))
	s.createLogDirectory()
	unblock()
	blobs = append(blobs, s.uploadBlobs(3000)...)
	require.EqualValues(t, 1, s.GetUploadLogStatus().BypassedCount)
	require.Error(t, s.GetUploadLogStatus().Failure)
	require.NoError(t, s.WaitUntilUploadLogIsErased(t.Context()))
	s.crash(false)
	requireStored(t, s.open().Store, blobs...)
}

// crashWithBacklog leaves blobs of the given sizes in the log alone.
func (s *loggedStore) crashWithBacklog(sizes ...int) []Blob {
	s.disk.failRequests(errorfs.OpFileWriteAt, syscall.EAGAIN)
	blobs := s.uploadBlobs(sizes...)
	s.crash(false)
	return blobs
}

func TestDamagedRecordIsFlaggedAndItsNeighboursSurvive(t *testing.T) {
	t.Parallel()
	s := newLoggedStore(t, vfs.Default, t.TempDir()).open()
	blobs := s.crashWithBacklog(1000, 2000, 3000)
	for _, name := range s.listLogFiles() {
		path := filepath.Join(s.options.Directory, name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, blobs[1].Data); offset >= 0 {
			content[offset] ^= 1
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	s.open()
	requireStored(t, s.Store, blobs[0], blobs[2])
	require.Error(t, s.Verify(blobs[1].Ref.ID))
	require.NoError(t, putBlob(s.Store, blobs[1]))
	require.NoError(t, s.WaitUntilUploadLogIsErased(t.Context()))
	requireStored(t, s.Store, blobs...)
}

func TestFormerLogIsDrainedOrKept(t *testing.T) {
	t.Parallel()
	s := openLoggedStore(t)
	blobs := s.crashWithBacklog(1000, 500_000)
	s.Store, s.options.FS, s.options.SizeBytes = openStore(t, Options{FS: s.disk.wrap()}), s.ssd.wrap(), 0
	s.disk.failRequests(errorfs.OpFileWriteAt, syscall.ENOSPC)
	require.ErrorContains(t, s.DrainUploadLog(s.options), "is full")
	require.Zero(t, s.GetUsage().Blobs)

	s.disk.fault.Store(nil)
	require.NoError(t, s.DrainUploadLog(s.options))
	require.Empty(t, s.listLogFiles())
	s.crash(true)
	requireStored(t, openStore(t, Options{FS: s.disk.base}), blobs...)
}

func TestCleanStopLeavesAnEmptyLog(t *testing.T) {
	t.Parallel()
	s := openLoggedStore(t)
	blobs := s.uploadBlobs(1000, 500_000)
	require.NoError(t, s.Close())
	require.Empty(t, s.listLogFiles())
	requireStored(t, openStore(t, Options{FS: s.disk.base}), blobs...)
}

func TestLoggedBlobsCountAgainstTheDisksCapacity(t *testing.T) {
	t.Parallel()
	s := newLoggedStore(t, vfs.NewMem(), "/ssd")
	s.Store, s.options.FS = openStore(t, Options{FS: s.disk.wrap(), CapacityBytes: 1 << 20}), s.ssd.base
	s.OpenUploadLog(s.options, nil)
	unblock := s.disk.blockRequests(t, errorfs.OpFileWriteAt)
	blobs := s.uploadBlobs(600_000, 600_000)
	requireCode(t, model.CodeDiskFull, <-s.startUpload(s.generator.generateBlob(1)))
	unblock()
	s.waitForEmptyBacklog()
	requireStored(t, s.Store, blobs...)
}

// FuzzRecoverUploadLog overwrites a part of a log's file and truncates it. The store must then hold every intact
// record, and return no other bytes.
func FuzzRecoverUploadLog(f *testing.F) {
	f.Add([]byte{}, uint16(0), uint16(0))
	f.Add([]byte("\xb1PS\x02"), uint16(4090), uint16(3000))
	f.Fuzz(func(t *testing.T, patch []byte, patchOffset, truncatedBytes uint16) {
		s := newLoggedStore(t, vfs.NewMem(), "/ssd")
		s.Store, s.options.FS = openStore(t, Options{FS: s.disk.base}), s.ssd.base
		blobs, name, content := encodeLogFile(s, 10, 0, 5000)
		intact := slices.Clone(content)
		copy(content[int(patchOffset)%len(content):], patch)
		content = content[:len(content)-int(truncatedBytes)%(len(content)+1)]
		require.NoError(t, fsync.WriteFile(s.ssd.base, filepath.Join("/ssd", name), content))
		s.OpenUploadLog(s.options, func(model.BlobID) {})
		for index, blob := range blobs {
			start, end := index*pageSize, index*pageSize+blob.GetRecordSize()
			if end <= len(content) && bytes.Equal(content[start:end], intact[start:end]) {
				requireStored(t, s.Store, blob)
			} else if data, err := readWholeBlob(s.Store, blob); err == nil {
				require.True(t, bytes.Equal(blob.Data, data))
			}
		}
	})
}

// encodeLogFile follows package uploadlog's comment, with a record in each page.
func encodeLogFile(s *loggedStore, sizes ...int) (blobs []Blob, name string, content []byte) {
	const number = 1<<31 + 7
	content = make([]byte, (len(sizes)+1)*pageSize)
	for index, size := range sizes {
		blob := s.generator.generateBlob(size)
		address := segment.Address{Disk: s.diskID, Segment: number, Offset: uint32(index * pageSize)}
		segment.EncodeRecord(content[address.Offset:][:blob.GetRecordSize()], &blob, nil, address, 0)
		blobs = append(blobs, blob)
	}
	return blobs, fmt.Sprintf("%010d-%016x.uploads", number, s.diskID), content
}

// A file that the SSD cannot read at one start may hold a blob's last copy, and be readable at the next.
func TestStartKeepsALogFileThatItCannotRead(t *testing.T) {
	t.Parallel()
	s := openLoggedStore(t)
	blobs := s.crashWithBacklog(1000, 500_000)
	s.ssd.failRequests(errorfs.OpFileReadAt, syscall.EIO)
	failure := s.open().GetUploadLogStatus().Failure
	erasureErr := s.WaitUntilUploadLogIsErased(t.Context())
	require.NoError(t, s.Close())

	s.ssd.fault.Store(nil)
	requireStored(t, s.open().Store, blobs...)
	require.ErrorContains(t, failure, "unreadable")
	require.Error(t, erasureErr)
}

func TestFormerLogIsKeptIfItCannotBeRead(t *testing.T) {
	t.Parallel()
	// The first read of the only file is the scan, and the later ones are those of the copy to the disk.
	for _, successfulReadCount := range []int32{0, 1} {
		s := openLoggedStore(t)
		blobs := s.crashWithBacklog(1000)
		s.Store, s.options.FS, s.options.SizeBytes = openStore(t, Options{FS: s.disk.wrap()}), s.ssd.wrap(), 0
		var readCount atomic.Int32
		s.ssd.setFault(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && readCount.Add(1) > successfulReadCount {
				return syscall.EIO
			}
			return nil
		})
		failure := s.DrainUploadLog(s.options)

		s.ssd.fault.Store(nil)
		require.NoError(t, s.DrainUploadLog(s.options))
		requireStored(t, s.Store, blobs...)
		require.Error(t, failure)
	}
}

func TestPartlyReadableLogFileIsKeptAndItsReadableRecordsAreMoved(t *testing.T) {
	t.Parallel()
	var s *loggedStore
	var blobs []Blob
	for s == nil || len(s.listLogFiles()) > 1 { // The log seals a file after some seconds.
		s = openLoggedStore(t)
		blobs = s.crashWithBacklog(1000, 2000)
	}
	s.ssd.setFault(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 {
			return syscall.EIO
		}
		return nil
	})
	s.open().waitForEmptyBacklog()
	requireStored(t, s.Store, blobs[1])
	require.NoError(t, s.Close())

	s.ssd.fault.Store(nil)
	requireStored(t, s.open().Store, blobs...)
	require.NoError(t, s.WaitUntilUploadLogIsErased(t.Context()))
}

func TestFormerLogWithADestroyedRecordIsRemoved(t *testing.T) {
	t.Parallel()
	for _, isTruncated := range []bool{false, true} {
		s := newLoggedStore(t, vfs.Default, t.TempDir()).open()
		blobs := s.crashWithBacklog(20_000)
		path := filepath.Join(s.options.Directory, s.listLogFiles()[0])
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if content[10_000] ^= 1; isTruncated {
			content = content[:10_000]
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		s.Store, s.options.FS, s.options.SizeBytes = openStore(t, Options{FS: s.disk.wrap()}), s.ssd.wrap(), 0
		require.NoError(t, s.DrainUploadLog(s.options))
		require.Empty(t, s.listLogFiles())
		requireCode(t, model.CodeBlobMissing, s.Verify(blobs[0].Ref.ID))
	}
}
