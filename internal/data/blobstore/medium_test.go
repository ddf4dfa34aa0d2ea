package blobstore

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// loopDisk is a file system on a loop device. A write to its image changes the medium and leaves
// the file system's page cache as it is, which is the state after a failed write-back.
type loopDisk struct {
	t                    *testing.T
	imagePath, directory string
}

// mountLoopDisk mounts in a namespace that only the test's goroutine sees, so the store needs ManualCommit.
func mountLoopDisk(t *testing.T, sectorSize string, mkfs ...string) loopDisk {
	runtime.LockOSThread() // The thread ends with the test, and the namespace with the thread.
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skipf("cannot create a mount namespace: %v", err)
	}
	require.NoError(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	runOrSkip := func(arguments ...string) string {
		output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
		if err != nil {
			t.Skipf("%v: %v: %s", arguments, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	disk := loopDisk{t: t, imagePath: filepath.Join(t.TempDir(), "image"), directory: t.TempDir()}
	imageSizes := map[string]string{"mkfs.ext4": "32M", "mkfs.xfs": "2G", "mkfs.btrfs": "1G"}
	runOrSkip("truncate", "--size", imageSizes[mkfs[0]], disk.imagePath)
	device := runOrSkip("losetup", "--find", "--show", "--sector-size", sectorSize, disk.imagePath)
	defer runOrSkip("losetup", "--detach", device) // The kernel defers this until the unmount.
	runOrSkip(append(mkfs, "-q", device)...)
	runOrSkip("mount", device, disk.directory)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk.directory, 0)) })
	return disk
}

func (d loopDisk) openStore() *Store {
	return openStore(d.t, Options{Directory: d.directory, ManualCommit: true})
}

// findOnMedium returns the offsets in the image at which a blob's data begins.
func (d loopDisk) findOnMedium(blob Blob) (offsets []int64) {
	image, err := os.ReadFile(d.imagePath)
	require.NoError(d.t, err)
	for start := 0; ; start++ {
		index := bytes.Index(image[start:], blob.Data[:32])
		if index < 0 {
			return offsets
		}
		start += index
		offsets = append(offsets, int64(start))
	}
}

func (d loopDisk) damageMedium(offset int64) {
	image, err := os.OpenFile(d.imagePath, os.O_WRONLY, 0)
	require.NoError(d.t, err)
	defer image.Close()
	_, err = image.WriteAt(make([]byte, 32), offset)
	require.NoError(d.t, err)
}

func TestScrubAndDeepAuditFindDamageThatTheCacheHides(t *testing.T) {
	disk := mountLoopDisk(t, "512", "mkfs.ext4")
	store := disk.openStore()
	blobs := putBlobs(t, store, newBlobGenerator(1), 4, 5000)
	disk.damageMedium(disk.findOnMedium(blobs[1])[0])
	disk.damageMedium(disk.findOnMedium(blobs[2])[0])
	requireStored(t, store, blobs...)

	requireCode(t, model.CodeBlobCorrupt, store.NewAuditor().CheckBlob(blobs[1].Ref, true))
	runUntilDone(t, store.ScrubStep)
	require.EqualValues(t, 2, store.GetUsage().CorruptBlobs)
}

func TestRestartKeepsTheCopyThatTheMediumHolds(t *testing.T) {
	for name, hasIndexFile := range map[string]bool{"scanned": false, "indexed": true} {
		t.Run(name, func(t *testing.T) {
			disk := mountLoopDisk(t, "512", "mkfs.ext4")
			store := disk.openStore()
			blobs := putBlobs(t, store, newBlobGenerator(2), 2, 5000)
			durableOffset := disk.findOnMedium(blobs[0])[0]
			store.sealSegment(store.catalog.Segments[1])
			require.NoError(t, putBlob(store, blobs[0]))
			for _, offset := range disk.findOnMedium(blobs[0]) {
				if offset != durableOffset {
					disk.damageMedium(offset)
				}
			}
			if hasIndexFile {
				store.sealSegment(store.catalog.Segments[2])
			}
			_ = store.FailDisk(unix.EIO)
			require.Error(t, store.Close())

			store = disk.openStore()
			runUntilDone(t, store.reclaimStep)
			kept, err := store.findEntry(blobs[0].Ref.ID)
			require.NoError(t, err)
			require.EqualValues(t, 1, kept.Segment)
			require.NoError(t, store.Verify(kept.ID))
		})
	}
}

func TestRestartDoesNotListABlobThatOnlyTheCacheHolds(t *testing.T) {
	disk := mountLoopDisk(t, "512", "mkfs.ext4")
	store := disk.openStore()
	blobs := putBlobs(t, store, newBlobGenerator(3), 2, 5000)
	disk.damageMedium(disk.findOnMedium(blobs[1])[0])
	_ = store.FailDisk(unix.EIO)
	require.Error(t, store.Close())

	store = disk.openStore()
	requireStored(t, store, blobs[0])
	require.EqualValues(t, 1, store.GetUsage().Blobs)
}

func TestStoreWorksWithSectorsOf16KiB(t *testing.T) {
	disk := mountLoopDisk(t, "4096", "mkfs.xfs", "-b", "size=16384", "-s", "size=16384")
	testEveryKindOfIO(t, disk)
	t.Run("on the device too", func(t *testing.T) {
		testEveryKindOfIO(t, mountLoopDisk(t, "16384", "mkfs.xfs", "-b", "size=16384"))
	})
}

func testEveryKindOfIO(t *testing.T, disk loopDisk) {
	store := disk.openStore()
	kept, deleted := putMixedBlobs(t, store)
	deleteBlobs(t, store, deleted)
	runUntilDone(t, store.reclaimStep)
	require.NoError(t, store.Close())
	require.NoError(t, os.Remove(filepath.Join(disk.directory, segment.Number(1).FormatFileName(segment.IndexSuffix))))

	store = disk.openStore()
	runUntilDone(t, store.ScrubStep)
	require.Zero(t, store.GetUsage().CorruptBlobs)
	requireStored(t, store, kept...)
	requireErased(t, store, deleted...)
}

func TestDeletingEverySecondPhotoReturnsItsSpaceOnBtrfs(t *testing.T) {
	const photoCount, photoBytes = 40, 2 << 20
	disk := mountLoopDisk(t, "512", "mkfs.btrfs")
	store := disk.openStore()
	measureFreeBytes := func() int64 {
		require.NoError(t, unix.Syncfs(int(store.directory.handle.Fd())))
		usage, err := store.directory.fs.GetDiskUsage(disk.directory)
		require.NoError(t, err)
		return int64(usage.AvailBytes)
	}
	blobs := putBlobs(t, store, newBlobGenerator(4), photoCount, photoBytes)
	freeBytes := measureFreeBytes()
	blobs = deleteAllButEvery(t, store, blobs, 2)
	runUntilDone(t, store.EraseStep)
	require.NoError(t, store.Close())

	store = disk.openStore()
	runUntilDone(t, store.reclaimStep)
	require.Greater(t, measureFreeBytes()-freeBytes, int64(0.9*photoCount/2*photoBytes))
	requireStored(t, store, blobs...)
}
