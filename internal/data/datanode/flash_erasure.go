package datanode

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/data/flashcache"
)

// flashListFileName is a file of the data directory. It lists the flash directories that may hold its blobs.
const flashListFileName = ".flash-directories"

// listChecksumPrefix begins the list's last element. Earlier releases take that for a missing directory.
const listChecksumPrefix = "crc32:"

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
	listed, needsWrite, isDamaged := decodeFlashList(content)
	if isDamaged {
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

// decodeFlashList returns whichever of the list's two copies matches the checksum or the other copy.
// It accepts a list without a checksum, as earlier releases wrote it.
func decodeFlashList(content []byte) (directories []string, needsWrite, isDamaged bool) {
	if json.Unmarshal(content, &directories) != nil {
		return nil, true, true
	}
	lastIndex := len(directories) - 1
	if lastIndex < 0 || !strings.HasPrefix(directories[lastIndex], listChecksumPrefix) {
		return directories, lastIndex >= 0, false
	}
	copies := [][]string{directories[:lastIndex/2], directories[lastIndex/2 : lastIndex]}
	for _, candidate := range copies {
		if formatListChecksum(candidate) == directories[lastIndex] {
			return candidate, !slices.Equal(copies[0], copies[1]), false
		}
	}
	if slices.Equal(copies[0], copies[1]) {
		return copies[0], true, false
	}
	return nil, true, true
}

func formatListChecksum(directories []string) string {
	return fmt.Sprintf("%s%08x", listChecksumPrefix, crc32.ChecksumIEEE([]byte(strings.Join(directories, "\x00"))))
}

func (f formerFlash) writeList(directories []string) error {
	content, err := json.Marshal(slices.Concat(directories, directories, []string{formatListChecksum(directories)}))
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
	err := n.formerFlash.waitUntilErased(ctx)
	if n.isFormerFlashErased.Store(err == nil); err != nil && ctx.Err() == nil {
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

// waitUntilErased covers the upload log, the disk and every flash directory that it has had.
func (n *node) waitUntilErased(ctx context.Context) error {
	logErr := n.waitUntilUploadLogsAreErased(ctx)
	if err := errors.Join(logErr, n.store.WaitUntilErased(ctx), n.formerFlash.waitUntilErased(ctx)); err != nil {
		return err
	}
	if n.flash == nil {
		return nil
	}
	return n.flash.WaitUntilErased(ctx)
}
