package blobstore

import (
	"math"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

func TestCorruptBlockIsNeverServedAndPutRepairsIt(t *testing.T) {
	t.Parallel()
	var reported []model.BlobID
	store := openStore(t, Options{
		FS: vfs.NewMem(), OnCorrupt: func(id model.BlobID) { reported = append(reported, id) },
	})
	blob := putBlobs(t, store, newBlobGenerator(1), 1, 4*segment.BlockSize)[0]
	id, partition := blob.Ref.ID, blob.Ref.ID.Partition(testPartitionCount)
	expectedDigest := store.ComputeDigestBelow(partition, math.MaxUint32)
	flipRecordByte(t, store, id, segment.HeaderSize+segment.BlockSize+100)

	requireCode(t, model.CodeBlobCorrupt, store.Get(id, 0, make([]byte, 4*segment.BlockSize)))
	requireCode(t, model.CodeBlobCorrupt, store.Get(id, segment.BlockSize, make([]byte, 1)))
	requireCode(t, model.CodeBlobCorrupt, store.Get(id, 0, make([]byte, 2*segment.BlockSize)))
	require.NoError(t, store.Get(id, 2*segment.BlockSize, make([]byte, 100)), "the other blocks stay readable")
	require.Equal(t, []model.BlobID{id}, reported)
	require.Equal(t, []Entry{{Ref: blob.Ref, Corrupt: true}}, store.List(partition, model.BlobID{}, 10))
	require.NotEqual(t, expectedDigest, store.ComputeDigestBelow(partition, math.MaxUint32))

	require.NoError(t, putBlob(store, blob))
	requireStored(t, store, blob)
	require.Equal(t, expectedDigest, store.ComputeDigestBelow(partition, math.MaxUint32))
	require.Zero(t, store.GetUsage().CorruptBlobs)
}

func TestDigestDiffersWithSeveralCorruptBlobs(t *testing.T) {
	t.Parallel()
	store := openStore(t, Options{FS: vfs.NewMem()})
	seenDigests := map[model.Digest]bool{}
	blobs := putBlobs(t, store, newBlobGenerator(4), 50*testPartitionCount, 50)
	for _, partition := range store.ListPartitions() {
		seenDigests[store.ComputeDigestBelow(partition, math.MaxUint32)] = true
	}
	for _, blob := range blobs {
		flipRecordByte(t, store, blob.Ref.ID, segment.HeaderSize)
		requireCode(t, model.CodeBlobCorrupt, store.Verify(blob.Ref.ID))
		digest := store.ComputeDigestBelow(blob.Ref.ID.Partition(testPartitionCount), math.MaxUint32)
		require.False(t, seenDigests[digest], "blob %s cancels the effect of earlier corrupt blobs", blob.Ref.ID)
		seenDigests[digest] = true
	}
}

func TestVerifyDetectsEveryFlippedByte(t *testing.T) {
	t.Parallel()
	store := openStore(t, Options{FS: vfs.NewMem()})
	blob := putBlobs(t, store, newBlobGenerator(2), 1, 50)[0]
	for offset := range blob.GetRecordSize() {
		flipRecordByte(t, store, blob.Ref.ID, offset)
		requireCode(t, model.CodeBlobCorrupt, store.Verify(blob.Ref.ID))
		flipRecordByte(t, store, blob.Ref.ID, offset)
		require.NoError(t, store.Verify(blob.Ref.ID))
		require.Zero(t, store.GetUsage().CorruptBlobs)
	}
}

func TestScrubFindsCorruptionAndRemovedSegments(t *testing.T) {
	t.Parallel()
	store, generator := openStore(t, Options{FS: vfs.NewMem()}), newBlobGenerator(3)
	requireStored(t, store, putBlobs(t, store, generator, 10, 100)...)
	store.sealSegment(store.catalog.Segments[1])
	blobs := putBlobs(t, store, generator, 3000, 100)
	require.Equal(t, store.catalog.LiveBytes, runUntilDone(t, store.ScrubStep), "a pass reads each record once")
	require.Zero(t, store.GetUsage().CorruptBlobs)

	flipRecordByte(t, store, blobs[1234].Ref.ID, segment.HeaderSize)
	require.NoError(t, store.directory.removeFile(segment.Number(1).FormatFileName(segment.RecordSuffix)))
	runUntilDone(t, store.ScrubStep)
	require.EqualValues(t, 11, store.GetUsage().CorruptBlobs)
}

func TestScrubCountsNoRecordThatWasDeletedDuringThePass(t *testing.T) {
	t.Parallel()
	store := openStore(t, Options{FS: vfs.NewMem()})
	blobs := putBlobs(t, store, newBlobGenerator(3), 320, 100)
	for isStarted := false; !isStarted; {
		progress, err := store.ScrubStep()
		require.NoError(t, err)
		isStarted = progress.Bytes > 0
	}
	deleteAllButEvery(t, store, blobs, 10)
	scrubbedBytes := runUntilDone(t, store.ScrubStep)
	require.Positive(t, scrubbedBytes)
	require.LessOrEqual(t, scrubbedBytes, store.catalog.LiveBytes)
}

func TestRecoveryKeepsRecordsAfterCorruptOnes(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	store := openStore(t, Options{FS: fs})
	blobs := putBlobs(t, store, newBlobGenerator(4), 20, 5000)
	flipRecordByte(t, store, blobs[3].Ref.ID, 25)
	flipRecordByte(t, store, blobs[9].Ref.ID, segment.HeaderSize+7)
	flipRecordByte(t, store, blobs[19].Ref.ID, segment.HeaderSize+7)

	store = openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	requireStored(t, store, slices.Concat(blobs[:3], blobs[4:9], blobs[10:19])...)
	require.EqualValues(t, 1, store.GetUsage().CorruptBlobs)
	requireCode(t, model.CodeBlobMissing, store.Verify(blobs[3].Ref.ID))
	requireCode(t, model.CodeBlobCorrupt, store.Verify(blobs[9].Ref.ID))
	requireCode(t, model.CodeBlobMissing, store.Verify(blobs[19].Ref.ID))
}

func TestRecoveryOfTruncatedSegment(t *testing.T) {
	t.Parallel()
	for _, keepIndexFile := range []bool{false, true} {
		options, generator := Options{Directory: t.TempDir()}, newBlobGenerator(5)
		store := openStore(t, options)
		blobs := putBlobs(t, store, generator, 10, 5000)
		torn, err := store.findEntry(blobs[7].Ref.ID)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.NoError(t,
			os.Truncate(store.directory.getPath(torn.Segment.FormatFileName(segment.RecordSuffix)),
				torn.GetEndOffset()-1))
		if !keepIndexFile {
			require.NoError(t, store.directory.removeFile(torn.Segment.FormatFileName(segment.IndexSuffix)))
		}

		store = openStore(t, options)
		require.EqualValues(t, 7, store.GetUsage().Blobs)
		requireStored(t, store, append(blobs[:7], putBlobs(t, store, generator, 3, 5000)...)...)
	}
}

func TestCorruptIndexFileIsRebuilt(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		store := openStore(t, options)
		blobs := deleteAllButEvery(t, store, putBlobs(t, store, newBlobGenerator(6), 12, 300_000), 2)
		require.NoError(t, store.Sync())
		runUntilDone(t, store.EraseStep)
		require.NoError(t, store.Close())
		flipFileByte(t, store, segment.Number(1).FormatFileName(segment.IndexSuffix), 20)

		store = openStore(t, options)
		requireStored(t, store, blobs...)
		require.EqualValues(t, len(blobs), store.GetUsage().Blobs)
	})
}

