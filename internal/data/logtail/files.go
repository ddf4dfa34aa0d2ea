package logtail

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/base/fsync"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/data/diskqueue"
)

const (
	// FileName is the name of the ring in its directory.
	FileName = "tail"
	// markerFileName holds the sequence number of a record that was synced.
	markerFileName    = "tail.synced"
	temporaryFileName = "tail.new"
)

// IsFileName reports whether name is that of a file which a tail keeps in its directory.
func IsFileName(name string) bool {
	return name == FileName || name == markerFileName || name == temporaryFileName
}

// openFiles has only a reader on a read-only file system.
type openFiles struct {
	reader, writer, marker vfs.File
	inode                  uint64
}

func (f *openFiles) close() (err error) {
	for _, file := range []vfs.File{f.reader, f.writer, f.marker} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	*f = openFiles{}
	return err
}

func (o *Options) getPath(name string) string { return o.FS.PathJoin(o.Directory, name) }

func (f *openFiles) open(options Options) (err error) {
	_ = f.close() // Every write has been synced.
	if f.reader, err = options.FS.Open(options.getPath(FileName)); err != nil {
		return err
	}
	if f.writer, err = options.FS.OpenReadWrite(options.getPath(FileName), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	f.marker, err = options.FS.OpenReadWrite(options.getPath(markerFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.inode, err = readInode(options)
	return err
}

// readInode returns zero on a file system without inode numbers.
func readInode(options Options) (uint64, error) {
	info, err := options.FS.Stat(options.getPath(FileName))
	if err != nil {
		return 0, err
	}
	if stat, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return stat.Ino, nil
	}
	return 0, nil
}

// checkPath returns an error unless the next start would find the file that is open.
func (f *openFiles) checkPath(options Options) error {
	inode, err := readInode(options)
	if err == nil && inode != f.inode {
		return errors.New("another program has replaced it")
	}
	return err
}

// confirmRecord follows the flush of the record with the given sequence number.
func (f *openFiles) confirmRecord(options Options, sequence uint64) error {
	if _, err := f.marker.WriteAt(encodeEnvelope(codec.Marshal(sequence)), 0); err != nil && !isOutOfSpace(err) {
		return err
	}
	return f.checkPath(options)
}

// readMarker returns zero if the marker is missing or damaged.
func readMarker(options Options) (syncedSequence uint64, err error) {
	file, err := options.FS.Open(options.getPath(markerFileName))
	if err == nil {
		defer file.Close()
		_, err = readEnvelope(file, extent{count: 1}, &syncedSequence)
	}
	if errors.Is(err, fs.ErrNotExist) || isDamage(err) {
		return 0, nil
	}
	return syncedSequence, err
}

// readContent bypasses the page cache, which keeps the pages of a failed fsync. A missing file has no record.
func readContent(options Options) (content, error) {
	file, err := uncached.Wrap(options.FS).Open(options.getPath(FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return content{}, nil
	} else if err != nil {
		return content{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return content{}, err
	}
	return scanFile(file, int(info.Size()/pageSize))
}

func (t *Tail) setContent(loaded content) {
	t.loadID = model.DrawID()
	t.content, t.livePageCount = loaded, 0
	for _, ref := range t.live {
		t.livePageCount += ref.extent.count
	}
}

// openFile leaves the state zero unless the file has a valid TailID.
func (t *Tail) openFile() error {
	syncedSequence, markerErr := readMarker(t.options)
	loaded, err := readContent(t.options)
	if err = errors.Join(markerErr, err); err != nil {
		return t.describeError(err)
	}
	syncedSequence = max(syncedSequence, t.options.MinSequence)
	isComplete, sequence := loaded.isComplete(syncedSequence), max(loaded.state.Sequence, syncedSequence)
	if len(loaded.live) == 0 || loaded.state.Disk != t.options.Disk {
		if sequence > 0 || len(loaded.pages.states) > 0 {
			t.options.Logger.Error("replacing a tail file that has no record of this disk",
				"path", t.options.getPath(FileName))
		}
		return t.createFile(t.drawIdentity(state{Sequence: sequence}))
	}
	t.setContent(loaded)
	if t.failure = nil; isComplete {
		return t.reopenFiles()
	}
	t.options.Logger.Error("the tail file is damaged or outdated, and continues under a new ID", "path",
		t.options.getPath(FileName))
	t.state.Sequence = sequence
	if err = t.files.open(t.options); err == nil {
		t.state = t.drawIdentity(t.state)
		err = t.writeRecord(nil, func(next *state) { next.FirstOwn = next.Sequence })
	}
	if err != nil {
		t.state = state{}
	}
	return t.describeError(err)
}

// reopenFiles syncs what the previous process may have left in the disk's cache.
func (t *Tail) reopenFiles() error {
	err := t.files.open(t.options)
	if err == nil {
		err = t.files.writer.SyncData()
	}
	if err == nil {
		err = fsync.SyncDirectory(t.options.FS, t.options.Directory)
	}
	if err == nil {
		err = t.files.confirmRecord(t.options, t.state.Sequence)
	}
	if err != nil && !errors.Is(err, syscall.EROFS) {
		t.state = state{}
	}
	return t.describeError(err)
}

func (t *Tail) drawIdentity(previous state) state {
	previous.Tail, previous.Disk = recoverylog.TailID(t.options.DrawID()), t.options.Disk
	return previous
}

// createFile atomically replaces the file by a small one, whose records follow previous. The last has no frame.
func (t *Tail) createFile(previous state, frames ...*recoverylog.Frame) error {
	created := content{state: previous}
	created.state.FirstLive, created.state.FirstOwn = previous.Sequence+1, previous.Sequence+1
	var data []byte
	for _, frame := range append(slices.Clip(frames), nil) {
		created.state.Sequence++
		next := record{State: created.state, Frame: frame}
		encoded := next.encode()
		created.live = append(created.live, next.buildRef(extent{len(data) / pageSize, len(encoded) / pageSize}))
		data = append(data, encoded...)
	}
	// The pages of a new file also follow the frames, so that a seal fits if the disk is full afterwards.
	last := created.live[len(frames)].extent
	created.pages.states = make([]pageState, last.first+max(initialPageCount, last.count))
	created.pages.claimExtent(extent{count: last.first + last.count})
	data = append(data, make([]byte, len(created.pages.states)*pageSize-len(data))...)
	return t.installFile(created, data)
}

// installFile atomically replaces the file by data, which created describes.
func (t *Tail) installFile(created content, data []byte) error {
	err := t.options.Queue.RunOperation(diskqueue.Commit, diskqueue.Other, int64(len(data)), func() error {
		return replaceFile(t.options, FileName, func(path string) error {
			return fsync.WriteFile(t.options.FS, path, data)
		})
	})
	if err != nil {
		return t.describeError(err)
	}
	t.setContent(created)
	return t.reopenFiles()
}

// replaceFile renames the file that write creates and syncs. The caller syncs the directory.
func replaceFile(options Options, name string, write func(path string) error) error {
	path := options.getPath(temporaryFileName)
	if err := write(path); err != nil {
		_ = options.FS.Remove(path) // The next attempt replaces it.
		return err
	}
	return options.FS.Rename(path, options.getPath(name))
}

// writePages is one write and one flush. Only a lack of space leaves the file usable.
func (t *Tail) writePages(data []byte, pages extent) error {
	job := t.options.Queue.NewLogJob()
	defer job.Finish()
	job.BeginOperation(diskqueue.Sync, int64(len(data)))
	_, err := t.files.writer.WriteAt(data, pages.getOffset())
	if isOutOfSpace(err) {
		return t.describeError(err)
	}
	if err == nil {
		err = t.files.writer.SyncData()
	}
	if err != nil {
		t.failure = model.Errorf(model.CodeUnavailable, "write the tail file in %s: %v", t.options.Directory, err)
	}
	return t.failure
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (t *Tail) describeError(err error) error {
	switch {
	case err == nil || model.CodeOf(err) != model.CodeInternal:
		return err
	case isOutOfSpace(err):
		return model.Errorf(model.CodeDiskFull, "the tail file in %s: %v", t.options.Directory, err)
	}
	return model.Errorf(model.CodeUnavailable, "the tail file in %s: %v", t.options.Directory, err)
}
