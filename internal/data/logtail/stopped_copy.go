package logtail

import (
	"errors"
	"io/fs"

	"photostore/internal/base/fsync"
)

// stoppedCopyDirectoryName is in the data directory. It holds a copy of the log directory's file from a clean stop
// until the next start, so that the node remains the same log node if its SSD is replaced or emptied meanwhile.
const stoppedCopyDirectoryName = "tail.stopped"

func (d DataDirectory) getStoppedCopyPath() string {
	return d.FS.PathJoin(d.Path, stoppedCopyDirectoryName)
}

// SaveStoppedCopy ends the use of t, which answers no later Append or Seal, and copies its state and its live frames.
func (d DataDirectory) SaveStoppedCopy(t *Tail) error {
	t.SalvageFrames()
	salvaged := t.salvaged.Load()
	if salvaged == nil {
		return errors.New("the tail file is not readable")
	}
	options := t.options
	options.FS, options.Directory, options.Queue = d.FS, d.getStoppedCopyPath(), nil
	if err := fsync.CreateDirectory(d.FS, options.Directory); err != nil {
		return err
	}
	saved, err := t.createSuccessor(options, salvaged.state, salvaged.frames)
	if err != nil {
		return errors.Join(err, d.RemoveStoppedCopy())
	}
	return saved.Close()
}

// HasStoppedCopy reports whether there is a complete copy. Its marker is written last.
func (d DataDirectory) HasStoppedCopy() bool {
	sequence, err := readMarker(d.getOptions(d.getStoppedCopyPath()))
	return err == nil && sequence != 0
}

// NeedsStoppedCopy reports whether logDirectory has no file, or one that the data directory's marker outranks. That is
// the file of an SSD which returns after a start without it.
func (d DataDirectory) NeedsStoppedCopy(logDirectory string) (bool, error) {
	if d.lacksFile(logDirectory) {
		return true, nil
	}
	minSequence, dataErr := d.ReadMinSequence()
	syncedSequence, err := readMarker(d.getOptions(logDirectory))
	if err = errors.Join(dataErr, err); err != nil || syncedSequence >= minSequence {
		return false, err
	}
	loaded, err := readContent(d.getOptions(logDirectory)) // The marker may be missing or outdated.
	return err == nil && loaded.state.Sequence < minSequence, err
}

// AdoptStoppedCopy makes the copy the data directory's file, unless that has one. It then outranks the file on the
// former SSD, as after an evacuation.
func (d DataDirectory) AdoptStoppedCopy() error { return d.Move(d.getStoppedCopyPath(), d.Path) }

// RemoveStoppedCopy must precede the next record of any file with the copy's ID.
func (d DataDirectory) RemoveStoppedCopy() error {
	if _, err := d.FS.Stat(d.getStoppedCopyPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := d.FS.RemoveAll(d.getStoppedCopyPath()); err != nil {
		return err
	}
	return fsync.SyncDirectory(d.FS, d.Path)
}
