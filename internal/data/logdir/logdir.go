// Package logdir binds a durable directory on an SSD, the log directory, to a data disk.
//
// The log directory names its disk, and the disk names its log directory. A start thus notices a directory of another
// disk, and one that was replaced, moved or given up, before it uses any file in it.
package logdir

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/fsync"
	"photostore/internal/base/hungfs"
	"photostore/internal/base/nodedir"
	"photostore/internal/cluster/model"
	"photostore/internal/data/logtail"
	"photostore/internal/data/uploadlog"
)

const (
	// OwnerFileName is in the log directory, and never changes. referenceFileName is in the data directory.
	OwnerFileName     = "owner"
	referenceFileName = "log-directory"
	lockFileName      = "lock"
	temporarySuffix   = ".new"
)

var (
	// errForeign marks a directory that was read, and that holds the files of another disk or program.
	errForeign = errors.New("the directory is not this disk's")
	// errReplaced marks a former log directory whose path has no owner file, or that of another directory.
	errReplaced = errors.New("the directory is absent or was exchanged")
	// errLock marks a former log directory that is readable, but read-only or in use.
	errLock = errors.New("cannot lock the former log directory")
)

// binding is the content of the log directory's file.
type binding struct {
	Disk model.DiskID `json:"disk"`
	// ID is drawn when the log directory is created. It is zero for the data directory itself.
	ID uint64 `json:"id"`
	// Path is where the directory was at its last use. Only the data directory's file has it.
	Path string `json:"path,omitempty"`
}

// reference is the content of the data directory's file.
type reference struct {
	binding
	// LostPaths are the former log directories whose files could not be moved, and may still exist.
	LostPaths []string `json:"lost_paths,omitempty"`
}

// Options configures Open.
type Options struct {
	FS            vfs.FS
	DataDirectory string
	Disk          model.DiskID
	// Path is empty for a node without a log directory, which keeps the same files in DataDirectory.
	Path string
	// MoveFiles transfers those files. It is repeated if it was interrupted.
	MoveFiles func(source, destination string) error
	Logger    *slog.Logger
}

// Directory is the log directory with which a node runs.
type Directory struct {
	// Path is empty if the node keeps the files in the data directory.
	Path string
	// Failure, unless nil, is why Path cannot be used. The node leaves its files as they are, in case the SSD returns.
	Failure error
	// Deviation, unless nil, is why Path differs from Options.Path.
	Deviation error
	// LostPaths are the former log directories that were missing, exchanged or unreadable. Path may be one of them.
	LostPaths []string
	lock      io.Closer
}

// CheckNoForeignFiles returns an error if the node runs without Options.Path because that holds the files of another
// disk, usually the one that this disk has replaced. No node erases those.
func (d *Directory) CheckNoForeignFiles() error {
	if errors.Is(d.Deviation, errForeign) {
		return fmt.Errorf("the uploads of another disk may remain: %w", d.Deviation)
	}
	return nil
}

// Close releases the lock.
func (d *Directory) Close() error {
	if d.lock == nil {
		return nil
	}
	return d.lock.Close()
}

