package faults_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

const (
	diskSizeOption  = "size=8g"
	flippedBitCount = 20
	// minFlippedFileSize spares the identity files. A node refuses to start on a damaged one.
	minFlippedFileSize = 4 << 10
)

func (r *run) wipeDisk(node string) func() {
	undo := r.killNode(node)
	for _, directory := range r.listNodeDirectories(node) {
		r.emptyDirectory(directory)
	}
	return undo
}

func (r *run) wipeLogDirectory(node string) func() {
	undo := r.killNode(node)
	r.emptyDirectory(r.cluster.Dev.GetSSDDirectory(node))
	return undo
}

// emptyDirectory keeps the directory itself, which may be a mount point.
func (r *run) emptyDirectory(directory string) {
	r.runProgram("find", directory, "-mindepth", "1", "-delete")
	r.syncDisk(directory)
}

// diskCopy holds a copy of each directory of listNodeDirectories.
type diskCopy []string

func (r *run) copyDirectory(directory string) string {
	copied := r.t.TempDir()
	r.runProgram("cp", "-r", "--sparse=always", directory+"/.", copied)
	return copied
}

func (r *run) copyDisk(node string) (disk diskCopy) {
	for _, directory := range r.listNodeDirectories(node) {
		disk = append(disk, r.copyDirectory(directory))
	}
	return disk
}

// replaceDisk kills the node, and gives it a copy of disk that survives a power loss.
func (r *run) replaceDisk(node string, disk diskCopy) (restart func()) {
	restart = r.wipeDisk(node)
	for position, directory := range r.listNodeDirectories(node) {
		r.runProgram("cp", "-r", "--sparse=never", disk[position]+"/.", directory)
		r.syncDisk(directory)
	}
	return restart
}

// saveOldDisk copies a killed node's directory, and restarts the node.
func (r *run) saveOldDisk(node string) {
	restart := r.killNode(node)
	r.oldDisks[node] = r.copyDisk(node)
	restart()
}

// rollBackDisk restores a copy that is seconds old, or one from an earlier episode.
func (r *run) rollBackDisk(node string) func() {
	if r.oldDisks[node] == nil {
		r.saveOldDisk(node)
		time.Sleep(time.Second)
	}
	return r.replaceDisk(node, r.oldDisks[node])
}

// flipBits damages a node's files and restarts it. A data node must repair itself. A metadata node may
// stop, and its documented remedy is an empty directory.
func (r *run) flipBits(node string) func() {
	restart := r.killNode(node)
	// The number of draws depends on the files, so they must not come from the schedule's generator.
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	require.NoError(r.t,
		filepath.Walk(r.cluster.Dev.GetNodeDirectory(node), func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.IsDir() || info.Size() < minFlippedFileSize {
				return err
			}
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			for range random.IntN(flippedBitCount) {
				offset := random.Int64N(info.Size())
				r.cluster.OverwriteBytes(harness.Location{Path: path, Offset: offset}, []byte{
					content[offset] ^ 1<<random.IntN(8),
				})
			}
			return nil
		}))
	restart()
	return func() {
		if r.cluster.GetNode(node).Role == harness.RoleMeta {
			r.acceptStorageFailure(node)
			r.wipeDisk(node)()
		}
	}
}

// acceptStorageFailure kills a node whose disk has failed. A metadata node may have stopped with a panic
// by design, which this marks in its log so that the harness reports only other panics.
func (r *run) acceptStorageFailure(node string) {
	if r.cluster.GetNode(node).Role == harness.RoleData {
		require.True(r.t, r.cluster.Dev.IsRunning(node),
			"%s exited, but must go on serving reads from a failed disk", node)
	}
	r.cluster.Kill(node)
	log := regexp.MustCompile(`(?m)^panic: .*( storage failed: |: no space left on device|: input/output error)`).
		ReplaceAllString(r.cluster.ReadLog(node), "expected $0")
	require.NoError(r.t, os.WriteFile(r.cluster.Dev.GetLogPath(node), []byte(log), 0o600))
}

// mountDisk gives the node a file system for each of its directories.
func (r *run) mountDisk(node string) {
	for _, directory := range r.listNodeDirectories(node) {
		require.NoError(r.t, os.MkdirAll(directory, 0o700))
		if *powerLossFlag {
			r.createImage(directory)
			r.mountImage(directory)
		} else {
			require.NoError(r.t, syscall.Mount("tmpfs", directory, "tmpfs", 0, diskSizeOption))
		}
		r.t.Cleanup(func() { require.NoError(r.t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	}
}

// shrinkTmpfs reduces the size of a file system to what is in use.
func (r *run) shrinkTmpfs(directory string) (release func()) {
	harness.WaitUntil(r.t, func() error {
		var usage syscall.Statfs_t
		require.NoError(r.t, syscall.Statfs(directory, &usage))
		return syscall.Mount("", directory, "", syscall.MS_REMOUNT,
			fmt.Sprintf("nr_blocks=%d", usage.Blocks-usage.Bfree+16))
	})
	return func() { require.NoError(r.t, syscall.Mount("", directory, "", syscall.MS_REMOUNT, diskSizeOption)) }
}

// fillDisk makes the node's writes fail with ENOSPC.
func (r *run) fillDisk(node string) func() {
	fillDirectory := r.shrinkTmpfs
	if *powerLossFlag {
		fillDirectory = r.fillImage
	}
	release := fillDirectory(r.cluster.Dev.GetNodeDirectory(node))
	return func() {
		release()
		// A metadata node stops when a write fails. A data node must recover by itself.
		if r.cluster.GetNode(node).Role == harness.RoleMeta {
			r.acceptStorageFailure(node)
			r.cluster.Start(node)
		}
	}
}

func (r *run) delaySyncs(node string) func() {
	return r.cluster.TamperWithSyncs(node, fmt.Sprintf("delay_enter=%dms", 10<<r.random.IntN(10)))
}

// failSyncs requires that a metadata node stops by itself. The page cache keeps the unsynced writes, so
// the history would not reveal a node that ignores the error.
func (r *run) failSyncs(node string) func() {
	logOffset := len(r.cluster.ReadLog(node))
	detach := r.cluster.TamperWithSyncs(node, "error=EIO")
	return func() {
		if r.cluster.GetNode(node).Role == harness.RoleMeta {
			r.waitForExit(node)
			require.Contains(r.t, r.cluster.ReadLog(node)[logOffset:], syscall.EIO.Error(),
				"%s exited without naming the failed sync", node)
		}
		detach()
		r.acceptStorageFailure(node)
		r.cluster.Start(node)
	}
}
