package logdir

import (
	"errors"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/recoverylog"
)

const anchorFileName = "log-anchor"

// Anchor is a file on the data disk that names the newest segment of the recovery log. It leads a restore to the
// segments and the checkpoint after the loss of every log directory.
type Anchor struct {
	fs     vfs.FS
	path   string
	header atomic.Pointer[recoverylog.FrameHeader]
}

// OpenAnchor ignores a damaged file, which the next SaveHeader replaces.
func OpenAnchor(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) *Anchor {
	a := &Anchor{fs: fileSystem, path: fileSystem.PathJoin(dataDirectory, anchorFileName)}
	var header recoverylog.FrameHeader
	if err := readCheckedFile(fileSystem, a.path, &header); err == nil {
		a.header.Store(&header)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read "+anchorFileName, "error", err)
	}
	return a
}

// GetHeader returns the header of an empty frame at the end of the newest segment, or nil.
func (a *Anchor) GetHeader() *recoverylog.FrameHeader { return a.header.Load() }

// SaveHeader does nothing unless frame names a later segment than the file. It is not safe for concurrent use.
func (a *Anchor) SaveHeader(frame *recoverylog.FrameHeader) error {
	header := *frame
	header.Previous, header.Last, header.Acknowledged = frame.NewestSegment.Last, frame.NewestSegment.Last, nil
	if header.Last.Index == 0 || !header.EndsAfter(a.GetHeader()) {
		return nil
	}
	if err := writeCheckedFile(a.fs, a.path, header); err != nil {
		return err
	}
	a.header.Store(&header)
	return nil
}