// Open creates and locks the log directory, and brings the files from the former one if that differs.
//
// It never fails, because no state of an SSD, and no lack of space for the record of a change, may keep the blobs of
// the disk offline. If the change cannot be made, the node stays with the directory that the disk names.
func Open(options Options) *Directory {
	former, err := options.readFile(options.getReferencePath())
	isFormerKnown := err == nil || errors.Is(err, fs.ErrNotExist)
	if !isFormerKnown {
		options.Logger.Warn("cannot tell which log directory this disk used last", "error", err)
	}
	if err != nil {
		former = reference{binding: binding{Disk: options.Disk}}
	}
	current := claim{binding{Disk: options.Disk}, io.NopCloser(nil)}
	if options.Path != "" {
		if current, err = options.runClaim((*Options).claimDirectory); err != nil {
			err = fmt.Errorf("--log-dir %s: %w", options.Path, err)
			if former.Path == options.Path || (former.ID == 0 && !errors.Is(err, errForeign)) {
				return &Directory{Path: options.Path, Failure: err, LostPaths: former.LostPaths}
			}
			return options.keepDirectory(former, err)
		}
	}
	next := reference{binding: current.binding, LostPaths: former.LostPaths}
	if !isFormerKnown {
		if err := options.writeFile(options.getReferencePath(), next); err != nil {
			options.Logger.Warn("cannot record the log directory", "error", err)
		}
	} else if former.binding != current.binding {
		if next, err = options.switchDirectory(former, current.binding); err != nil {
			_ = current.lock.Close() // Nothing was written through it.
			return options.keepDirectory(former, err)
		}
	}
	return &Directory{Path: current.Path, LostPaths: next.LostPaths, lock: current.lock}
}

// keepDirectory returns the directory that the disk names, after cause has prevented the change to another.
func (o *Options) keepDirectory(former reference, cause error) *Directory {
	kept := &Directory{Path: former.Path, Deviation: cause, LostPaths: former.LostPaths}
	if former.ID == 0 {
		return kept
	}
	if errors.Is(cause, hungfs.ErrHung) {
		kept.Failure = cause // A request of the interrupted move may still take effect.
		return kept
	}
	switch claimed, err := o.claimFormerDirectory(former.binding); {
	case errors.Is(err, errReplaced):
		kept.Path, kept.LostPaths = "", addPath(former.LostPaths, former.Path)
	case err != nil:
		kept.Failure = fmt.Errorf("%w; the former log directory %s cannot be used either: %w", cause, former.Path, err)
	default:
		kept.lock = claimed.lock
	}
	return kept
}

func addPath(paths []string, path string) []string {
	if slices.Contains(paths, path) {
		return paths
	}
	return append(slices.Clip(paths), path)
}

// claim is a locked log directory.
type claim struct {
	binding
	lock io.Closer
}

// runClaim calls lockDirectory, and returns hungfs.ErrHung if the SSD hangs.
func (o *Options) runClaim(lockDirectory func(*Options) (claim, error)) (claim, error) {
	bounded := *o
	return hungfs.Run(o.FS, func(view vfs.FS) (claim, error) {
		bounded.FS = view
		return lockDirectory(&bounded)
	}, func(late claim) { _ = late.lock.Close() }) // Nobody is left to receive the error.
}

func (o *Options) claimDirectory() (claim, error) {
	if _, _, err := o.checkOwner(); err != nil {
		return claim{}, err // Even the lock would change a directory that is not this disk's.
	}
	if err := fsync.CreateDirectory(o.FS, o.Path); err != nil {
		return claim{}, err
	}
	lock, err := o.FS.Lock(o.FS.PathJoin(o.Path, lockFileName))
	if err != nil {
		return claim{}, fmt.Errorf("lock the directory (is another process using it?): %w", err)
	}
	owner, isNew, err := o.checkOwner()
	if err == nil && isNew {
		owner = binding{Disk: o.Disk, ID: model.DrawID()}
		err = o.writeFile(o.FS.PathJoin(o.Path, OwnerFileName), reference{binding: owner})
	}
	if err != nil {
		return claim{}, errors.Join(err, lock.Close())
	}
	owner.Path = o.Path
	return claim{owner, lock}, nil
}

