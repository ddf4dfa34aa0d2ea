package logdir

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

const anchorFileName = "log-anchor"

// Anchor is a file on the data disk that names the newest segment of the recovery log. It leads a restore to the
// segments and the checkpoint after the loss of every log directory.
type Anchor struct {
	fs        vfs.FS
	directory string
	header    atomic.Pointer[recoverylog.FrameHeader]
}

type anchorFile struct {
	_      struct{} `cbor:",toarray"`
	CRC    uint32
	Header []byte
}

// OpenAnchor ignores a damaged file, which the next SaveHeader replaces.
func OpenAnchor(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) *Anchor {
	a := &Anchor{fs: fileSystem, directory: dataDirectory}
	if err := a.readFile(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read "+anchorFileName, "error", err)
	}
	return a
}

func (a *Anchor) readFile() error {
	file, err := a.fs.Open(a.fs.PathJoin(a.directory, anchorFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	var stored anchorFile
	if err := errors.Join(err, codec.Unmarshal(content, &stored)); err != nil {
		return err
	} else if model.ComputeCRC(stored.Header) != stored.CRC {
		return errors.New("the file fails its checksum")
	}
	var header recoverylog.FrameHeader
	if err := codec.Unmarshal(stored.Header, &header); err != nil {
		return err
	}
	a.header.Store(&header)
	return nil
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
	encoded := codec.Marshal(header)
	content := codec.Marshal(anchorFile{CRC: model.ComputeCRC(encoded), Header: encoded})
	if err := replaceFile(a.fs, a.fs.PathJoin(a.directory, anchorFileName), content); err != nil {
		return err
	}
	a.header.Store(&header)
	return nil
}
