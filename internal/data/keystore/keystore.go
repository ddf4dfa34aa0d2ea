// Package keystore keeps the cluster's data keys on a data disk, so that losing a key takes the loss
// of the index and of every disk that holds a blob sealed with it.
//
// Each file holds one data key, wrapped under one cluster secret. Two rules make every step of a
// secret's rotation safe, whenever it is interrupted:
//
//   - A key counts as stored only when it is durable under every secret of this process.
//   - A file under another secret is removed only after its key counts as stored. A file that this
//     process cannot open therefore stays until the index has supplied the same key.
//
// For example, a node loads the secrets (old, new): it opens K-old and writes K-new. When it
// loads (new), it opens K-new and removes K-old. A disk that missed the first step cannot open
// K-old; it gets K from the index, writes K-new, and only then removes K-old.
package keystore

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

const (
	fileNameFormat    = "%08x-%016x.key"
	temporaryFileName = "new.key"
	// maxFileSize is far above the size of a wrapped key.
	maxFileSize = 4096
)

// ErrSyncFailed marks a failed fsync, after which the disk must count as failed (invariant I9).
var ErrSyncFailed = errors.New("fsync failed")

func markSyncError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrSyncFailed, err)
}

// keyFile names the file of one data key under one secret.
type keyFile struct {
	key     model.DataKeyID
	wrapper seal.WrapperID
}

func (f keyFile) formatName() string { return fmt.Sprintf(fileNameFormat, uint32(f.key), f.wrapper) }

func parseFileName(name string) (file keyFile, isKeyFile bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &file.key, &file.wrapper)
	return file, err == nil && file.formatName() == name
}

// Store is safe for concurrent use. Its directory is locked by the blob store.
type Store struct {
	fs        vfs.FS
	directory string
	// fileMutex serializes the access to the files, and guards wrappers.
	fileMutex sync.Mutex
	wrappers  map[seal.WrapperID]seal.Wrapper
	// syncError is a failed sync of the directory. A retry that succeeds would prove nothing (invariant I9).
	syncError error
	// stored has the IDs of the keys that are durable under every secret.
	stored sync.Map
}

// New returns the store in directory. It holds no key until Save has been called.
func New(fs vfs.FS, directory string, wrappers []seal.Wrapper) *Store {
	store := &Store{fs: fs, directory: directory}
	store.SetWrappers(wrappers)
	return store
}

// SetWrappers replaces the secrets. No key counts as stored until the next Save.
func (s *Store) SetWrappers(wrappers []seal.Wrapper) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.stored.Clear()
	s.wrappers = map[seal.WrapperID]seal.Wrapper{}
	for _, wrapper := range wrappers {
		s.wrappers[wrapper.ID] = wrapper
	}
}

// HasKey reports whether the key is durable under every secret. It does not wait for the disk.
func (s *Store) HasKey(id model.DataKeyID) bool {
	_, isStored := s.stored.Load(id)
	return isStored
}

// Inventory is what the directory holds.
type Inventory struct {
	// Keys are those that this process can open, in the order of model.CompareDataKeys.
	Keys []model.DataKey
	// Locked are the keys whose files are all damaged or under other secrets.
	Locked []model.DataKeyID
	// Wrappers identify the secrets of this process, in ascending order.
	Wrappers []seal.WrapperID
}

// Save stores the given keys, and those that the directory already holds, under every secret. It
// also replaces missing and damaged files. The inventory is valid even after an error in writing.
func (s *Store) Save(added []model.DataKey) (Inventory, error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	keys, isIntact, err := s.readFiles()
	if err != nil {
		return Inventory{}, fmt.Errorf("read the data keys in %s: %w", s.directory, err)
	}
	for _, key := range added {
		if known, isKnown := keys[key.ID]; isKnown && known.Secret != key.Secret {
			return Inventory{}, fmt.Errorf("%s holds another data key with the ID %s", s.directory, key.ID)
		}
		keys[key.ID] = key
	}
	inventory := s.buildInventory(keys, isIntact)
	if err := s.writeFiles(inventory.Keys, isIntact); err != nil {
		return inventory, fmt.Errorf("store the data keys in %s: %w", s.directory, err)
	}
	return inventory, nil
}

// ReadInventory writes nothing, and so works on a failed disk.
func (s *Store) ReadInventory() (Inventory, error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	keys, isIntact, err := s.readFiles()
	return s.buildInventory(keys, isIntact), err
}

