package blobstore

import (
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

func TestBlobsAndRangesReadBackAfterRestart(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		store, generator := openStore(t, options), newBlobGenerator(1)
		var blobs []Blob
		for _, size := range []int{
			0, 1, 4096, segment.BlockSize - 1, segment.BlockSize, 5*segment.BlockSize + 17, segment.BlockSize + 1,
			model.MaxBlobSize, 3, 4 * segment.BlockSize,
		} {
			blobs = append(blobs, putBlobs(t, store, generator, 1, size)...)
		}
		requireStored(t, store, blobs...)
		require.NoError(t, store.Close())

		store = openStore(t, options)
		requireStored(t, store, blobs...)
		for _, blob := range blobs {
			require.NoError(t, store.Verify(blob.Ref.ID))
			size := len(blob.Data)
			bounds := []int{
				0, 1, segment.BlockSize - 1, segment.BlockSize, segment.BlockSize + 1, 3 * segment.BlockSize, size - 1,
				size, generator.IntN(size + 1),
			}
			for _, start := range bounds {
				for _, end := range bounds {
					if start < 0 || start > end || end > size {
						continue
					}
					data := make([]byte, end-start)
					require.NoError(t, store.Get(blob.Ref.ID, start, data))
					require.True(t, string(blob.Data[start:end]) == string(data),
						"range %d to %d of %d bytes", start, end, size)
				}
			}
			requireCode(t, model.CodeInvalidArgument, store.Get(blob.Ref.ID, size, make([]byte, 1)))
			requireCode(t, model.CodeInvalidArgument, store.Get(blob.Ref.ID, -1, nil))
		}
	})
}

func TestPutRejectsInvalidBlobs(t *testing.T) {
	t.Parallel()
	store, generator := openStore(t, Options{FS: vfs.NewMem()}), newBlobGenerator(2)
	stored := putBlobs(t, store, generator, 1, 100)[0]
	for name, testCase := range map[string]struct {
		modify   func(*Blob)
		expected model.Code
	}{
		"wrong checksum": {func(b *Blob) { b.Data[5]++ }, model.CodeBlobCorrupt},
		"wrong size":     {func(b *Blob) { b.Ref.Size++ }, model.CodeBlobCorrupt},
		"oversized blob": {func(b *Blob) {
			*b = generator.generateBlob(model.MaxBlobSize + 1)
		}, model.CodeInvalidArgument},
		"oversized key": {func(b *Blob) { b.Key = strings.Repeat("k", segment.MaxNameSize) },
			model.CodeInvalidArgument},
		"oversized descriptor": {func(b *Blob) {
			b.Descriptor = make([]byte, model.MaxDescriptorSize+1)
		}, model.CodeInvalidArgument},
		"ID in use": {func(b *Blob) { b.Ref.ID = stored.Ref.ID }, model.CodeInvalidArgument},
	} {
		blob := generator.generateBlob(100)
		testCase.modify(&blob)
		require.Equal(t, testCase.expected, model.CodeOf(putBlob(store, blob)), name)
	}
	require.EqualValues(t, 1, store.GetUsage().Blobs)
	requireStored(t, store, stored)
	require.NoError(t, store.Close())
	requireCode(t, model.CodeUnavailable, putBlob(store, generator.generateBlob(1)))
	_, err := readWholeBlob(store, stored)
	requireCode(t, model.CodeUnavailable, err)
}

func TestWriteQueueIsBounded(t *testing.T) {
	t.Parallel()
	store, generator := openStore(t, Options{FS: vfs.NewMem(), ManualCommit: true}), newBlobGenerator(3)
	resultCounts := map[model.Code]int{}
	for range maxQueuedWrites + 5 {
		store.PutAsync(generator.generateBlob(1), func(err error) { resultCounts[model.CodeOf(err)]++ })
	}
	require.Zero(t, store.GetUsage().Blobs, "a queued blob is not visible")
	require.NoError(t, store.Sync())
	require.Equal(t, map[model.Code]int{"": maxQueuedWrites, model.CodeOverloaded: 5}, resultCounts)
}

