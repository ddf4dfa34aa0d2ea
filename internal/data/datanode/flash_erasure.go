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

	"github.com/google/renameio/v2"

	"photostore/internal/cluster/model"
	"photostore/internal/data/flashcache"
)

// flashListFileName is a file of the data directory. It lists the flash directories that may hold its blobs.
const flashListFileName = ".flash-directories"

// formerFlash erases the caches that earlier processes kept in directories other than currentDirectory.
type formerFlash struct {
	listPath, currentDirectory string
	// slot holds a token while an erasure runs.
	slot chan struct{}
}

func newFormerFlash(config *Config) formerFlash {
	return formerFlash{
		filepath.Join(config.Directory, flashListFileName), config.Flash.Directory, make(chan struct{}, 1),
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
	var listed, remaining []string
	content, err := os.ReadFile(f.listPath)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte("[]")
	} else if err != nil {
		return err
	}
	err = json.Unmarshal(content, &listed)
	isDamaged := err != nil
	if isDamaged {
		err = fmt.Errorf("%s is damaged; empty any former --flash-dir of this node by hand: %w", f.listPath, err)
	}
	for _, directory := range listed {
		if directory == f.currentDirectory {
			continue
		}
		if erasureErr := flashcache.EraseDirectory(directory); erasureErr != nil {
			remaining = append(remaining, directory)
			err = errors.Join(err, fmt.Errorf("erase the former flash directory %s: %w", directory, erasureErr))
		}
	}
	if f.currentDirectory != "" {
		remaining = append(remaining, f.currentDirectory)
	}
	if slices.Equal(listed, remaining) && !isDamaged {
		return err
	}
	content, encodingErr := json.Marshal(remaining)
	return errors.Join(err, encodingErr,
		renameio.WriteFile(f.listPath, content, 0o600, renameio.WithTempDir(filepath.Dir(f.listPath))))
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