func TestRecoveryIgnoresRecordsInsideBlobs(t *testing.T) {
	t.Parallel()
	fs, generator := vfs.NewCrashableMem(), newBlobGenerator(7)
	store := openStore(t, Options{FS: fs})
	inner := putBlobs(t, store, generator, 1, 100)[0]
	segmentBytes, err := store.directory.readFile(segment.Number(1).FormatFileName(segment.RecordSuffix), nil)
	require.NoError(t, err)
	outer := Blob{Ref: model.BlobRef{
		ID: generator.generateID(1), Size: uint32(len(segmentBytes)), CRC: model.ComputeCRC(segmentBytes),
	}, Data: segmentBytes}
	require.NoError(t, putBlob(store, outer))
	require.NoError(t, store.Delete(inner.Ref.ID))
	require.NoError(t, store.Sync())
	flipRecordByte(t, store, outer.Ref.ID, 0)

	require.Zero(t, openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}).GetUsage().Blobs)
}

func TestAuditorChecksFilesAndNotOnlyTheIndex(t *testing.T) {
	t.Parallel()
	store := openStore(t, Options{Directory: t.TempDir()})
	blobs := putBlobs(t, store, newBlobGenerator(9), 3, 5000)
	requireStored(t, store, blobs...)
	flipRecordByte(t, store, blobs[1].Ref.ID, segment.HeaderSize)
	truncated, err := store.findEntry(blobs[2].Ref.ID)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(store.directory.getPath(segment.Number(1).FormatFileName(segment.RecordSuffix)),
		int64(truncated.Offset)+2000))

	auditor := store.NewAuditor()
	require.NoError(t, auditor.CheckBlob(blobs[0].Ref, true))
	require.NoError(t, auditor.CheckBlob(blobs[1].Ref, false))
	requireCode(t, model.CodeBlobCorrupt, auditor.CheckBlob(blobs[1].Ref, true))
	requireCode(t, model.CodeBlobMissing, auditor.CheckBlob(blobs[2].Ref, false))
	blobs[0].Ref.CRC++
	requireCode(t, model.CodeBlobCorrupt, auditor.CheckBlob(blobs[0].Ref, false))
}

