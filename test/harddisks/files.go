//go:build linux

package main

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"photostore/internal/base/diskmodel"
)

const (
	maxSlowdown = 1e6
	// prefaultBytes of memory are allocated ahead of the writes. In a virtual machine, the first access to
	// a huge page can take longer than the write's service time.
	prefaultBytes = 4 << 20
)

// listFiles returns the FUSE files of a device by name.
func listFiles(d *device) map[string]fs.InodeEmbedder {
	return map[string]fs.InodeEmbedder{
		"image":    &imageFile{device: d},
		"counters": &countersFile{device: d},
		"slowdown": &settingFile{applySetting: func(text string) bool {
			factor, err := strconv.ParseFloat(text, 64)
			isValid := err == nil && factor >= 0 && factor <= maxSlowdown
			if isValid {
				d.setSlowdown(factor)
			}
			return isValid
		}},
		"stall": &settingFile{applySetting: func(text string) bool {
			duration, err := time.ParseDuration(text)
			if err == nil {
				d.stallRequests(duration)
			}
			return err == nil
		}},
	}
}

// uncachedFile passes every read and write to this process.
type uncachedFile struct{ fs.Inode }

func (*uncachedFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

// imageFile backs a loop device, which never accesses it beyond its size.
type imageFile struct {
	uncachedFile
	device *device
}

func (f *imageFile) Getattr(_ context.Context, _ fs.FileHandle, output *fuse.AttrOut) syscall.Errno {
	output.Mode, output.Size = 0o600, uint64(len(f.device.content))
	return 0
}

func (f *imageFile) getRange(offset int64, length int) []byte {
	remainder := f.device.content[min(offset, int64(len(f.device.content))):]
	return remainder[:min(length, len(remainder))]
}

func (f *imageFile) Read(
	_ context.Context, _ fs.FileHandle, destination []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	f.device.awaitRequest(diskmodel.Read, offset, len(destination))
	return fuse.ReadResultData(f.getRange(offset, len(destination))), 0
}

func (f *imageFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	// The copy overlaps the service time, so that the host's page faults do not slow the disk.
	copiedCount := make(chan int, 1)
	go func() { copiedCount <- copy(f.getRange(offset, len(data)), data) }()
	if end := offset + int64(len(data)); offset/prefaultBytes != end/prefaultBytes {
		ahead := f.getRange((end/prefaultBytes+1)*prefaultBytes, prefaultBytes)
		go func() { _ = unix.Madvise(ahead, unix.MADV_POPULATE_WRITE) }() // A failure only costs time.
	}
	f.device.awaitRequest(diskmodel.Write, offset, len(data))
	return uint32(<-copiedCount), 0
}

func (f *imageFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	f.device.awaitRequest(diskmodel.Flush, 0, 0)
	return 0
}

// countersFile holds the device's counters as one line of JSON, which must be read in one call.
type countersFile struct {
	uncachedFile
	device *device
}

func (f *countersFile) Read(
	_ context.Context, _ fs.FileHandle, _ []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	if offset > 0 {
		return fuse.ReadResultData(nil), 0
	}
	document, err := json.Marshal(f.device.getCounters())
	return fuse.ReadResultData(append(document, '\n')), fs.ToErrno(err)
}

// settingFile applies the text of each write.
type settingFile struct {
	uncachedFile
	applySetting func(text string) (isValid bool)
}

// Setattr accepts the truncation of a shell's redirection.
func (*settingFile) Setattr(context.Context, fs.FileHandle, *fuse.SetAttrIn, *fuse.AttrOut) syscall.Errno {
	return 0
}

func (f *settingFile) Write(_ context.Context, _ fs.FileHandle, data []byte, _ int64) (uint32, syscall.Errno) {
	if !f.applySetting(strings.TrimSpace(string(data))) {
		return 0, syscall.EINVAL
	}
	return uint32(len(data)), 0
}
