package datanode

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"photostore/internal/base/hungfs"
	"photostore/internal/base/nodedir"
	"photostore/internal/data/logdir"
	"photostore/internal/data/logtail"
)

// openLogDirectory sets n.logDirectory and n.logFS, and replaces config.Log.Directory by the one that the node uses.
func (n *node) openLogDirectory(config *Config) {
	options := logdir.Options{
		FS: config.FS, DataDirectory: config.Directory, Disk: n.store.GetIdentity().DiskID, Logger: n.logger,
		MoveFiles: func(source, destination string) error { return n.moveLogFiles(config, source, destination) },
	}
	refusal := checkLogIsDurable(config)
	if refusal == nil {
		options.Path = config.Log.Directory
	}
	n.logDirectory, n.logFS = logdir.Open(options), config.FS
	directory := n.logDirectory
	if directory.Deviation = cmp.Or(refusal, directory.Deviation); directory.Deviation != nil {
		n.logger.Error("running with another log directory than --log-dir",
			"directory", cmp.Or(directory.Path, "none"), "error", directory.Deviation)
	}
	// The former directory, with which the node may have stayed, can be in memory too.
	if config.Log.Directory = directory.Path; refusal != nil && directory.Path != "" {
		directory.Failure = cmp.Or(directory.Failure, refusal)
	}
	if directory.Failure != nil {
		n.disableLogDirectory(directory.Failure)
	}
}

// checkLogIsDurable refuses a log directory that a power loss would empty, unless that would empty the disk too.
func checkLogIsDurable(config *Config) error {
	path := config.Log.Directory
	if path == "" || nodedir.IsInMemory(config.Directory) {
		return nil
	}
	// logdir.Open reports an SSD that hangs.
	isInMemory, _ := hungfs.Run(config.FS, func(vfs.FS) (bool, error) { return nodedir.IsInMemory(path), nil }, nil)
	if isInMemory {
		return fmt.Errorf("--log-dir %s is in memory (tmpfs or ramfs), so a power loss would take "+
			"acknowledged uploads; expected a directory on an SSD", path)
	}
	return nil
}

func (n *node) moveLogFiles(config *Config, source, destination string) error {
	if err := n.drainFormerUploadLog(config, source); err != nil {
		return err
	}
	err := runBounded(config.FS, func(view vfs.FS) error {
		return logtail.DataDirectory{FS: view, Path: config.Directory}.Move(source, destination)
	})
	if errors.Is(err, hungfs.ErrHung) {
		return fmt.Errorf("move the tail file from %s to %s; unmount the SSD to give it up: %w",
			source, destination, err)
	}
	return err
}

// disableLogDirectory leaves the SSD's files as they are, in case it returns. Twelve disks must not stay down with it.
func (n *node) disableLogDirectory(err error) {
	n.logger.Error("running without the log directory; restart the node when it is back", "error", err)
	cause := errors.New(err.Error()) // It must not pass for a missing file.
	n.logFS = errorfs.Wrap(n.logFS, errorfs.InjectorFunc(func(errorfs.Op) error { return cause }))
}
