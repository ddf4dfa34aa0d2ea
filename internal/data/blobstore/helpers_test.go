package blobstore

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

const testPartitionCount = 16

// blobGenerator produces reproducible blobs with distinct content.
type blobGenerator struct {
	*rand.Rand
	source *rand.ChaCha8
}

func newBlobGenerator(seed uint64) blobGenerator {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	source := rand.NewChaCha8(key)
	return blobGenerator{Rand: rand.New(source), source: source}
}

func (g blobGenerator) generateID(generation model.Generation) model.BlobID {
	id := model.FirstBlobID(generation)
	_, _ = g.source.Read(id[4:])
	return id
}

func (g blobGenerator) generateBlob(size int) Blob {
	data := make([]byte, size)
	_, _ = g.source.Read(data)
	ref := model.BlobRef{ID: g.generateID(model.Generation(g.IntN(4))), Size: uint32(size), CRC: model.ComputeCRC(data)}
	blob := Blob{Ref: ref, Bucket: "photos", Key: fmt.Sprintf("user/%d.jpg", g.IntN(1e9)), Data: data}
	// Half of the blobs have a descriptor, so that every test covers both record versions.
	if ref.CRC%2 == 1 {
		blob.Descriptor = []byte(ref.ID.String()[24:])
	}
	return blob
}

// openStore opens a store that has joined a cluster, and closes it when the test ends.
func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	if options.Directory == "" {
		options.Directory = "/node/data"
	}
	options.Queue = diskqueue.New()
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	if identity := store.GetIdentity(); identity.PartitionCount == 0 {
		identity.ClusterID, identity.PartitionCount = 7, testPartitionCount
		require.NoError(t, store.SaveIdentity(identity))
	}
	return store
}

// runOnEachFileSystem runs a test in memory and on the real disk, which adds direct I/O and holes.
func runOnEachFileSystem(t *testing.T, test func(*testing.T, Options)) {
	t.Run("memory", func(t *testing.T) { test(t, Options{FS: vfs.NewMem(), Directory: "/node/data"}) })
	t.Run("disk", func(t *testing.T) { test(t, Options{FS: vfs.Default, Directory: t.TempDir()}) })
}

// putBlobs stores count blobs of the given size, several to a commit.
func putBlobs(t testing.TB, store *Store, generator blobGenerator, count, size int) []Blob {
	t.Helper()
	blobs := make([]Blob, count)
	results := make(chan error, count)
	for index := range blobs {
		blobs[index] = generator.generateBlob(size)
		store.PutAsync(blobs[index], func(err error) { results <- err })
		if index%32 == 31 || index == count-1 {
			store.CommitQueuedWrites()
		}
	}
	for range blobs {
		require.NoError(t, <-results)
	}
	return blobs
}

// deleteAllButEvery deletes all blobs but every keepInterval-th, and returns those.
func deleteAllButEvery(t testing.TB, store *Store, blobs []Blob, keepInterval int) (kept []Blob) {
	t.Helper()
	for index, blob := range blobs {
		if index%keepInterval == 0 {
			kept = append(kept, blob)
		} else {
			require.NoError(t, store.Delete(blob.Ref.ID))
		}
	}
	return kept
}

func readWholeBlob(store *Store, blob Blob) ([]byte, error) {
	data := make([]byte, blob.Ref.Size)
	return data, store.Get(blob.Ref.ID, 0, data)
}

func requireStored(t testing.TB, store *Store, blobs ...Blob) {
	t.Helper()
	for _, blob := range blobs {
		data, err := readWholeBlob(store, blob)
		require.NoError(t, err)
		require.True(t, string(blob.Data) == string(data), "blob %s has other content", blob.Ref.ID)
		label, err := store.GetLabel(blob.Ref.ID)
		require.NoError(t, err)
		blob.Data = nil
		require.Equal(t, blob, label)
	}
}

func requireCode(t testing.TB, expected model.Code, err error) {
	t.Helper()
	require.Equal(t, expected, model.CodeOf(err), "error: %v", err)
}

// reclaimStep erases, and compacts when the erasure is done or lacks space, as a node's maintainer does.
func (s *Store) reclaimStep() (Progress, error) {
	progress, erasureErr := s.EraseStep()
	if erasureErr == nil && !progress.Done {
		return progress, nil
	}
	progress, err := s.CompactStep()
	if err == nil && progress.Done {
		err = erasureErr
	}
	return progress, err
}

// runUntilDone calls step until it reports Done, and returns the sum of its Bytes.
func runUntilDone(t testing.TB, step func() (Progress, error)) (totalBytes int64) {
	t.Helper()
	for range 100_000 {
		progress, err := step()
		require.NoError(t, err)
		totalBytes += progress.Bytes
		if progress.Done {
			return totalBytes
		}
	}
	require.Fail(t, "the work did not end within 100,000 steps")
	return 0
}

// flipRecordByte inverts the byte at the given offset in a blob's record.
func flipRecordByte(t testing.TB, store *Store, id model.BlobID, offset int) {
	t.Helper()
	e, err := store.findEntry(id)
	require.NoError(t, err)
	flipFileByte(t, store, e.Segment.FormatFileName(segment.RecordSuffix), int64(e.Offset)+int64(offset))
}

func flipFileByte(t testing.TB, store *Store, name string, offset int64) {
	t.Helper()
	file, err := store.directory.openForWriting(name)
	require.NoError(t, err)
	defer file.Close()
	var value [1]byte
	require.NoError(t, readFull(file, offset, value[:]))
	_, err = file.WriteAt([]byte{^value[0]}, offset)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}

// measureDirectory returns the bytes that the files of a store take on its file system.
func measureDirectory(t testing.TB, options Options) (totalBytes int64) {
	t.Helper()
	names, err := options.FS.List(options.Directory)
	require.NoError(t, err)
	for _, name := range names {
		info, err := options.FS.Stat(filepath.Join(options.Directory, name))
		require.NoError(t, err)
		totalBytes += getAllocatedBytes(info)
	}
	return totalBytes
}

// putBlob stores blob and waits for the outcome.
func putBlob(store *Store, blob Blob) error {
	result := make(chan error, 1)
	store.PutAsync(blob, func(err error) { result <- err })
	if store.options.ManualCommit {
		store.CommitQueuedWrites()
	}
	return <-result
}