func (s *Store) buildInventory(keys map[model.DataKeyID]model.DataKey, isIntact map[keyFile]bool) Inventory {
	inventory := Inventory{
		Keys:     slices.SortedFunc(maps.Values(keys), model.CompareDataKeys),
		Wrappers: slices.Sorted(maps.Keys(s.wrappers)),
	}
	for file := range isIntact {
		if _, isOpen := keys[file.key]; !isOpen && !slices.Contains(inventory.Locked, file.key) {
			inventory.Locked = append(inventory.Locked, file.key)
		}
	}
	return inventory
}

// readFiles returns the keys that it can open, and for every key file whether it opened.
func (s *Store) readFiles() (keys map[model.DataKeyID]model.DataKey, isIntact map[keyFile]bool, err error) {
	names, err := s.fs.List(s.directory)
	keys, isIntact = map[model.DataKeyID]model.DataKey{}, map[keyFile]bool{}
	for _, name := range names {
		file, isKeyFile := parseFileName(name)
		if !isKeyFile {
			continue
		}
		key, readErr := s.readKey(file)
		isIntact[file] = readErr == nil && key.ID == file.key
		if isIntact[file] {
			keys[key.ID] = key
		}
	}
	return keys, isIntact, err
}

func (s *Store) readKey(file keyFile) (model.DataKey, error) {
	wrapper, hasSecret := s.wrappers[file.wrapper]
	if !hasSecret {
		return model.DataKey{}, errors.New("the key is wrapped under another secret")
	}
	handle, err := s.fs.Open(s.fs.PathJoin(s.directory, file.formatName()))
	if err != nil {
		return model.DataKey{}, err
	}
	defer handle.Close()
	wrapped, err := io.ReadAll(io.LimitReader(handle, maxFileSize))
	if err != nil {
		return model.DataKey{}, err
	}
	return wrapper.UnwrapKey(wrapped)
}

func (s *Store) writeFiles(keys []model.DataKey, isIntact map[keyFile]bool) error {
	needsSync := false
	for _, key := range keys {
		for _, wrapper := range s.wrappers {
			file := keyFile{key.ID, wrapper.ID}
			if !isIntact[file] {
				s.stored.Delete(key.ID)
				if err := s.writeFile(file, wrapper.WrapKey(key)); err != nil {
					return err
				}
			}
		}
		// An earlier process may have ended between a rename and the sync of the directory.
		needsSync = needsSync || !s.HasKey(key.ID)
	}
	if needsSync && s.syncError == nil {
		handle, err := s.fs.OpenDir(s.directory)
		if err != nil {
			return err
		}
		s.syncError = markSyncError(handle.Sync())
		_ = handle.Close() // Nothing was written through it.
	}
	if s.syncError != nil {
		return s.syncError
	}
	for _, key := range keys {
		s.stored.Store(key.ID, true)
	}
	for file := range isIntact {
		if _, isCurrent := s.wrappers[file.wrapper]; isCurrent || !s.HasKey(file.key) {
			continue
		}
		if err := s.fs.Remove(s.fs.PathJoin(s.directory, file.formatName())); err != nil {
			return err
		}
	}
	return nil
}

// writeFile gives a file its name only once its content is durable.
func (s *Store) writeFile(file keyFile, content []byte) error {
	temporaryPath := s.fs.PathJoin(s.directory, temporaryFileName)
	handle, err := s.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = handle.Write(content)
	if err := syncAndClose(handle, err); err != nil {
		return err
	}
	return s.fs.Rename(temporaryPath, s.fs.PathJoin(s.directory, file.formatName()))
}

// syncAndClose skips the sync if writeErr is not nil, and includes writeErr in its result.
func syncAndClose(handle vfs.File, writeErr error) error {
	if writeErr == nil {
		writeErr = markSyncError(handle.Sync())
	}
	return errors.Join(writeErr, handle.Close())
}

// EraseKeys overwrites and removes the files of the keys that selectKeys returns. From before that
// call until the next Save, no key counts as stored, so no new blob can come to depend on one.
func (s *Store) EraseKeys(selectKeys func() ([]model.DataKey, error)) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.stored.Clear()
	keys, err := selectKeys()
	if err != nil {
		return err
	}
	names, err := s.fs.List(s.directory)
	for _, name := range names {
		file, isKeyFile := parseFileName(name)
		isSelected := slices.ContainsFunc(keys, func(key model.DataKey) bool { return key.ID == file.key })
		if (isKeyFile && isSelected) || name == temporaryFileName {
			err = errors.Join(err, s.eraseFile(s.fs.PathJoin(s.directory, name)))
		}
	}
	if err != nil {
		return err
	}
	return fsync.SyncDirectory(s.fs, s.directory)
}

func (s *Store) eraseFile(path string) error {
	handle, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = handle.WriteAt(make([]byte, maxFileSize), 0)
	if err := syncAndClose(handle, err); err != nil {
		return err
	}
	return s.fs.Remove(path)
}
