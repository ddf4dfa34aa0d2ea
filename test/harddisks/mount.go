//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"photostore/internal/base/diskmodel"
)

var profiles = map[string]diskmodel.Profile{
	"simple": diskmodel.Simple, "reordering": diskmodel.Reordering, "ssd": diskmodel.SolidState,
}

var formatCommands = map[string][]string{
	"xfs":  {"mkfs.xfs", "-q", "-K"},
	"ext4": {"mkfs.ext4", "-q", "-m0", "-b4096", "-i32768", "-E", "nodiscard,assume_storage_prezeroed=1"},
}

// serveDisks mounts the disks, calls useDisks and unmounts them. It returns when their last file is closed.
func serveDisks(parsed options, useDisks func()) (err error) {
	signal.Ignore(syscall.SIGPIPE) // The parent may exit before it reads the output.
	devices := make([]*device, parsed.Count)
	for index := range devices {
		if devices[index], err = newDevice(profiles[parsed.Profile], parsed.SizeMiB<<20); err != nil {
			return err
		}
		if parsed.TraceDirectory != "" {
			path := filepath.Join(parsed.TraceDirectory, formatDiskName(index)+".trace")
			if devices[index].trace, err = os.Create(path); err != nil {
				return err
			}
		}
	}
	controlDirectory := filepath.Join(parsed.Directory, "control")
	server, err := mountDevices(controlDirectory, devices, profiles[parsed.Profile])
	if err != nil {
		return fmt.Errorf("mount FUSE at %s, which requires root and /dev/fuse: %w", controlDirectory, err)
	}
	mountPoints := []string{controlDirectory}
	defer func() {
		for _, device := range devices {
			device.removeDelays()
		}
		for _, mountPoint := range mountPoints {
			err = errors.Join(err, syscall.Unmount(mountPoint, syscall.MNT_DETACH), os.Remove(mountPoint))
		}
		server.Wait()
	}()
	for index := range devices {
		image := filepath.Join(controlDirectory, formatDiskName(index), "image")
		if err := mountImage(image, parsed.getMountPoint(index), parsed.FileSystem); err != nil {
			return err
		}
		mountPoints = append(mountPoints, parsed.getMountPoint(index))
	}
	useDisks()
	return nil
}

func mountDevices(directory string, devices []*device, profile diskmodel.Profile) (*fuse.Server, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	mountOptions := fuse.MountOptions{DirectMountStrict: true, DisableSplice: true, MaxWrite: 1 << 20}
	mountOptions.Logger = log.New(io.Discard, "", 0) // It would report the lazy unmount as an aborted connection.
	if profile.QueueDepth > 1 {
		// Without asynchronous direct I/O, a loop device sends its requests one at a time and in order.
		mountOptions.ExtraCapabilities, mountOptions.MaxBackground = fuse.CAP_ASYNC_DIO, 1<<15
	}
	root := &fs.Inode{}
	return fs.Mount(directory, root, &fs.Options{MountOptions: mountOptions, OnAdd: func(ctx context.Context) {
		for index, device := range devices {
			parent := root.NewPersistentInode(ctx, &fs.Inode{}, fs.StableAttr{Mode: syscall.S_IFDIR})
			root.AddChild(formatDiskName(index), parent, false)
			for name, file := range listFiles(device) {
				parent.AddChild(name, parent.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
			}
		}
	}})
}

func mountImage(image, mountPoint, fileSystem string) error {
	if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return err
	}
	loopDevice, err := runProgram("losetup", "--find", "--show", "--direct-io=on", image)
	if err != nil {
		return err
	}
	if _, err = runProgram(append(formatCommands[fileSystem], loopDevice)...); err == nil {
		_, err = runProgram("mount", "-o", "noatime", loopDevice, mountPoint)
	}
	_, detachErr := runProgram("losetup", "--detach", loopDevice) // The kernel defers this until the unmount.
	return errors.Join(err, detachErr)
}

func runProgram(arguments ...string) (string, error) {
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output)), nil
}