func TestListAndDigestsFollowGenerations(t *testing.T) {
	t.Parallel()
	store := openStore(t, Options{FS: vfs.NewMem()})
	blobs := deleteAllButEvery(t, store, putBlobs(t, store, newBlobGenerator(4), 3000, 10), 3)
	slices.SortFunc(blobs, func(a, b Blob) int { return a.Ref.ID.Compare(b.Ref.ID) })
	require.Len(t, store.ListPartitions(), testPartitionCount)
	for _, partition := range store.ListPartitions() {
		var expectedDigest, expectedOldDigest model.Digest
		var expectedNew []Entry
		for _, blob := range blobs {
			if blob.Ref.ID.Partition(testPartitionCount) != partition {
				continue
			}
			expectedDigest.Add(blob.Ref.ID, blob.Ref.Size)
			if blob.Ref.ID.GetGeneration() < 2 {
				expectedOldDigest.Add(blob.Ref.ID, blob.Ref.Size)
			} else {
				expectedNew = append(expectedNew, Entry{Ref: blob.Ref})
			}
		}
		require.Equal(t, expectedDigest, store.ComputeDigestBelow(partition, math.MaxUint32))
		require.Equal(t, expectedOldDigest, store.ComputeDigestBelow(partition, 2))
		require.Equal(t, expectedNew, store.List(partition, model.FirstBlobID(2), 1000))
		require.Equal(t, expectedNew[3:5], store.List(partition, expectedNew[3].Ref.ID, 2))
	}
}

func TestIdentityIsDurableAndBoundToOneCluster(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	store, err := Open(Options{FS: fs, Directory: "/node/data"})
	require.NoError(t, err)
	defer store.Close()
	requireCode(t, model.CodeUnavailable, putBlob(store, newBlobGenerator(5).generateBlob(1)))
	_, err = Open(Options{FS: fs, Directory: "/node/data"})
	require.ErrorContains(t, err, "another process")

	identity := Identity{DiskID: store.GetIdentity().DiskID, ClusterID: 9, PartitionCount: 48}
	requireCode(t, model.CodeInvalidArgument, store.SaveIdentity(identity))
	identity.PartitionCount = 64
	require.NoError(t, store.SaveIdentity(identity))
	for _, modify := range []func(*Identity){
		func(i *Identity) { i.DiskID++ },
		func(i *Identity) { i.ClusterID++ },
		func(i *Identity) { i.PartitionCount *= 2 },
	} {
		changed := identity
		modify(&changed)
		require.Error(t, store.SaveIdentity(changed))
	}
	require.Equal(t, identity, openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}).GetIdentity())
}

func TestOpenRefusesSegmentsWithoutValidIdentity(t *testing.T) {
	t.Parallel()
	for expectedMessage, modify := range map[string]func(*testing.T, *Store){
		"does not exist": func(t *testing.T, s *Store) { require.NoError(t, s.directory.removeFile(identityFileName)) },
		"checksum":       func(t *testing.T, s *Store) { flipFileByte(t, s, identityFileName, 3) },
		"format version 3": func(t *testing.T, s *Store) {
			require.NoError(t,
				s.directory.writeChecksummedFile(identityFileName, codec.Marshal(identityFile{Version: 3}), true))
		},
	} {
		options := Options{FS: vfs.NewMem(), Directory: "/data"}
		store := openStore(t, options)
		putBlobs(t, store, newBlobGenerator(6), 1, 10)
		modify(t, store)
		require.NoError(t, store.Close())
		_, err := Open(options)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestWipedDirectoryFailsTheDisk(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store := openStore(t, Options{Directory: directory})
	require.NoError(t, store.CheckDisk())
	require.NoError(t, os.RemoveAll(directory))
	requireCode(t, model.CodeUnavailable, store.CheckDisk())
	require.Error(t, store.GetUsage().Failure)
	requireCode(t, model.CodeUnavailable, putBlob(store, newBlobGenerator(7).generateBlob(1)))
}

func TestConcurrentOperationsNeverLoseOrMisreportABlob(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		options.minSegmentBytes = 512 << 10
		options.OnCorrupt = func(id model.BlobID) { t.Errorf("blob %s was reported as corrupt", id) }
		store := openStore(t, options)
		var clients, background sync.WaitGroup
		stop := make(chan struct{})
		for _, step := range []func() (Progress, error){store.reclaimStep, store.ScrubStep} {
			background.Go(func() {
				for {
					select {
					case <-stop:
						return
					default:
						_, err := step()
						assert.NoError(t, err)
					}
				}
			})
		}
		kept := make([][]Blob, 8)
		for client := range kept {
			clients.Go(func() {
				generator := newBlobGenerator(uint64(100 + client))
				for index := range 100 {
					blob := generator.generateBlob([]int{4096, 20_000, 20_000, 300_000}[generator.IntN(4)])
					assert.NoError(t, putBlob(store, blob))
					if index%5 == 0 {
						kept[client] = append(kept[client], blob)
					} else {
						assert.NoError(t, store.Delete(blob.Ref.ID))
					}
					for _, blob := range kept[client] {
						assert.NoError(t, store.Verify(blob.Ref.ID))
					}
				}
			})
		}
		clients.Wait()
		close(stop)
		background.Wait()
		require.NoError(t, store.Close())
		store = openStore(t, options)
		requireStored(t, store, slices.Concat(kept...)...)
		require.EqualValues(t, len(slices.Concat(kept...)), store.GetUsage().Blobs)
	})
}