func TestRemovedActiveSegmentIsReportedAndTakesNoMoreWrites(t *testing.T) {
	t.Parallel()
	options, generator := Options{Directory: t.TempDir()}, newBlobGenerator(10)
	store := openStore(t, options)
	putBlobs(t, store, generator, 3, 100)
	require.NoError(t, store.directory.removeFile(segment.Number(1).FormatFileName(segment.RecordSuffix)))
	require.NoError(t, store.CheckDisk())
	require.EqualValues(t, 3, store.GetUsage().CorruptBlobs)
	blobs := putBlobs(t, store, generator, 3, 100)
	require.NoError(t, store.Close())
	requireStored(t, openStore(t, options), blobs...)
}

// badPageFS fails every read of a segment that includes one offset.
type badPageFS struct {
	vfs.FS
	offset int64
}

type badPageFile struct {
	vfs.File
	offset int64
}

func (f badPageFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return badPageFile{file, f.offset}, err
}

func (f badPageFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return badPageFile{file, f.offset}, err
}

func (f badPageFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.offset && f.offset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestRecoverySkipsAnUnreadablePageAndKeepsItsRecord(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	store := openStore(t, Options{FS: fs})
	blobs := putBlobs(t, store, newBlobGenerator(4), 20, 50_000)
	hidden, err := store.findEntry(blobs[3].Ref.ID)
	require.NoError(t, err)

	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	store = openStore(t, Options{FS: badPageFS{fs, int64(hidden.Offset)}})
	requireCode(t, model.CodeBlobMissing, store.Verify(hidden.ID))
	requireStored(t, store, slices.Concat(blobs[:2], blobs[4:])...)
	for _, blob := range blobs {
		require.NoError(t, store.Delete(blob.Ref.ID))
	}
	runUntilDone(t, store.reclaimStep)
	require.NoError(t, store.Close())

	requireStored(t, openStore(t, Options{FS: fs}), blobs[3])
}

func TestCorruptFlagSurvivesARestart(t *testing.T) {
	t.Parallel()
	options := Options{FS: vfs.NewMem()}
	store := openStore(t, options)
	id := putBlobs(t, store, newBlobGenerator(11), 5, 100)[2].Ref.ID
	for _, expectedCount := range []int{1, 0} {
		flipRecordByte(t, store, id, segment.HeaderSize)
		require.Equal(t, expectedCount == 0, store.Verify(id) == nil)
		require.NoError(t, store.Close())
		store = openStore(t, options)
		require.EqualValues(t, expectedCount, store.GetUsage().CorruptBlobs)
	}
}

func TestOnlyDamageMarksACopyCorrupt(t *testing.T) {
	t.Parallel()
	for cause, expected := range map[syscall.Errno]struct{ isCorrupt, isDiskFailed bool }{
		syscall.EIO: {isCorrupt: true}, syscall.EAGAIN: {}, syscall.ENOMEM: {}, syscall.EACCES: {isDiskFailed: true},
	} {
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				return cause
			}
			return nil
		}))
		store := openStore(t, Options{FS: fs})
		_, err := readWholeBlob(store, putBlobs(t, store, newBlobGenerator(12), 1, 100)[0])
		require.ErrorContains(t, err, cause.Error())
		require.Equal(t, expected.isCorrupt, model.CodeOf(err) == model.CodeBlobCorrupt, cause)
		require.Equal(t, expected.isCorrupt, store.GetUsage().CorruptBlobs == 1, cause)
		require.Equal(t, expected.isDiskFailed, store.GetUsage().Failure != nil, cause)
	}
}
