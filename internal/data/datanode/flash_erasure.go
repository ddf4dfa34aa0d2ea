package datanode

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/data/flashcache"
)

// flashListFileName is a file of the data directory. It lists the flash directories that may hold its blobs.
const flashListFileName = ".flash-directories"

// damagedListSuffix names the copy of a damaged list. No erasure succeeds until the operator has removed it.
const damagedListSuffix = ".damaged"

// formerFlash erases the caches that earlier processes kept in directories other than currentDirectory.
type formerFlash struct {
	listPath, currentDirectory string
	// slot holds a token while an erasure runs.
	slot chan struct{}
	// recordingErr is why the process could not list currentDirectory, in which it then neither stores nor erases.
	recordingErr error
}

func newFormerFlash(config *Config) formerFlash {
	return formerFlash{
		listPath: filepath.Join(config.Directory, flashListFileName), currentDirectory: config.Flash.Directory,
		slot: make(chan struct{}, 1),
	}
}

// waitUntilErased returns when ctx ends, even if a former flash hangs.
func (f formerFlash) waitUntilErased(ctx context.Context) error {
	result := make(chan error, 1)
	for slot := f.slot; ; slot = nil {
		select {
		case slot <- struct{}{}:
			go func() {
				result <- f.eraseDirectories()
				<-f.slot
			}()
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f formerFlash) eraseDirectories() error {
	listed, err := f.recordCurrentDirectory()
	if err != nil {
		return err
	}
	var remaining []string
	for _, directory := range listed {
		if directory == f.currentDirectory {
			remaining = append(remaining, directory)
		} else if erasureErr := flashcache.EraseDirectory(directory); erasureErr != nil {
			remaining = append(remaining, directory)
			err = errors.Join(err, fmt.Errorf("erase the former flash directory %s: %w", directory, erasureErr))
		}
	}
	if len(remaining) < len(listed) {
		err = errors.Join(err, f.writeList(remaining))
	}
	return errors.Join(err, f.recordingErr, f.checkDamagedList())
}

// recordCurrentDirectory returns the list, which then durably has currentDirectory unless that is empty.
func (f formerFlash) recordCurrentDirectory() (listed []string, err error) {
	content, err := os.ReadFile(f.listPath)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte("[]")
	} else if err != nil {
		return nil, err
	}
	needsWrite := json.Unmarshal(content, &listed) != nil
	if needsWrite {
		listed = nil
		if err := replaceFileDurably(f.listPath+damagedListSuffix, content); err != nil {
			return nil, err
		}
	}
	if f.currentDirectory != "" && !slices.Contains(listed, f.currentDirectory) {
		listed, needsWrite = append(listed, f.currentDirectory), true
	}
	if !needsWrite {
		return listed, nil
	}
	return listed, f.writeList(listed)
}

func (f formerFlash) writeList(directories []string) error {
	content, err := json.Marshal(directories)
	if err != nil {
		return err
	}
	return replaceFileDurably(f.listPath, content)
}

func replaceFileDurably(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return fsync.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func (f formerFlash) checkDamagedList() error {
	_, err := os.Stat(f.listPath + damagedListSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("the list of flash directories was damaged; empty any former --flash-dir of this node by hand, "+
		"and then remove %s", f.listPath+damagedListSuffix)
}

func (n *node) eraseFormerFlash(ctx context.Context) {
	if err := n.formerFlash.waitUntilErased(ctx); err != nil && ctx.Err() == nil {
		n.logger.Warn("cannot erase a former flash cache; the next start and check-erased try again", "error", err)
	}
}

// discardFlashOfFailedDisk prevents a leak: a failed disk deletes nothing, so its cache would not either.
func (n *node) discardFlashOfFailedDisk() {
	if n.flash != nil && n.store.GetUsage().Failure != nil {
		n.flash.DiscardAll()
	}
}

func (n *node) removeFromFlash(id model.BlobID) {
	if n.flash != nil {
		n.flash.RemoveBlob(id)
	}
}

// isFlashErasing is false for a failed flash, which must not keep a retired node running.
func (n *node) isFlashErasing() bool {
	if n.flash == nil {
		return false
	}
	statistics := n.flash.GetStatistics()
	return statistics.IsErasing && statistics.Failure == nil
}

// waitUntilErased covers the disk and every flash directory that it has had.
func (n *node) waitUntilErased(ctx context.Context) error {
	if err := errors.Join(n.store.WaitUntilErased(ctx), n.formerFlash.waitUntilErased(ctx)); err != nil {
		return err
	}
	if n.flash == nil {
		return nil
	}
	return n.flash.WaitUntilErased(ctx)
}