func TestReadsWorkWithMoreSegmentsThanOpenReaders(t *testing.T) {
	t.Parallel()
	store, generator := openStore(t, Options{FS: vfs.NewMem(), minSegmentBytes: 1, ManualCommit: true}),
		newBlobGenerator(8)
	var blobs []Blob
	for len(store.catalog.Segments) < maxOpenReaders+50 {
		blobs = append(blobs, putBlobs(t, store, generator, 1, 10)...)
	}
	requireStored(t, store, blobs...)
	require.Len(t, store.readers.readers, maxOpenReaders)
}

func TestDirectoryReplacedByACopyFailsTheDisk(t *testing.T) {
	t.Parallel()
	directory := t.TempDir() + "/data"
	store := openStore(t, Options{Directory: directory})
	require.NoError(t, os.Rename(directory, directory+".old"))
	require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".old")))
	require.ErrorContains(t, store.CheckDisk(), "replaced")
}

func TestIdentityFileKeepsTheFieldsOfItsOwner(t *testing.T) {
	t.Parallel()
	type extendedIdentity struct {
		Identity
		Cursor int `cbor:"3,keyasint"`
	}
	options := Options{FS: vfs.NewMem()}
	store := openStore(t, options)
	expected := extendedIdentity{Identity: store.GetIdentity(), Cursor: 77}
	require.NoError(t, store.SaveIdentity(expected))
	require.NoError(t, store.raiseDirectoryVersion(directoryVersion2))
	require.NoError(t, store.Close())

	var actual extendedIdentity
	require.NoError(t, openStore(t, options).DecodeIdentity(&actual))
	require.Equal(t, expected, actual)
}

func TestReadOnlyDiskOpensAsFailedAndServesItsBlobs(t *testing.T) {
	t.Parallel()
	files, generator := vfs.NewCrashableMem(), newBlobGenerator(10)
	store := openStore(t, Options{FS: files, minSegmentBytes: 100_000})
	blobs := deleteAllButEvery(t, store, putBlobs(t, store, generator, 100, 5000), 2)
	require.NoError(t, store.Sync())

	readOnly := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return syscall.EROFS
		}
		return nil
	})
	store = openStore(t, Options{FS: errorfs.Wrap(files.CrashClone(vfs.CrashCloneCfg{}), readOnly)})
	require.ErrorContains(t, store.CheckDisk(), "read-only")
	require.EqualValues(t, len(blobs), store.GetUsage().Blobs)
	requireStored(t, store, blobs...)
	requireCode(t, model.CodeUnavailable, putBlob(store, generator.generateBlob(1)))
}

func TestProgressSurvivesACrashAndATornWrite(t *testing.T) {
	t.Parallel()
	type extendedIdentity struct {
		Identity
		Cursor int `cbor:"3,keyasint"`
	}
	fs := vfs.NewCrashableMem()
	store := openStore(t, Options{FS: fs})
	readCursorAfterCrash := func() int {
		var actual extendedIdentity
		require.NoError(t, openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}).DecodeIdentity(&actual))
		return actual.Cursor
	}
	for cursor := 1; cursor <= 3; cursor++ {
		require.NoError(t, store.SaveProgress(extendedIdentity{store.GetIdentity(), cursor}))
		require.Equal(t, cursor, readCursorAfterCrash())
	}
	flipFileByte(t, store, progressFileName, pageSize+10)
	require.Equal(t, 2, readCursorAfterCrash())
	require.NoError(t, store.SaveIdentity(extendedIdentity{store.GetIdentity(), 4}))
	require.Equal(t, 4, readCursorAfterCrash())
	requireCode(t, model.CodeInvalidArgument, store.SaveProgress(extendedIdentity{Cursor: 5}))
}
