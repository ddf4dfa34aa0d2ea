package logdir

import (
	"errors"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/recoverylog"
)

const segmentHistoryFileName = "log-segments"

// SegmentHistory is a file on the data disk that lists the recent segments of the recovery log. It leads a restore to
// the segments before a run of lost ones.
type SegmentHistory struct {
	fs   vfs.FS
	path string
	list atomic.Pointer[recoverylog.SegmentList]
}

// OpenSegmentHistory ignores a damaged file, which the next RecordFrame replaces.
func OpenSegmentHistory(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) *SegmentHistory {
	h := &SegmentHistory{fs: fileSystem, path: fileSystem.PathJoin(dataDirectory, segmentHistoryFileName)}
	list := new(recoverylog.SegmentList)
	if err := readCheckedFile(fileSystem, h.path, list); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read "+segmentHistoryFileName, "error", err)
	}
	h.list.Store(list)
	return h
}

// GetList returns the content of the file. The caller must not modify it.
func (h *SegmentHistory) GetList() recoverylog.SegmentList { return *h.list.Load() }

// RecordFrame takes the newest frame of the tail file. It is not safe for concurrent use.
func (h *SegmentHistory) RecordFrame(frame *recoverylog.FrameHeader) error {
	list, isChanged := h.GetList().AddFrame(frame)
	if !isChanged {
		return nil
	}
	if err := writeCheckedFile(h.fs, h.path, list); err != nil {
		return err
	}
	h.list.Store(&list)
	return nil
}