func (o *Options) checkOwner() (owner binding, isNew bool, err error) {
	stored, err := o.readFile(o.FS.PathJoin(o.Path, OwnerFileName))
	owner = stored.binding
	switch {
	case errors.Is(err, fs.ErrNotExist):
		// A running node may have created a file of its upload log while the directory was being emptied.
		isOwn := func(name string) bool {
			return name == lockFileName || name == OwnerFileName+temporarySuffix || uploadlog.IsFileName(name) ||
				logtail.IsFileName(name)
		}
		if err = nodedir.CheckMounted(o.Path); err == nil {
			err = nodedir.CheckEmpty(o.FS, o.Path, isOwn)
		}
		if errors.Is(err, nodedir.ErrNotEmpty) {
			err = fmt.Errorf("%w: %w", errForeign, err)
		}
		return binding{}, true, err
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.ENOTDIR):
	case err != nil:
		err = fmt.Errorf("%w; empty the directory, or start the node without it", err)
	case owner.Disk != o.Disk:
		err = fmt.Errorf("%w: it belongs to disk %016x, but %s is disk %016x; each data node needs its own. "+
			"If the other disk is gone for good, empty the directory and restart the node",
			errForeign, owner.Disk, o.DataDirectory, o.Disk)
	}
	return owner, false, err
}

func (o *Options) getReferencePath() string { return o.FS.PathJoin(o.DataDirectory, referenceFileName) }

// switchDirectory makes current the directory that the disk names, and returns the new content of its file.
func (o *Options) switchDirectory(former reference, current binding) (next reference, err error) {
	// A disk that cannot record the change must keep its files where they are.
	if err := o.writeFile(o.getReferencePath(), former); err != nil {
		return reference{}, err
	}
	next = reference{binding: current, LostPaths: former.LostPaths}
	if former.ID != current.ID {
		isLost, err := o.moveFiles(former.binding, current)
		if err != nil {
			return reference{}, err
		}
		if isLost {
			next.LostPaths = addPath(next.LostPaths, former.Path)
		}
	}
	return next, o.writeFile(o.getReferencePath(), next)
}

func (o *Options) moveFiles(former, current binding) (isLost bool, _ error) {
	if former.ID != 0 {
		claimed, err := o.claimFormerDirectory(former)
		if errors.Is(err, errLock) {
			return false, fmt.Errorf("%w; unmount %s if its files cannot be moved", err, former.Path)
		} else if err != nil {
			o.Logger.Error("the former log directory is missing or was exchanged; its files count as lost",
				"path", former.Path, "error", err)
			return true, nil
		}
		defer claimed.lock.Close()
	}
	return false, o.MoveFiles(o.getDirectory(former), o.getDirectory(current))
}

func (o *Options) claimFormerDirectory(former binding) (claim, error) {
	return o.runClaim(func(o *Options) (claim, error) {
		switch owner, err := o.readFile(o.FS.PathJoin(former.Path, OwnerFileName)); {
		case errors.Is(err, fs.ErrNotExist):
			return claim{}, cmp.Or(nodedir.CheckMounted(former.Path), errReplaced)
		case err != nil:
			return claim{}, err
		case owner.ID != former.ID:
			return claim{}, errReplaced
		}
		lock, err := o.FS.Lock(o.FS.PathJoin(former.Path, lockFileName))
		if err != nil {
			return claim{}, fmt.Errorf("%w: %w", errLock, err)
		}
		return claim{former, lock}, nil
	})
}

func (o *Options) getDirectory(bound binding) string {
	if bound.ID == 0 {
		return o.DataDirectory
	}
	return bound.Path
}

func (o *Options) readFile(path string) (bound reference, err error) {
	file, err := o.FS.Open(path)
	if err != nil {
		return reference{}, err
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(&bound); err != nil {
		return reference{}, fmt.Errorf("read %s: %w", path, err)
	}
	return bound, nil
}

func (o *Options) writeFile(path string, bound reference) error {
	content, err := json.Marshal(bound)
	if err != nil {
		return err
	}
	return replaceFile(o.FS, path, content)
}

func replaceFile(fileSystem vfs.FS, path string, content []byte) error {
	err := fsync.WriteFile(fileSystem, path+temporarySuffix, content)
	if err == nil {
		err = fileSystem.Rename(path+temporarySuffix, path)
	}
	if err == nil {
		err = fsync.SyncDirectory(fileSystem, fileSystem.PathDir(path))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
