package logtail

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// evacuationSequenceStep exceeds the number of records that a file can take between two evacuations.
const evacuationSequenceStep = 1 << 48

var errEvacuated = model.Errorf(model.CodeUnavailable, "the tail file is moving from a failed log directory")

// salvagedFile has every acknowledged state and live frame of a file that is being evacuated.
type salvagedFile struct {
	state  state
	frames []*recoverylog.Frame
}

// SalvageFrames begins an evacuation, and reads the live frames for Evacuate. It keeps none unless all are readable.
//
// It may hang with the SSD, which Status.BusyTime shows. The caller then goes on to Evacuate.
func (t *Tail) SalvageFrames() {
	t.isEvacuated.Store(true)
	defer t.lock()()
	if t.state.Tail == 0 || t.files.reader == nil {
		return
	}
	salvaged := &salvagedFile{state: t.state}
	for _, ref := range t.live {
		if !ref.hasFrame {
			continue
		}
		var decoded record
		_, err := readEnvelope(t.files.reader, ref.extent, &decoded)
		if err != nil || decoded.buildRef(ref.extent) != ref {
			return
		}
		if salvaged.frames = append(salvaged.frames, decoded.Frame); t.failure == nil {
			t.busySince.Store(new(time.Now())) // Only a failed SSD must deliver all frames within one timeout.
		}
	}
	t.salvaged.Store(salvaged)
}

// Evacuate continues the tail in a new file on the data disk, which options describe. It does not wait for the present
// file, which may hang, and which answers no later Append or Seal. The caller may repeat it after an error.
//
// The new file has the ID, the promise and the newest header of every answer so far, so the node stays the same log
// node. It has the frames if SalvageFrames has read them, and the data disk has space for them. If the ID is unknown,
// it gets a new one.
func (t *Tail) Evacuate(options Options) (*Tail, error) {
	// An operation publishes its state before it reads the flag, so it is either refused or part of the new file.
	t.isEvacuated.Store(true)
	if salvaged := t.salvaged.Load(); salvaged != nil {
		next, err := t.createSuccessor(options, salvaged.state, salvaged.frames)
		if model.CodeOf(err) != model.CodeDiskFull {
			return next, err
		}
	}
	status := t.status.Load()
	previous := status.state
	if previous.Tail != 0 && status.hasLiveFrames && previous.Newest != nil {
		previous.Overwritten = previous.Newest.GetPosition()
	}
	return t.createSuccessor(options, previous, nil)
}

func (t *Tail) createSuccessor(options Options, previous state, frames []*recoverylog.Frame) (*Tail, error) {
	next := &Tail{options: options}
	if previous.Tail == 0 {
		previous = next.drawIdentity(state{})
	}
	// The marker on the data disk then exceeds every record of the former file.
	previous.Sequence = (max(previous.Sequence, t.options.MinSequence)/evacuationSequenceStep + 1) *
		evacuationSequenceStep
	defer next.lock()()
	err := next.createFile(previous, frames...)
	if err == nil {
		err = next.describeError(next.files.marker.SyncData())
	}
	if err != nil {
		return nil, errors.Join(err, next.files.close())
	}
	return next, nil
}

// Probe makes a write and a flush, unless the file has taken a record since the last call. The idle files on a hung SSD
// then show the hang together with the busy ones, and not only when a frame turns to them.
func (t *Tail) Probe() {
	defer t.lock()()
	if t.failure == nil && t.probedSequence == t.state.Sequence {
		err := t.files.confirmRecord(t.options, t.state.Sequence)
		if err == nil {
			err = t.files.writer.SyncData()
		}
		if !isOutOfSpace(err) {
			t.failure = t.describeError(err)
		}
	}
	t.probedSequence = t.state.Sequence
}

// refuseIfEvacuated must run after the mutex is released.
func (t *Tail) refuseIfEvacuated(err *error) {
	if t.isEvacuated.Load() {
		*err = errEvacuated
	}
}

// DataDirectory is that of the node's blobs. It decides which tail file counts, because an SSD may return with an
// outdated one:
//
//   - A file in the data directory outranks any file in a log directory.
//   - Its marker stays there when the file moves on. A file with a lower sequence number loses its ID.
type DataDirectory struct {
	FS   vfs.FS
	Path string
}

func (d DataDirectory) getOptions(directory string) Options {
	return Options{FS: d.FS, Directory: directory}
}

func (d DataDirectory) lacksFile(directory string) bool {
	_, err := d.FS.Stat(d.FS.PathJoin(directory, FileName))
	return errors.Is(err, fs.ErrNotExist)
}

// ReadMinSequence returns Options.MinSequence for a file in a log directory.
func (d DataDirectory) ReadMinSequence() (uint64, error) { return readMarker(d.getOptions(d.Path)) }

// Move transfers the file, if source has one, with its TailID. It only removes one that is outranked. Neither directory
// may have an open Tail. After an interruption, the caller repeats it before it opens either.
func (d DataDirectory) Move(source, destination string) (err error) {
	switch {
	case d.lacksFile(source):
		return nil
	case source != d.Path && !d.lacksFile(d.Path):
		err = fsync.SyncDirectory(d.FS, d.Path)
	default:
		err = d.copyFile(source, destination)
	}
	if err == nil {
		err = d.removeFile(source)
	}
	if err != nil {
		return fmt.Errorf("move the tail file from %s to %s: %w", source, destination, err)
	}
	return nil
}

// MoveBack returns an evacuated file to logDirectory. After an error, the data directory's file still counts, unless
// HasFile is false. runBounded runs the requests to the SSD, and may abandon them.
func (d DataDirectory) MoveBack(logDirectory string, runBounded func(operation func(vfs.FS) error) error) error {
	if !d.HasFile() {
		return nil
	}
	err := runBounded(func(view vfs.FS) error { return DataDirectory{view, d.Path}.copyFile(d.Path, logDirectory) })
	if err != nil {
		return fmt.Errorf("move the tail file back to %s: %w", logDirectory, err)
	}
	return d.removeFile(d.Path)
}

// HasFile is false only if the data directory certainly has no tail file.
func (d DataDirectory) HasFile() bool { return !d.lacksFile(d.Path) }

func (d DataDirectory) copyFile(source, destination string) error {
	from, to := d.getOptions(source), d.getOptions(destination)
	syncedSequence, sourceErr := readMarker(from)
	minSequence, err := d.ReadMinSequence()
	if err = errors.Join(sourceErr, err); err == nil {
		marker := encodeEnvelope(codec.Marshal(max(syncedSequence, minSequence)))
		err = replaceFile(to, markerFileName, func(path string) error { return fsync.WriteFile(d.FS, path, marker) })
	}
	if err == nil {
		err = replaceFile(to, FileName, func(path string) error {
			return vfs.Copy(d.FS, from.getPath(FileName), path)
		})
	}
	if err == nil {
		err = fsync.SyncDirectory(d.FS, destination)
	}
	return err
}

func (d DataDirectory) removeFile(directory string) error {
	if err := d.FS.Remove(d.FS.PathJoin(directory, FileName)); err != nil {
		return err
	}
	if directory != d.Path {
		_ = d.FS.Remove(d.FS.PathJoin(directory, markerFileName)) // It holds only a number.
	}
	return fsync.SyncDirectory(d.FS, directory)
}
