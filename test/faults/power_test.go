package faults_test

import (
	"os"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"photostore/test/harness"
)

const (
	imageBytes = 8 << 30
	// shutdownRequest is XFS_IOC_GOINGDOWN, and withoutLogFlush is XFS_FSOP_GOING_FLAGS_NOLOGFLUSH.
	shutdownRequest = 0x8004587d
	withoutLogFlush = 2
)

// listNodeDirectories returns the directories in which a node keeps what it has synced.
func (r *run) listNodeDirectories(node string) []string {
	directories := []string{r.cluster.Dev.GetNodeDirectory(node)}
	if r.cluster.GetNode(node).Role == harness.RoleData && r.cluster.GetLayout().Options.LogBytes > 0 {
		directories = append(directories, r.cluster.Dev.GetSSDDirectory(node))
	}
	return directories
}

// getImagePath returns a file on the tmpfs that createNamespaces mounts.
func getImagePath(directory string) string {
	return filepath.Join("/run", filepath.Base(filepath.Dir(directory))+"-"+filepath.Base(directory)+".image")
}

func (r *run) createImage(directory string) {
	require.NoError(r.t, os.WriteFile(getImagePath(directory), nil, 0o600))
	require.NoError(r.t, os.Truncate(getImagePath(directory), imageBytes))
	r.runProgram("mkfs.xfs", "-q", getImagePath(directory))
}

func (r *run) mountImage(directory string) {
	r.runProgram("mount", "-o", "loop,noatime,discard", getImagePath(directory), directory)
}

// cutPower kills the nodes. With -power-loss, their file systems then lose everything that is only in memory.
func (r *run) cutPower(nodes ...string) {
	r.cluster.Kill(nodes...)
	if !*powerLossFlag {
		return
	}
	var directories []string
	for _, node := range nodes {
		if r.cluster.GetNode(node).Role != harness.RoleGateway {
			directories = append(directories, r.listNodeDirectories(node)...)
		}
	}
	for _, directory := range directories {
		// A file that survives would show that the kernel has written its cache.
		require.NoError(r.t, os.WriteFile(filepath.Join(directory, "unsynced"), []byte("unsynced"), 0o600))
		root, err := os.Open(directory)
		require.NoError(r.t, err)
		require.NoError(r.t, unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, withoutLogFlush))
		require.NoError(r.t, root.Close())
	}
	for _, directory := range directories {
		// A child process holds the descriptor of root between its fork and its exec.
		harness.WaitUntil(r.t, func() error { return syscall.Unmount(directory, 0) })
		r.mountImage(directory)
		if content, _ := os.ReadFile(filepath.Join(directory, "unsynced")); string(content) != "unsynced" {
			r.lostCacheCount++
		}
		require.NoError(r.t, os.RemoveAll(filepath.Join(directory, "unsynced")))
	}
}

// crashNodes ends only the processes, or cuts the power. After the former, a node can read its unsynced writes,
// and lose them in the next power loss.
func (r *run) crashNodes(nodes ...string) {
	if r.powerRandom.IntN(3) == 0 {
		r.cluster.Kill(nodes...)
	} else {
		r.cutPower(nodes...)
	}
}

// fillImage allocates the free space of a file system to a file without a name.
func (r *run) fillImage(directory string) (release func()) {
	descriptor, err := unix.Open(directory, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	require.NoError(r.t, err)
	for offset, length := int64(0), int64(imageBytes); length >= 64<<10; {
		if err := unix.Fallocate(descriptor, 0, offset, length); err == nil {
			offset += length
		} else {
			require.ErrorIs(r.t, err, unix.ENOSPC)
			length /= 2
		}
	}
	return func() {
		require.NoError(r.t, unix.Ftruncate(descriptor, 0))
		require.NoError(r.t, unix.Close(descriptor))
	}
}

// syncDisk keeps a power loss from undoing what the test itself has done to a disk.
func (r *run) syncDisk(directory string) {
	if *powerLossFlag {
		r.runProgram("sync", "--file-system", directory)
	}
}
