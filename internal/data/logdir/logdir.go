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
	"photostore/internal/data/uploadlog"
)

const (
	// OwnerFileName is in the log directory, and never changes. referenceFileName is in the data directory.
	OwnerFileName     = "owner"
	referenceFileName = "log-directory"
	lockFileName      = "lock"
	temporarySuffix   = ".new"
)

// ErrUnavailable marks the errors of Open that come from the SSD and not from the configuration. Open has then changed
// nothing, so a later start finds the directory as it is.
var ErrUnavailable = errors.New("the directory is unavailable")

// markUnavailable returns nil for nil.
func markUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}

func isDeviceError(err error) bool {
	return slices.ContainsFunc([]error{
		syscall.EIO, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.ENODEV, syscall.ENXIO, syscall.EUCLEAN,
		syscall.EBADMSG, hungfs.ErrHung,
	}, func(target error) bool { return errors.Is(err, target) })
}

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

// Open creates and locks the log directory, and brings the files from the former one if that differs.
func Open(options Options) (_ io.Closer, err error) {
	current := claim{binding{Disk: options.Disk}, io.NopCloser(nil)}
	if options.Path != "" {
		if current, err = options.runClaim((*Options).claimDirectory); err != nil {
			if isDeviceError(err) && !errors.Is(err, ErrUnavailable) {
				err = markUnavailable(err)
			}
			return nil, fmt.Errorf("--log-dir %s: %w", options.Path, err)
		}
	}
	if err := options.switchDirectory(current.binding); err != nil {
		return nil, errors.Join(err, current.lock.Close())
	}
	return current.lock, nil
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
			return name == lockFileName || name == OwnerFileName+temporarySuffix || uploadlog.IsFileName(name)
		}
		return binding{}, true, cmp.Or(markUnavailable(nodedir.CheckMounted(o.Path)),
			nodedir.CheckEmpty(o.FS, o.Path, isOwn))
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.ENOTDIR):
	case err != nil:
		err = markUnavailable(fmt.Errorf("%w; empty the directory, or start the node without it", err))
	case owner.Disk != o.Disk:
		err = fmt.Errorf("the directory belongs to disk %016x, but %s is disk %016x; each data node needs its own. "+
			"If the other disk is gone for good, empty the directory", owner.Disk, o.DataDirectory, o.Disk)
	}
	return owner, false, err
}

// switchDirectory makes current the directory that the disk names.
func (o *Options) switchDirectory(current binding) error {
	referencePath := o.FS.PathJoin(o.DataDirectory, referenceFileName)
	former, err := o.readFile(referencePath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		former.binding = binding{Disk: o.Disk}
	case err != nil:
		o.Logger.Warn("cannot tell which log directory this disk used last", "error", err)
		return o.writeFile(referencePath, reference{binding: current})
	}
	if former.binding == current {
		return nil
	}
	next := reference{binding: current, LostPaths: former.LostPaths}
	if former.ID != current.ID {
		isLost, err := o.moveFiles(former.binding, current)
		if err != nil {
			return err
		}
		if isLost && !slices.Contains(next.LostPaths, former.Path) {
			next.LostPaths = append(next.LostPaths, former.Path)
		}
	}
	return o.writeFile(referencePath, next)
}

// ListLostDirectories returns the former log directories of a disk that Open found missing, exchanged or
// unreadable. One of them may have the path of the current directory.
func ListLostDirectories(options Options) []string {
	// Open has replaced a damaged file, and a missing one lists nothing.
	stored, _ := options.readFile(options.FS.PathJoin(options.DataDirectory, referenceFileName))
	return stored.LostPaths
}

func (o *Options) moveFiles(former, current binding) (isLost bool, _ error) {
	if former.ID != 0 {
		claimed, err := o.runClaim(func(o *Options) (claim, error) { return o.claimFormerDirectory(former) })
		if errors.Is(err, ErrUnavailable) || errors.Is(err, hungfs.ErrHung) {
			o.Logger.Error("the former log directory is missing or was exchanged; its files count as lost",
				"path", former.Path, "error", err)
			return true, nil
		} else if err != nil {
			return false, fmt.Errorf("lock the former log directory %s; unmount it if its files cannot be moved: %w",
				former.Path, err)
		}
		defer claimed.lock.Close()
	}
	return false, o.MoveFiles(o.getDirectory(former), o.getDirectory(current))
}

func (o *Options) claimFormerDirectory(former binding) (claim, error) {
	owner, err := o.readFile(o.FS.PathJoin(former.Path, OwnerFileName))
	if err != nil || owner.ID != former.ID {
		return claim{}, cmp.Or(markUnavailable(err), ErrUnavailable)
	}
	lock, err := o.FS.Lock(o.FS.PathJoin(former.Path, lockFileName))
	return claim{former, lock}, err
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
